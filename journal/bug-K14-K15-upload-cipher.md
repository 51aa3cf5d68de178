# Repeated nonces, and a tag that was too short (K14, K15)

**Found by** a model that checked our use of AES against the standards (`external-assumptions.md`). Neither was seen in a run.

## A memory snapshot repeats nonces (K14)

A pole holds grants for up to eight frames. Resumed from a snapshot, it spends them again on other views, with the same key and nonce.
The two ciphertexts then gave away the XOR of their plaintexts. A pole cannot detect this, because its clocks resume too.

Pole protocol 4 encrypts the CCM ciphertext once more in counter mode, under a second key and with the tag in the nonce. The tag depends
on the plaintext, so different uploads get different keystreams. That is the idea of SIV; AES-SIV itself has a 16-byte tag, and
a random nonce would also cost bytes. No cryptographer has reviewed the combination.

## Guesses of the tag have no limit (K15)

The 8-byte tag was justified by an alert at 100 failures a second, which stops nobody. Any limit on verifications lets forgeries use up
the real pole's share, even a limit per address, since addresses can be forged. A tag of 10 bytes keeps the risk
below 2⁻²⁹ in ten years at six million guesses a second.

The first fix always sent 10 bytes. That raised the budget that the floor of grants needs, and
`test_moved_poles_are_reported_within_a_second_at_a_small_budget` failed. So the limit now applies to the short tag alone, and a replica
asks the poles for the long one before it reaches the limit. Without forgeries, datagrams are as long as in 0.2.0.

## Compatibility and cost

Nodes accept protocols 3 and 4. One bit of the boot ID's checksum tells them apart, so plans, relays and key files are unchanged.
An agent of 0.2.0 keeps both weaknesses until it is upgraded. The upload log does not hold the tag's length, so byte limits and
counters on a replica assume 8.

Each upload datagram takes a second AES pass, whose CPU time was not measured. After 2²⁰ forgeries, and until that replica restarts, each
also takes 2 more bytes of its grant, and each pole gets an announcement per second.

**Tests.** `tests/sector/test_uplink_security.py`. The two expected failures demanded a unique header and a limit on failures. They were
replaced by tests of what those were for: different keystreams, the bound of 2⁻²⁹, and a limit that loses no upload. `tests/wire/test_datagrams.py` has datagrams that 0.2.0 sealed.

The known issues listed the repeated nonce (K54) until 0.4.1. We removed it, since what remains shows only whether two uploads for one frame are equal, and a pole cannot tell that it has been resumed.
