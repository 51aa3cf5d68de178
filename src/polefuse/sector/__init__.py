"""One sector replica: ingest, the frame pipeline and grants, composed with replication."""
