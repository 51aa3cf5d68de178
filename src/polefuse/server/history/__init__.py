"""The low-priority process that copies and scrubs history for one worker."""
