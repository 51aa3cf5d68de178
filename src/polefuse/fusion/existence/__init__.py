"""The probabilistic model of existence and class for detections."""
