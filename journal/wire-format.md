# Uplink format, keys and hellos

## Problem

At 0.25 Mbit/s an intersection has 125 wire bytes a frame and a token takes 4 or 5. IPv4 and UDP take
28. A conventional layout (pole ID, boot ID, frame, sequence, a 16-byte tag, and an index and a rate
per token) would leave room for about 8 tokens.

## What each choice saves

Bytes per datagram of 15 tokens, counted rather than measured.

| Field | Conventional | Chosen | How |
|---|---|---|---|
| Version, pole, frame, sequence | 14 | 3 | A row from the grant and 4 frame bits; the nonce authenticates the whole frame number |
| Boot ID | 8 | 0 | The plan names it, and the key is derived from it |
| Rates | 15 | 0 | Fixed by the grant |
| Indices | 15 | 7 | Enumerative code. A bit mask takes 8 for any count; this takes 4 for 4 tokens and 1 for none |
| Tag | 16 | 8 | AES-CCM; at first a truncated GCM tag, with a new key every 410 s |

The tag is the only saving that costs security margin, so we measured it alone, at 0.25 Mbit/s on six
seeds of 20 s: mAP 98.78 against 98.69 with 16 bytes, and accuracy 96.2 against 96.1, which is within
noise. We had expected about half a point. It stays because it is a tenth of the useful bytes at that
budget, and a forgery still needs of the order of 2^57 attempts.

`AESGCM.decrypt` accepts only full tags. For 200 bytes (`benchmarks/wire_primitives.py`):

| Way | µs |
|---|---|
| Full tag | 1.1 |
| Short tag through the `Cipher` API | 8.6 |
| Short tag through two `AESGCM.encrypt` calls (the first choice) | 2.8 |

A review objected that the two calls were a construction of our own, and that nothing enforced NIST's
limit on decryptions under short GCM tags. AES-CCM takes an 8-byte tag in one library call, needs no key
rotation, and replaced it at the same wire size.

## Nonces

A stored counter fails on a pole that loses its memory and on a replica with a stale disk, and a
timestamp fails when a clock steps. So each run of a sender derives keys from a random ID. Within a
boot, an upload's nonce is its frame and ordinal. That is unique because the agent accepts a frame's
grant once, judged against the newest granted frame and never against its clock.

## Hellos and the budget

A hello period that follows the budget was dropped on paper: a pole that is cut off or rebooted during
a change keeps the old period and sends unreserved bytes. The period is fixed in the key file instead.
Lowering a budget from 20 to 1 Mbit/s then leaves 10% reserved for hellos, against 2.5%.

A pole that reboots with a slow clock revisits frames in which it has already sent a hello. Waiting 3 s
after a boot prevents that, but is too slow at 20 Mbit/s, where the slots are divided between attached
and booting poles instead. Time from the event to a pole's first delivered upload, 100 poles:

| Event | Median | 95th percentile | Worst |
|---|---|---|---|
| End of a 5 s cut, 20 Mbit/s | 0.1 s | 0.3 s | 0.4 s |
| Reboot, 20 Mbit/s | 0.9 s | 1.4 s | 3.1 s |
| Reboot with a clock 3 s slow, 20 Mbit/s | 1.2 s | 1.9 s | 3.3 s |
| Reboot with a clock 0.5 s slow, 1 Mbit/s | 6.3 s | over 8 s | over 8 s |

Stepping every pole's clock by 3 s changed accuracy from 98.65 to 98.64.

## Bugs that tests found

- A property test crashed a replica with an authentic parity body of one byte.
- Poles learned a new replica's address from hello replies, every 2 s, which is also the lead of an
  epoch. Replicas now announce new addresses as soon as the epoch is decided.
- The run recorder expanded the 4 frame bits by its own clock, and reported false overruns when two
  wrong nodes moved the group clock. It now takes the frame under which the tag verifies.
