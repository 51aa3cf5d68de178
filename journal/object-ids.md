# Object IDs that two owners cannot both assign

## Problem

Two open bugs had one cause: every replica took IDs from the same counter, which started at the
frame times a rate that depended on the number of intersections.

- [Alternating owners](bug-brief-stall-swaps-object-ids.md) gave one ID to different road users.
- [A change of that number](bug-object-ids-reused-after-layout-change.md) moved the counter to an arbitrary value, and the rule that told
  such IDs from recent ones was wrong once in 256 times.

With all tokens, a frame starts 1.9 slots per intersection in the standard world, 2.8 in the field
world, and 5.6 in the field world with rain and 60 objects. A first frame starts 53 to 117.

## Options

Only the last one was built. The figures of the others are calculated.

| Option | Verdict |
|---|---|
| Keep a slot only if it is near the published object with its ID | It misses an owner that proposes frame f + 1 before it learns that it has lost f. |
| Derive the ID from the frame, pole and index of the first token | Both owners would agree, but 100 poles use up 32 bits in 19 hours. |
| Assign IDs at the first publication | Fewer IDs, but the planner identifies unpublished slots by ID, so each slot would need two. |
| Each replica takes the numbers of one remainder modulo 3, at one rate for all sectors of up to 32 intersections | Chosen. |

A burst now borrows only from its own replica's later frames. A new fusion continues after its own
replica's published IDs if they lead by less than a full slot table, which is the most that births can cause.

## Cost

IDs repeat after 6.4 days instead of 25. A parked car can last that long, so every 64th frame
renumbers the slots whose IDs the counter is about to reach. Before, they could be assigned twice.
A sector that grows past a power of two from 32 still continues from another number.

**Tests.** `tests/fusion/test_object_ids.py`. The alternating owners were not run again on real processes.
