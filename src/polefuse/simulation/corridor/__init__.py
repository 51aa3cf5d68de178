"""A SUMO corridor whose signals polefuse drives in a closed loop."""
