# Bounded corrections and proposals
