# Priority requests that survive a failover

## Problem

Detector calls are state: two adapters that write the same bits do no harm, which is why the standby needs no election. An NTCIP 1211 request is
a row in the controller's table of ten. Sent twice, it may take two rows, and a dead adapter's row stays. Datagrams get lost, and a primary
that was paused, or that the standby cannot reach, keeps sending.

## What was verified

The standard's text was not available. The objects, the 21, 25 and 29 byte layouts, the 15 statuses and the order "cancel, then clear" agree between
USDOT's V2X Hub and at least one unrelated public client each. Class type 3 for transit is V2X Hub's. Not verified: that a repeated request takes a
second row, and that a clear of an open request gets `genErr` and an unknown key `noSuchName`. The simulated controller assumes all three. If a real one
instead clears an open row, a takeover becomes a clear and a new request, which is still no duplicate.

## Options

| Option | Result |
|---|---|
| A key per bus, from its object ID, and a standby that mirrors the primary's list | Not built. A restarted adapter cannot name the rows of buses that have left, and a changed object ID makes a second row. |
| A key per bus, and reading the controller's table | Not built. It takes 60 objects in four requests that are not atomic, and the table's support is unknown. |
| **One key per strategy** | There are only a few possible keys, so any process can withdraw them all without knowing anything. The controller's log cannot tell buses apart, and a second bus waits for the first. |

Before a request, the adapter must learn whether the row exists. An update was the first choice: `noSuchName` means that it does not. But an agent that accepts every set
would then never get a request. A clear gives the right outcome with either agent, and also removes a closed row.

Two adapters without contact get the same result within milliseconds, so both would probe and both request. At first an active standby simply waited 1.5 s. That passed the
scripted failovers, but 2 of 300 random ones, with two faults each and round trips up to 0.5 s, had two rows: a late attempt of the primary met the standby's. SNMP has no compare-and-set, but
both adapters know the site's clock, so every attempt except the primary's first now waits for its owner's second. With one probe per turn, 15% loss then left a bus without any request, so a lost probe is repeated within the turn. With a 40 m range, the standby's wait costs a fast bus its whole lead.

A new process first cancelled everything at once. The test against Net-SNMP showed it cancelling the request of a bus that it had not yet seen five times, and
then requesting again, which a controller's reservice timer may refuse. It now waits 1.5 s. The virtual-time tests had missed that, because they only counted rows.

That timer was the wrong condition. With real processes, a primary that restarted or resumed cancelled the standby's request, and requested again 1.1 s and 0.8 s later.
The 1.5 s counted from the start, but its results began up to a second later, whereas in virtual time they began at once. A second cause showed in the code: a new process
admits only a moving bus, so it cancelled the request of one that waited at the red light. The sweeps now wait while the demand is unknown: until 12 results that were
captured after the start have arrived (at most 5 s), while any bus is not admitted in those 5 s (the feeds may be unread), and while a bus has not moved (at most `max_standing_s`).
Six scripted returns all cancelled before, and none does now. All 300 random failovers pass. Exempting buses beyond `max_arrival_s` failed, because a bus that stops
gets a later arrival than the one that admitted it. The cost is that a dead adapter's request stays up to 30 s longer if a bus is parked on the approach.

## Lateness

A feed's position is often 30 s old, so it cannot simply be matched by distance. The adapter lists the vehicles that could have got to the bus, and takes the least
lateness. Preferring the nearest would give a punctual bus the priority of a late one behind it. No real feed was available; the limits of 90 s and 20 m/s are guesses.

## On real processes

`tests/adapters/test_priority_processes.py` runs three nodes, two adapters and the simulated controller. Within five requests, it kills the primary adapter, starts it again, kills the owner node, pauses the
primary and resumes it. No request was duplicated or interrupted, and each was cleared within 0.15 s of its time without a fault. The two requests that the standby made began 2.1 s later, which is its wait.
