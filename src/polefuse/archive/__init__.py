"""The durable archive of a site, and the queries that read it."""
