"""The Paxos roles that decide each frame."""
