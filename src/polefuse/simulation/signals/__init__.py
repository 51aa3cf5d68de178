"""A simulated signal controller with an SNMP agent. No module here performs I/O."""
