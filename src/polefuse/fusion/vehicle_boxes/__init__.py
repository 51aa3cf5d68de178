"""Corrects where a detector's box lies on a vehicle, before fusion reads it as the centre."""
