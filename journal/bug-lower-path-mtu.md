# No recovery when the path MTU between servers falls

**Found by** a tester model (`lower_path_mtu`), as a regression of 36e8ef54. After a silent fall from 1,500 to 1,280 bytes, 4,680 of 5,200 outcomes were late, until the end of the run.

**Cause.** The packet size was that of the TCP handshake. Small probes confirmed the channel after each timeout, and retransmissions repeated the oversized packets.

**Fix.** A block of which no packet arrives is sealed again in packets of 1,200 bytes, and so are the following blocks. A bit in the header tells the receiver; it is part of the nonce.
A padded probe per second restores the full size. The script now gives 5,220 of 5,220 results on time.

The first attempt still reached the timeout of 1 s: each message postpones the probe, so with only large blocks nothing reported the loss. A large block now gets a probe after 150 ms.
Two options were rejected by reasoning. Padded probes alone would recover only by a reconnection, and only with a clamped MSS. A permanent fallback would cost the large packets after any partition.

**Test.** `test_messages_pass_while_the_path_mtu_is_lower_and_packets_grow_afterwards`.

**Cost.** The change is part of peer protocol 5. An unacknowledged block is kept twice. The loss of a whole block causes a second of small packets. The CPU time was not measured.
Established TLS connections keep their old segment size, as in 01a55688.
