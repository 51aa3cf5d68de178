# Lost uploads of a 2 Hz camera put a waiting pedestrian below 0.5

**Found by** a tester model, on real processes with 15% radio loss. Each camera alone saw one waiting pedestrian, with a score of 0.6.
For 0.3 to 1 s at a time, complete results scored a pedestrian 0.08 to 0.31, mostly just after a few incomplete ones.

**Cause.** A pole that was silent for 1 s no longer confirmed its objects, although no image had missed them. At 2 Hz that takes two
lost uploads. The first guess, that a young object needs two tokens afterwards, was wrong: one sufficed.

**Fix.** A confirmed slot stays confirmed until a pole that saw it last has missed it too often, if it stands or its position is known
within 2 m. An excluded pole holds nothing. With 35% loss, the missed positions of waiting and walking pedestrians fall from 107 of 8,292
to 0, and the flagged results from 47 to 0. Counting the silence as one miss was tried too: it missed 6% more, for as many false objects.

**Cost.** A standing object of a dead pole stays confirmed until its slot ends, for up to 6 s. In the 8 s after a pole's death, queued
cars have 572 fewer missed positions of 2,824, and 108 more wrong ones.

**Test.** The first two tests of `tests/fusion/test_lost_uploads.py`.
