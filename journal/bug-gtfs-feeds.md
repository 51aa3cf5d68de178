# GTFS-realtime feeds gave a bus another's delay, or stalled the adapter

Tester models found these. The tests are in `tests/adapters/test_schedule.py`.

| Reproduction | Cause | Fix |
|---|---|---|
| `guards/small-gtfs-feed-freezes-adapter`, `signals/large-gtfs-feed-stalls-adapter` | Each vehicle walked its trip's stops, on the event loop, at each poll and scrape. | A thread resolves all delays once per poll, and reads each trip's stops once. |
| `formats/gtfs-delay-of-passed-stop` | An absent stop sequence read as 0. | The stop is found by its ID, or by the predicted times. Without either, the least delay counts. |
| `formats/gtfs-repeated-trip-id` | The last update of a trip ID won. | A run is also matched by its start date and time. Cancelled runs are ignored, and a duplicated one has its own ID. Among several possible runs, the least delay counts. |
| `formats/gtfs-block-order` | A vehicle's first listed trip was taken as its current one. | The current one has the nearest future stop. |
| `formats/gtfs-rate-limit` | HTTP 429 was an ordinary error. | The feed waits for `Retry-After`, or 60 s without it, and at most an hour. |

The last reproduction also asks for a configurable interval. We added none, because positions older than 90 s match no bus anyway.

Reading every trip's stops in the thread was not enough: with 600,000 stops it held the interpreter for long enough that the standby still wrote. A position with a sequence now finds its stop by bisection, and the longest gap is 0.33 s.
