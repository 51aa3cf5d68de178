"""Recovery from lost votes and from gaps."""
