# Radio bytes beyond the budget (K41, L19)

**Found by** models that read the journal and the manual's caveats.

## IPv6 headers (fixed)

Wire bytes counted the IPv4 header, so each datagram over IPv6 took 20 bytes too many. An agent with an IPv6 route now counts them
against its grant. Unless every replica's host is an IPv4 address, plans reserve 85 bytes per hello.
A site with host names pays that reservation even over IPv4: 400 bytes per frame for 100 poles at the shortest period.

The first fix also sized every grant for IPv6 at such a site. That raised the floor of grants by over a third, and virtual runs, whose
hosts were names, fell from 83 to 48 points at 0.12 Mbit/s. Now a pole's hellos say whether it uses IPv6, and only that enlarges the grants.

Agents of 0.2.0 do not count the bytes. The lowest budget that a site file accepts, at which only hellos fit, still assumes IPv4.

## Hellos of removed poles (fixed)

Every plan reserves them; see `SectorSettings.hello_bytes`.

## Hellos of a pole with a wrong clock (open)

A pole behind a NAT has to send before it can be told the time, so no rule can put its first hello into its slot. Reserving every
pole's hello in every frame would take 0.52 Mbit/s per 100 poles, which is more than the budgets that are at risk can spare.
Plans leave 11% of the budget unused, however. From 5 Mbit/s per 100 poles, that holds the hellos of all poles in one frame.

**A failed attempt: fewer first hellos.** In `experiments/thinned_hellos.py`, 50 of 100 poles reboot, and use each slot with a probability until their clock is verified.
Their clock errors are random within 10 s, or aligned so that all hellos fall into one frame. Each cell is one virtual run, with the peak frame as a share of the budget, and the poles that have a grant after 15 s.

| Budget, errors | Every slot | A quarter of the slots |
|---|---|---|
| 0.25 Mbit/s, random | 96%, 48 | 89%, 15 |
| 0.25 Mbit/s, aligned | 187%, 50 | 116%, 18 |
| 1 Mbit/s, random | 88%, 50 | 86%, 33 |
| 1 Mbit/s, aligned | 88%, 50 | 89%, 33 |

Thinning does not prevent the one excess, which lasted one frame, and it keeps two thirds of the poles out. Not tried: at these budgets a rebooted pole is silent for 3.1 s,
so plans could reserve a hello in every frame for the silent poles alone. At 0.25 Mbit/s, 25 cut poles would then take half of the budget.

**How often it happens.** With random errors and 12 further seeds, the peak frame had 95 to 103% of the budget at 0.15 Mbit/s, 91 to 98% at 0.25, and 88 to 91% at 0.5. One frame of 5,400 exceeded it, by 3%.
The aligned case needs each pole's error to depend on its ID. A reservation for the silent poles would close the gap, but with a quarter of the poles cut it halves a budget of 0.25 Mbit/s.
Halving that budget [costs 15 points](bug-floor-gives-one-grant.md) with all poles, which is why we did not build it: the brief allows 5 points for that cut. The bug stays open.

**Tests.** `tests/sector/test_uplink_budget.py`, and `wrong_clock` in `tests/known_issues/test_uplink.py`, which is expected to fail.
