# Backing off when the link is slower than the budget

## Problem

With half the capacity, the 100 ms queue fills, half the datagrams are dropped, and the rest arrive
near the last close time. Loss cannot be the signal, because the radio loses 5 to 15% anyway and
sending less does not help with that. Delay alone cannot be either: sector-wide spikes add 40 to 80
ms for several frames.

## Design

Uploads are paced at 1.25 times the current limit, so every frame is a packet train whose arrival
rate is the lower of the capacity and 1.25 times the limit. While a queue stands, the limit is set
to 90% of that rate, corrected for radio loss. The same measurement raises the limit afterwards,
without overloading the link.

## What failed

The first version took four frames of raised minimum delay as a queue. Traces of the limit, in
percent of the budget, at `compact` 1 and 0.25 Mbit/s and `dense` 20:

| Event | Raised delay only | And delay grows within the frame |
|---|---|---|
| Capacity halved | 41 to 56 within 1 s | 40 to 56 within 1 s |
| 15% loss, spikes 20% of the time | two dips to 82 to 89 | one or two dips to 88 to 93 |
| Loss 40% and delay 20 to 50 ms at once | falls to 0 to 19 and stays | 53 at worst, then recovers |
| 20 Mbit/s budget on a 1 Mbit/s link | not measured | 4 to 5 |

In the third case the longer route looked like a queue and the extra loss like a slow link, and each
reduction confirmed the next. A real bottleneck also makes later datagrams of a frame slower than
earlier ones, and that stops once the pacing rate is below the capacity. Both signals are now
required. Growth of 25 ms is enough alone, for the fourth case, where a short burst overflows the
queue and the queue drains before the next frame.

Recovery is slow: after the capacity returns, the limit needs about 7 s to double.

On the virtual clock a halved link costs 0.0 (`dense` 20), 1.8 (`compact` 1) and 2.8 points
(`compact` 0.5) against a site configured for it, so the last misses the 2-point target. It sends
0.24 Mbit/s where that site sends 0.22. The likely cause is that the limit grows until a queue of 12
ms stands, and a close at 120 ms has no room for that queue. Capping the growth at the measured link
rate is the next thing to try.

It was tried later: the limit stops growing at the measured rate whenever the delay grows within a
frame, which shows that the link and not the pacing set that rate. The loss at 0.5 Mbit/s fell to 1.2
points, at 0.23 Mbit/s sent. The fusion weights and the order of uploads changed in between, so not
all of that need be the cap's.
