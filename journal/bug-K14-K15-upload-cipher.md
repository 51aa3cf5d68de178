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
the real pole's share, even a limit per address, since addresses can be forged. So the tag now has 10 bytes. That keeps the risk
below 2⁻²⁹ in ten years at six million guesses a second.

## Compatibility and cost

Nodes accept protocols 3 and 4. One bit of the boot ID's checksum tells them apart, so plans, relays and key files are unchanged.
An agent of 0.2.0 keeps both weaknesses until it is upgraded. The upload log does not hold the version, so a replica enforces a byte
limit as if every tag had 8 bytes, and its byte counters assume 10.

Each upload datagram takes 2 more bytes and a second AES pass. The tables in `docs/results` were measured with the 8-byte tag, and the
CPU time was not measured.

**Tests.** `tests/sector/test_uplink_security.py`. The two expected failures demanded a unique header and a limit on failures. They were
replaced by tests of what those were for: different keystreams, and the bound of 2⁻²⁹. `tests/wire/test_datagrams.py` has datagrams that 0.2.0 sealed.
