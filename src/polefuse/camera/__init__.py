"""Turns a pole's video streams into detections. docs/operating/cameras.md describes its use."""
