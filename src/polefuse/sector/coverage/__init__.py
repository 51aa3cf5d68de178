"""Which poles a result lacks, and which part of its intersection nobody observed."""
