# An upload of a lost proposal counted as evidence

An independent audit on real processes found 2 of 3,840 outcomes that were results with an evidence age of 300 and 600 ms, although no decided frame
in the window had fused an upload of their intersection. That breaks P7.

A result may rest on a view of up to 900 ms if a recent upload says that its pole has no newer image. The owner also read that from an upload with a new image, provided that
its frame was decided. But a standby's abstain can win that frame, and then nothing has fused the image. The owner now remembers which recent frames another proposal won, and
their new images do not extend the limit. `tests/sector/test_lost_proposals.py` cuts the owner's outgoing links for 220 ms.
