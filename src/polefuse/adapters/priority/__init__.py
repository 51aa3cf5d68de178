"""Bus priority over NTCIP 1211. Doubt fails towards no request.

When a bus asks
---------------

Doubt fails towards no request, the opposite of detector calls.

Step | When
- Request: Five results have shown a bus on the approach, or within two standard deviations of it (5
  m at most), and it moves towards the stop line. Its arrival is predicted from its speed, but at
  least 4 m/s.
- Update: The predicted arrival has changed by 1 s, and otherwise every 3 s.
- Cancel, then clear: The bus passes the stop line (its front from 6 m/s, and otherwise its centre),
  no result has shown it for 1 s, or the adapter stops. Abstains count as not showing it.

A strategy has one request at a time. The next bus gets its own once the first has passed. To keep a
bus that waits at a stop from asking, draw an `ignore` area over the stop.

Messages
--------

Each is an SNMPv1 set of one octet string under `1.3.6.1.4.1.1206.4.2.11.2`.

Message:
- Request. Object: `.8.0`, or `.1.0` in version 1. Bytes: The key; seconds to arrival (2) and to
  departure (2); in version 2 the Unix time from which they count (4).
- Update. Object: `.9.0`, or `.2.0` in version 1. Bytes: The same.
- Cancel. Object: `.5.0`. Bytes: The key.
- Clear. Object: `.6.0`. Bytes: The key.

The key has 21 bytes: the request ID (1), which is the strategy's number; the vehicle ID
`POLEFUSE-PRIORITY` (17); the class type, the class level and the strategy (1 each). Numbers are
big-endian.

Failover
--------

The key does not name the bus, so any adapter can continue or withdraw another's request.

- A clear precedes each request. If the controller refuses that because the request is open, the
  adapter sends an update instead. An unanswered request is checked in the same way, and not
  repeated.
- An adapter that starts, takes over or regains contact cancels the request of each strategy without
  a bus, twice. After a start or a stall, it first waits for 12 results, but at most 5 s. While a
  bus has stood on the approach since then, it leaves the request as it is, until that bus
  has stood for `max_standing_s`. A new process reads from saved results how long it has stood.
- An active standby waits 1 to 2.4 s before a request, because a primary that it cannot reach may be
  making the same one. Repeated attempts take turns: the primary has the even seconds, and the
  standby the odd ones. That holds for round trips up to 0.5 s.
- If all adapters die, a request stays until one returns. Set the controller's
  `priorityRequestTimeToLiveValue` to about a minute.

`polefuse_controller_priority_requests` counts the open requests. The log has each check-in and
check-out.

Matching a bus to a feed
------------------------

- A seen bus can be any vehicle whose position is at most 90 s old, within 40 m plus 20 m/s times
  that age, not ahead of the bus, and not heading the other way. Vehicles on the bus's own street
  rule out the others, except one that may head for that street and needs less speed than they do.
  The bus asks only if there is such a vehicle, and all of them are late.
- The lateness is the trip's `delay`, or else that of its current stop, and at most 5 minutes old. A
  stop needs `delay`, or `time` with `scheduled_time`. A feed with only predicted times gives no
  lateness, because the adapter does not read the static schedule.
"""
