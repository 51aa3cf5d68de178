"""Bridges from results to signal controllers and message brokers.

The NTCIP adapter puts up to 16 groups into one request. Bit 0 of group 1 is detector 1. A group
that a change of the map adds gets its own request until it is accepted. A controller's host name is
looked up again every 5 s. Writes go to the address that accepted one within the last 2 s, or else
to all.

A gap of up to 0.5 s does not restart a detector's delay_s. An object with duplicate_of calls if
either of the two objects has min_score. Both adapters measure a result's age against the nodes'
clock, so their host's clock may be wrong.

The MQTT bridge speaks MQTT 3.1.1, in which a broker may acknowledge a message that its access rules
discard. All topics but sdsm are retained, with QoS 1. The coverage message precedes the status
`result` or `incomplete`. A retained `online` can outlive the bridge if the broker crashes.
"""
