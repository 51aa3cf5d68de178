# Independent audit

The simulator's recorder and checks were written together with the service, so both could share a
mistake. `audit/` has its own clients, checks and scorer, written from the promises. It still uses the
simulator's fault injection and radio records.

## Runs

Real processes on one shared 32-core AMD EPYC VM, with 15% loss and seeds not used for tuning. Every
scenario in `audit/scenarios/` and every random schedule includes a bus herd.

| Scenario | Intersections | Audited outcomes | Late under a single fault | Slowest |
|---|--:|--:|--:|--:|
| `disks` | 12 | 6,000 | 0 | 190 ms |
| `network` | 12 | 6,720 | 0 | 189 ms |
| `clocks` | 12 | 6,720 | 0 | 207 ms |
| `membership` (dense) | 12 | 6,720 | 0 | 199 ms |
| `outages`, once per bundle | 12 | 13,440 | 0 | 175 ms |
| `long-outage` | 25 | 5,920 | 0 | 225 ms |
| TLS, 17 s of retention, two kills | 12 | 2,700 | 0 | 186 ms |
| Random 7401, 7402, 7403, under heavy host load | 9 | 14,580 | 730 | 827 ms |
| Random 7401, 7402 again | 9 | 9,720 | 3 | 255 ms |
| 40 ms pauses every 50 ms, under heavy host load | 12 | 2,880 | 632 | 1,350 ms |
| The same again | 12 | 2,880 | 0 | 207 ms |
| `peak` | 200 | 22,400 | 125 | 415 ms |
| `peak` with one worker per node | 100 | 10,200 | 65 | 302 ms |
| The same, under heavy host load | 100 | 10,200 | 254 | 424 ms |

No run had differing results or rereads, a budget or grant overrun, a late token in a result, or
hidden blindness. The second scorer matched the reported accuracy to 12 digits in every run that was
small enough to rescore. The client yielded `Unavailable` throughout each outage, and both adapters
signalled blindness. Fifty random schedules in virtual time, checked by `polefuse run` alone, had no
late or blank frame.

## Findings

1. **A rebuilt node served an old configuration.** With an empty disk and its original site directory,
   it accepted a revoked token and refused a valid one for 50 ms, or for over 6 s if the first peer
   that it polled was paused. The client took that refusal as final, so a reread failed. Fixed: a node
   fetches the configuration before it listens (4 of 4 restarts were then correct), and the client asks
   every replica before it reports a refusal.
2. **One slow node blanked a sector.** With pauses of 60 ms every 70 ms, it shed load, committed
   abstains on time and so kept ownership: 64 of 120 frames, 15 in a row. Fixed: it now hands over,
   and the longest gap is 1 frame. The price is that shedding starts only after a frame was nearly
   late.
3. **Takeovers at full load were late. Not resolved.** With four sectors of 25 intersections per worker, they took
   206 to 310 ms, and so did frames after a disk stall. The host was contended (steal time reached
   14% of busy time) and the servers used 1.3 to 1.8 ms of CPU per result, so these runs cannot separate
   the service from the machine.
4. **Delivered results from just before a total power failure read as 503** until the third node
   returns. The promises allow that; the limit is now documented.

## Mistakes in the audit itself

- It first counted finding 4 as a violation. It now exempts those frames until the final reread.
- It expected the MQTT status to tolerate a single abstain, as NTCIP does. The bridge is right to
  report each one.
- In two full-load runs the scenario ended before the final reread did, and the rest was reported as
  lost. The simulator's own complete reread passed in both. The period now grows with the site, and the
  violation is named for what was observed.

## Repeat on separate machines

The same recorder and checker ran unchanged beside the [2-core runs](../docs/measurements/performance.md#separate-machines),
on two intersections per sector, with a new seed, after the takeover and corruption fixes. Both runs at
100 intersections passed. At 200, finding 3 stands: 452 of 17,600 outcomes were late, and 20 rereads
were unavailable while the survivors were overloaded. Every final reread was identical. Membership
changes, retention and the adapters were left for the next audit.

## Complete audit on separate machines

The earlier audits left four things unchecked under real load: site changes, failover without abstains,
expiry, and what the adapters' messages contain. They also checked deadlines on 8% of the intersections
only. Each now has a check and a planted fault. An abstain meets P1, so a service could pass by
abstaining; the audit therefore rejects every abstain except `no_evidence`, and every frame published
without tokens although the radio delivered 20 uploads within 100 ms.

The audit ran while the server's CPU time was being reduced, so most findings were fixed between rows.
A run had nine faults in 170 s, site changes for 190 s, or changes of retention for 110 s. Every row has
its own seed, and none was repeated. The recorder adds 16% to the subscriber streams, plus rereads.

| Commit | Run | Intersections | Late | Abstains by the service | Slowest |
|---|---|--:|--:|--:|--:|
| `8b01ce1` | Faults | 100 | 0 | 0 | 210 ms |
| `8b01ce1` | Retention | 100 | 0 | 0 | 206 ms |
| `943132e` | Site changes | 100 | 0 | 0 | 201 ms |
| `eb3bfdb` | Faults | 200 | 25 | 0 | 271 ms |
| `1d46a0d` | Site changes | 200 | 515 | 2,383 | 406 ms |
| `1d46a0d` | Retention | 200 | 0 | 0 | 192 ms |
| `2a95585` | Faults | 200 | 0 | 0 | 230 ms |
| `2a95585` | Faults, `dense` | 200 | 50 | 100 | 307 ms |
| `2a95585` | Site changes | 200 | 0 | 0 | 190 ms |
| `2a95585` | Retention | 200 | 0 | 0 | 200 ms |
| `f98008d` | Faults | 200 | 0 | 0 | 198 ms |
| `f98008d` | Faults, `dense` | 200 | 655 | 2,819 | 446 ms |
| `f98008d` | Site changes | 200 | 0 | 0 | 226 ms |
| `f98008d` | Retention | 200 | 0 | 0 | 192 ms |
| `dc978ae` | Faults | 200 | 75 | 150 | 301 ms |
| `dc978ae` | Faults, `dense` | 200 | 1,495 | 3,202 | 459 ms |
| `dc978ae` | Faults, `dense` | 150 | 124 | 200 | 303 ms |
| `dc978ae` | Site changes | 200 | 0 | 0 | 203 ms |
| `dc978ae` | Retention | 200 | 0 | 0 | 233 ms |

No run had differing or lost results, an overrun, a late token in a result, hidden blindness, a
readable expired frame or a wrong adapter message. The `dense` rows get worse, but so did the shared
hosts: no two commits were compared on the same machines at the same time, so a regression is not excluded.

These shorter runs, in which one server loses power and stays down for 30 s, guided the optimization.
Of 25 later ones, all 14 with `compact` at 200 and 225 were on time; 2 of 5 with `dense`, 2 of 4 at 250
and both at 300 were not.

| Commit | 200 intersections unless stated | Late | Abstains by the service | Survivors' CPU |
|---|---|--:|--:|--:|
| `8b01ce1` | SSE | 3,095 | 5,250 | 86%, 74% |
| `9b58291` | Binary stream from here on | 0 | 25 | 56%, 73% |
| `9b58291` | `dense` | 349 | 1,075 | 70%, 81% |
| `eb3bfdb` | | 0 | 0 | 50%, 61% |
| `eb3bfdb` | `dense` | 50 | 200 | 53%, 80% |
| `0feeaf5` | Other VMs | 0 | 0 | 48%, 41% |
| `0feeaf5` | Other VMs, `dense` | 0 | 0 | 71%, 66% |
| `0feeaf5` | SSE | 0 | 0 | 62%, 69% |
| `0feeaf5` | 250 intersections | 92 | 25 | 79%, 62% |

On one machine, six scenarios of `audit/scenarios/` (all but `peak`) and two random schedules ran on
`e54edfa`, where `outages` failed, and with new seeds on `dc978ae`, where all passed. So did 24 random
schedules in virtual time on `60b76da`, checked by `polefuse run` alone.

### Fixed

1. **The SSE stream was 57% of a survivor's packets**, at 110 Mbit/s. The client now uses the binary stream.
2. **The owner back-off moved all eight sectors to one survivor.** A slow owner now yields only to a member
   with spare time.
3. **Three takeover frames had no tokens**, although 95 uploads each had arrived by 27 ms. One late relay
   was enough to exclude a live node from the receivers. Two live receivers now always remain.
4. **A delay spike blanked a sector.** Three frames closed empty at about 95 ms, just before all uploads
   arrived. A frame that lacks most uploads now waits until the latest close.
5. **A drain left uneven priorities.** One node was primary or first standby of every sector, got six of
   eight when a machine was destroyed, and made 515 results late. A drain now reorders the priorities, and
   history is copied more slowly from busy peers. The three later runs were on other VMs.
6. **A longer flush interval broke a documented limit.** After a total power failure, results from 2.6 s
   before it were unreadable. The interval was shortened again.
7. **Two small ones.** `site apply` returned before a new retention period was in effect, and a sector
   without poles changed its primary every second.

### Not fixed at that time

1. **P1 needs the two good clocks within about 20 ms, not 1 s.** Without NTP they had drifted 74 ms apart.
   Correcting the third moved the median by that much, and one frame took 271 ms. No median is right
   then, so the assumption changed, and later runs synchronized the clocks first.
2. **A failover at 200 intersections has no margin.** In the last `compact` run, one worker fell behind for
   0.3 s after the ninth fault, on a survivor that was 77% busy.
3. **With `dense`, a node's return makes frames late.** That happened at all six restarts of the last three
   runs, and at neither of the first run. At 150 intersections it caused both incidents, with the slower
   survivor 88 to 98% busy for that second. Which work causes the burst was not established: new peer
   connections, subscribers' route requests and the history copy all begin then.
   On loopback, one such restart raised no survivor's worker above its level during the outage, but traffic
   rose by up to 40% for 0.6 s. On the VMs, the returning node received 5.7 MB in its first 0.7 s, and the
   slower survivor was already 81% busy in the second before. So bytes through the tunnel are the first
   suspect: the copy is paced per sector, and all sectors start at once. Pacing it per node was not tried.
   (Do not use `py-spy --native` here: it pauses the worker, and made results 2.5 s late by itself.)
4. **Four isolated frames had no tokens**, in the runs on `2a95585` and `f98008d`, none at the onset
   of a fault. Three coincided with about 50 to 70 TCP retransmissions on one server, against a few normally.
   The radio records a delivery before the tunnel carries it, so a tunnel stall would explain them.
   That is not proven.

### Mistakes in the audit itself

- The first run with site changes reported 58 violations that were the checker's. It expected client
  events and a budget from before an intersection was added.
- It compared only the object IDs of the client's results. The client parses the binary stream with its own
  code, so it now compares every field with the JSON.

## Repeat after the work on node returns

The last audit had failed P1, so it was repeated while [that was fixed](node-return.md), and again afterwards.
The scripts that inject the faults had been lost. They were rebuilt from the old runs' logs, with the same
nine kinds, about 14 s apart and 2 to 8 s long, and clock steps of 0.12 to 2 s. The old disk limit was not in
the logs; it is now 20 operations a second. Every run has 200 intersections and its own seed.

| Commit | Run | Late | Abstains for failover or overload | Frames without tokens | Slowest |
|---|---|--:|--:|--:|--:|
| `6c24252`, before any fix | Faults | 0 | 0 | 4 | 211 ms |
| `6c24252` | Faults, `dense` | 50 | 200 | 6 | 265 ms |
| `c7028e8` | Retention | 0 | 0 | 0 | 172 ms |
| `e823687` | Faults | 0 | 0 | 4 | 199 ms |
| `e823687` | Faults, `dense` | 0 | 0 | 3 | 208 ms |
| `f47ec8f` | Faults, `dense` | 0 | 0 | 5 | 202 ms |
| `f47ec8f` | Site changes; three commands unfinished | 0 | 72 | 0 | 193 ms |
| `f00217f` | Faults | 0 | 0 | 0 | 175 ms |
| `f00217f` | Faults, `dense` | 50 | 50 | 2 | 330 ms |
| `f6337bd` | Site changes; one command failed | 0 | 75 | 0 | 198 ms |
| `2c64a57` | Faults, two runs | 0 | 0 | 0 | 190, 188 ms |
| `2c64a57` | Faults, `dense`, three runs | 0 | 0 | 0 | 193, 218, 195 ms |
| `2c64a57` | Site changes | 0 | 75 | 0 | 191 ms |
| `2c64a57` | Retention | 0 | 0 | 0 | 173 ms |

The abstains during site changes are the added sector's first frames. A sixth fault run on `2c64a57` was
cancelled before its start, because the source changed once more. The last section
has the runs on that last commit, `3f465f5`.

**These VMs were faster than the last audit's.** The unfixed code kept the survivors about 60% busy, against
79 to 93% in the worst old run, and had 50 late results instead of 1,495. So the passing runs overstate the
gain. Only the rows above compare the code on the same machines, and their steal time varied too.

Eight single-machine scenarios, two of them random, passed on `efe60ec` and `07ffc26`, with four cores each.
`membership` had 135 late results on a host with a load average of 40, where the simulator itself lagged by
up to 109 ms. For P6, cutting a quarter of 800 poles cost 0.6 to 1.0 points with either bundle and either
pattern (`2c64a57`, virtual time, 20 s, 15% loss).

### Findings

1. **A deaf owner published empty frames. Fixed.** A node that could send but not receive beat the takeover
   with a proposal without tokens, in all five runs before the fix. Twice it blanked a sector as
   `no_evidence`. The simulator's one-way partition had only the other direction, and now has both.
2. **Every `dense` incident of the first run was at a node's return. Fixed.** One was the end of a partition,
   without a restart. None recurred once a returning primary had to wait 3 to 5 s for its sectors.
3. **A site command waited for a node that had died. Fixed:** it fails after 10 s. The run met this because
   the paced [history copy](history-copy.md) takes 35 to 39 s for a replacement instead of 19, and the
   schedule destroys the new node after about 38. The schedule was kept, so the last two runs passed by
   seconds. The copy is still that slow.
4. **Steal time still breaks P1. Not fixed.** In the `dense` run on `f00217f`, a survivor lost 25 to 35% of its
   CPU time while it took over two sectors. Its own work was 52%. No later fault run met that much steal.
   A 45 s run at 250 intersections did, 45%, and had 3,671 late results. My first report blamed the latest
   commit; I had not yet read the CPU counters.
5. **Economy plans abstain more.** With half of the poles uploading, a `dense` run had 175 and 213
   `no_evidence` abstains instead of 4 and 14. On `2c64a57` it was 44 to 61 of 340,000.
6. **The audit missed a bug that the fault matrix found.** On `2c64a57`, one deferred takeover also deferred
   those of earlier frames until 300 ms. The 45 faults of five runs never met it. A few long runs do not
   replace a sweep over the instant of a fault.
7. **A `dense` failover at 200 intersections still has no margin. Not fixed.** In the last run on `3f465f5`,
   the third takeover of one sector took 268 ms. Half a second later, a frame of the same survivor's own
   sector took 258, and it handed both sectors over. It was the slowest VM, 67 and 78% busy in those seconds,
   with at most 5% steal. The packet counts show that economy plans had ended about a second before the
   power loss, so the takeovers met the full load. The frames were not traced. Starting economy plans with
   the first takeover, instead of from the 2 s average, was not tried.

### Mistakes in the audit itself

- It accepted every `no_evidence` abstain. One is now a violation if the radio delivered uploads of all four
  poles in time. That check then caught the blanked sectors of finding 1.
- It ignored a replica whose whole final reread failed. Every listed replica that still streams must now
  answer. The first version also demanded that of a retiring replica, which the recorder never asks.
- It exempted an added intersection's first 5 s from the deadline. Every delivered frame now counts.
- One run with site changes was void, because its prepared site file lacked `founders` and the added nodes
  refused to start. One 45 s run with SSE was ended before its verdict.

## Audit of version 0.2.0

Takeover timing, vote counting, the peer transport, load control, the client's streams and the meaning of
evidence had all changed. The earlier figures from separate machines no longer described the code, and were
removed from the docs. On `3f465f5` they were 0, 0 and 50 late results of 340,000 in three fault runs, and
none in the runs with site changes and retention.

### Changes to the audit

- `evidence_age_ms` may now reach 899 if a pole repeats an image. The audit allows that only with slow
  sensors or frozen poles, and still demands an upload within three frames.
- A blind pole uploads, but is no evidence. The audit takes the blind poles from the scenario. It accepts
  `no_evidence` at their intersections, and rejects a result that rests on them or lists their tokens.
- New checks cover a replay that runs through all faults, alarms across takeovers, both new flags, and the
  NTCIP fail-safe after incomplete results. Each has a planted fault.
- Five schedules were added: `gray`, `zones`, `blind-poles`, `bundles` and `slow-sensors`. The matrix got
  four cases with slow or lossy links. All three findings came from these; the 130 older cases passed.

### Findings

1. **A slow third member made the two healthy ones preempt each other. Fixed.** With 110 ms on its links, a
   standby took over before the owner's close, because the earliest takeover depended on the longest round
   trip. Three frames had almost no tokens. It appeared in virtual time; the real run of that schedule passed.
2. **An owner that heard no peer sent all uploads to itself. Fixed.** One standby was already excluded as a
   receiver, and the owner excluded the other after two frames. The takeovers of the next frames had no
   tokens, and one intersection abstained. The last standby now needs five frames, which such an owner
   cannot propose. Never excluding it would lose half of the uploads for as long as both peers lack poles.
   My first regression test passed without the fix; it needed uploads that arrive at 90 ms.
3. **A node whose messages take 110 ms can make a frame late. Not fixed.** The owner waits for its relay, and
   the slow node's own takeover then preempts the owner: 279 ms, and 288 ms after fix 1, once in six faults.
   That delay is beyond the documented distance. The case stays in the matrix with the usual limits.
4. **P6 does not hold for every sector.** A random cut cost 7.6 points in 20 s of one sector, all of it in
   the hazard AP of 13 events. Version 0.1.0 scored 91.1 there, against 89.8. With 200 intersections, 20 s
   and seed 910303, one pole per intersection and a random quarter cost 0.7 and 1.1 points, and 1.3 and 2.9
   in the field world. Whole intersections cost 28 and 26. These runs predate the last fit of the networks.

### Mistakes in the audit itself

- `long-outage` reported 189 results as absent. The run had ended during the reread of the last two
  intersections, and the simulator's own reread had them all. The nodes now run up to 10 s longer.
- I ran `peak` with 75 intersections on four cores, twice. The simulated poles lagged by 288 and 166 ms at
  p99, so both runs were invalid, with 947 and 358 late results. Every result still reread identically.
- The second of those runs also reported two wrong NTCIP calls. After a series of abstains, the adapter
  still held the last result, as it should, and the checker compared that with a newer result that the client had
  not yielded yet. The checker was left as it is.

### Runs

On `7eb4b24`, eight of twelve scenarios passed. `gray` had 20 late outcomes (262 ms), `membership` had 8 (283 ms),
`peak` had two frames without tokens, and `slow-sensors` had three `failover` abstains. To finish them in time, I gave most
of them three cores. `gray` and `membership` were then late, although the load generator kept up. Both had
passed on four cores and an earlier commit, with at most 154 and 195 ms; `membership` had another seed there.
The trace of the slowest `gray` frame shows a busy worker, and those of `membership` were lost with their
nodes. Neither was repeated, so the lack of cores is a likely cause and not a proven one. `disks`, `clocks`,
`outages`, `zones`, `bundles`, `blind-poles` and one random schedule also passed on earlier commits.

On ten cores, `peak` had no late result, but two frames closed empty before a sector-wide delay spike ended.
That was 1.6 s after a paused node had resumed. My guess is that the pause inflated a standby's measured
durations, and so lowered the latest close that it reports. That is neither confirmed nor fixed.

## Second audit of version 0.2.0

Since `eb4a012`, votes had moved to asynchronous direct writes, and history was written only before a checkpoint.
Witnesses, the two-step takeover, early abstains and the client's choice of two replicas were new too.

### Review and experiments

| Question | Experiment | Result |
|---|---|---|
| Can an acknowledged vote be missing from the log? | 400 votes each on ext4, beside a thread that reads the files, with short writes from a file size limit, without AIO, and on tmpfs | None was missing. A reader makes half of the direct writes fail, and the thread repeats them. |
| Is every pair of replicas on time? | 145 random single faults, and 234 failures of the owner within 5 ms of its decision, in virtual time | The second copy took at most 183 ms, where the first took 121. |
| Do early abstains keep the promises? | Sector schedules with workers that are held in an overload | P2 to P5 and P7 held in 245 schedules. **18 of the 82 with a single fault had late outcomes.** An overloaded worker delays its hedge and its takeover by 250 ms on purpose, so this became a documented limit. |
| Do the registers hold on new seeds? | 600 register, accident and compound schedules each, from seed 93000000 | All passed. |

No real machine lost power in these experiments. The simulated power loss trusts a write if its descriptor has `O_DSYNC`.

### Tests that had been changed

Every planted fault of the schedule, accident, report and audit checkers was still found.

| Change | Measured | Decision |
|---|---|---|
| Late uploads on a bad radio were allowed 8% instead of 2%. | 1.1% | Restored. |
| The codec's speed variance was allowed 25% instead of 15% at each lowest rate. | 12% with `compact`, 21% at the new 64 bytes of `dense` | Restored except for that rate. |
| The codec's position noise was allowed 20% or 1 cm instead of 15%. | At most 1% above the declared noise, but up to 25% below it | The upper bound is restored. |
| The codec's heading variance was allowed 20% at 3 bytes and 50% at the new 2 bytes. | 17.5% too high and 34% too low | **Still looser.** |
| The fault-free accuracy test has 12 intersections and a limit of 95, instead of 3 and 90. | On the old input, 88.2 with `compact` and 91.3 with `dense` | **`compact` fails the old test.** |
| A pedestrian of one weak camera has an objectness of 0.5 instead of 0.2. | A score of 0.25 after 15 s with 0.2, against a limit of 0.5 | **The old test fails.** |
| A frozen pole had to be reported by the server within three frames. | The pole's agent now detects it, and the new test fails if that is disabled. The accuracy test passes even then. | **Slower:** up to 900 ms, which slow cameras need. |
| The audit allows an evidence age under 300 ms instead of 200, and 900 for repeated images. | It still demands an upload within three frames, and both limits have a planted fault. | As strict as P7. |
| The schedule checker takes the live window off the retention period if two clocks are wrong. | It no longer excuses the clocks' error. | Kept. |
| An added intersection is expected only once all members are up, and a final read waits for live frames. | Both follow the documented behaviour, and both have a planted fault. | Kept. The first is a weaker promise. |
| Two scripted schedules were retuned until they exposed their planted faults again. | The earlier forms keep the promises. | They run again as tests. |
| A lagging standby may now send a Prepare. | The test instead demands no fusion, no rejection and no late frame. | Kept. |
| Accidents without a trace, or with a destroyed node, excuse the newest results. | The earlier kinds of accident excuse nothing more. | Kept. |
| The planner must prefer a cyclist, instead of a pedestrian, to a car. Send counts are ordered instead of exact. | Not measured, because the value model was replaced. | **Still looser.** |
| The audit gave a lower budget 5 s to apply. | The docs promise 1 s. | Tightened to 1 s. |

### Runs

[Fault testing](../journal/audit.md#audit) lists the 30 final runs. Before them, `outages`, `membership` and
`gray` passed on earlier commits with four cores. P6 was not measured again. These are the traces of the three failures.

1. **`gray`, seed 930001, at 2.1 s. Not fixed.** The copies arrived at 180 to 186 ms from node 2, at 190 to 205 ms
   from the lossy primary, and at 265 ms from node 1. The recorder's own timer was 45 ms late at 237 ms, and the client
   yielded at 247 to 262 ms. Batch jobs shared the cores, which is the likely cause of the stall and not a proven one.
2. **`slow-sensors`, seed 930035, at 18.1 s. Not fixed.** The last tokens arrived three frames earlier. Two frames earlier,
   all four poles said that they had no newer image, and nothing arrived after that. The frame abstained with an
   evidence age of 300 ms. An outcome does not record uploads without tokens, so the standby probably did not know of them.
3. **`zones`, seed 930016, from 17.0 s. Fixed in the tests.** I first took this for lost results. Node 0's log had
   `cannot listen on TCP 127.0.0.1:23472: Address already in use` at its restart. The launcher reserves its ports, but the
   tests' `find_free_port` probed with `SO_REUSEADDR` and accepted reserved ones, which a new test reproduces. I did not
   see which process held the port. `run.log` names the failed restart, but the verdict does not.

To test a real overload, `peak` also ran with 125 intersections on three cores (seed 920003). That run is invalid as a
measurement, because the simulated poles fell 66 s behind. Of 77,500 outcomes, 10,323 were late or missing, but P2 to P5
and P7 held. 850 abstains said `outage`, some of them before any fault, and 50 said `no_evidence` although uploads had arrived.

## Audit of version 0.4.0

A model that wrote none of the code checked the promises of [Guarantees](../docs/design/guarantees.md), the archive's and the adapters'. No person has reviewed this.
The [third review](review-of-wrong-answers.md#third-review) judges the wrong answers.

### Method

Three nodes with one worker each, the load and the recorder shared five cores of a VM that others also used. The API had TLS, shards had two sectors, and the radio lost 15%.
The recorder watched one or two intersections of each large sector, and the simulator's records covered the rest. Both adapters ran, and the archive's tracks were compared with the delivered objects.
A slowed node was stopped for that share of every 20 ms. Every run below was valid. One more was invalid, at 50% steal time, and one ended because a budget change timed out in an extreme overload.

| Commit | Faults | Intersections | Disk | Seed | Outcomes | Late | Abstains for overload or failover | Slowest, ms |
|---|---|--:|---|--:|--:|--:|--:|--:|
| cdaa9492 | Power loss, stalled disk, one-way partition, pause, empty disk, kill | 100 | Shared | 481002 | 49,000 | 0 | 0 | 187 |
| cdaa9492 | Two kills, each beside a survivor that is slowed by 55% | 150 | Shared | 481003 | 60,000 | 1,600 | 14,458 | 429 |
| cdaa9492 | 22 one-way partitions, 2.2 s apart, at 0.2 Mbit/s | 12 | Shared | 481004 | 6,720 | 0 | 37 | 210 |
| cdaa9492 | Seven stalled disks, `dense` | 24 | Shared | 481005 | 13,200 | 180 | 12 | 758 |
| cdaa9492 | Ten stalled disks, `dense` | 24 | Memory | 481007 | 13,200 | 0 | 0 | 137 |
| cdaa9492 | `zones`, with six nodes | 16 | Shared | 481006 | 8,800 | 0 | 0 | 224 |
| 02192aa6 | All nodes slowed by 80%, with a power loss; then two slowed and one paused | 100 | Shared | 481011 | 43,000 | 8,600 | 11,102 | 1,020 |
| 595a961e | The first row's six kinds | 150 | Shared | 481021 | 69,000 | 200 | 50 | 355 |
| 595a961e | The same | 150 | Memory | 481022 | 69,000 | 200 | 50 | 385 |
| 595a961e | Two kills beside a slowed survivor | 150 | Shared | 481003 | 60,000 | 1,550 | 250 | 678 |
| 595a961e | The same | 150 | Memory | 481003 | 60,000 | 0 | 0 | 201 |
| 595a961e | All nodes slowed by 70%, with a power loss and 25% steal time; then a pause | 100 | Memory | 481025 | 43,000 | 4,400 | 8,038 | 480 |
| 595a961e | `zones` | 16 | Memory | 481024 | 8,800 | 0 | 0 | 212 |
| 595a961e | 22 one-way partitions | 12 | Memory | 481023 | 6,720 | 0 | 48 | 221 |

**No run had a differing or lost result, an exceeded budget or grant, a late token in a result, hidden blindness, or an archived object that differed.**
The runs shared their cores with different loads, so they do not compare the commits.

### Findings

- **P1 did not hold at 150 intersections on these cores.** In seed 481021, another 1,400 outcomes were late and 50 were not streamed during the final reread, with two nodes left. We did not trace them.
  In seeds 481005 and 481003, the slowest frames had writes of 200 to 400 ms on several nodes at once, so the shared disk had stalled.
- **A primary that cannot hear its peers can publish false `no_evidence` abstains** if the servers are short of CPU time. Their age of evidence is too high, up to 700 ms, although the two previous frames have results.
  `false-no-evidence-after-inbound-cut` showed it in both runs on busy cores, and in neither on idle ones. Seed 481022 had 67 at such a partition, and 100 late outcomes. It errs on the safe side, and has no test.
- **A second fault within about 2 s of the first one's end** can give the frame to a standby without uploads, which abstains. With gaps of 3 s, none of 22 did in virtual time. The guarantees now say so.
- In an overload of all nodes, rereads time out, and the client reports gaps.
- The fault model promised one outcome per frame "whatever fails", although nodes that missed a restore can serve as a separate site. It now names that exception.
- The audit itself reported a call as wrong that abstains or incomplete results had rightly held. That check is corrected.

### Reproductions

Of the 91 reproductions of earlier bugs, **88 hold at 595a961e, one is marginal, and two fail**. The two that fail are `known-26-overload-collapse`, with all 2,500 outcomes late, and `known-27-fault-during-overload`. Both are the open bug `overload`.
Nineteen of the 88 needed the adaptations below. Three failed on busy cores with steal time, and held when they were repeated on idle ones.
The marginal one is `known-22-second-fault-after-return`. Its slowest results took 397 ms on busy cores, 254 ms on idle ones at up to 25% steal time, and 250 ms at 3%, which held. At d5ba87ce they had taken 236 ms.
An earlier run of the unchanged scripts at 8e5d2e8b, on busy cores with up to 57% steal time, had 68 that held.

| Changed contract | Scripts that fail unchanged | Adaptation | Test of the new contract |
|---|---|---|---|
| A restore needs a decision on the credentials. | Nine of `backup/` | `--keep-credentials` | `test_restore_loses_later_results_and_keeps_revocations` |
| Retention is [at least the period](retention-at-least.md). | `expired-frame-served-again`, and `restore-unexpires-frames` of those nine | An identical result or HTTP 410 at first, and only 410 later | `test_frame_older_than_the_retention_period_is_gone` |
| Unknown coverage calls at once. | Eight of `ntcip-*`, and `mqtt-stopped-car-heading` | `no_activity_s = 300` | `test_area_in_which_working_poles_have_seen_nobody_is_provisionally_unobserved` |

### Signals, from the manual

At 8abd22af, three intersections had `range_m` 200, the field sensors with an advance radar and camera, and a bus, a truck and three cars every 30 s. One zone was drawn in the browser.
A proxy recorded the SNMP messages between two pairs of adapters and three simulated controllers.

| Tried | Result |
|---|---|
| The editor | The zone lit up for each car. A subscriber's token could not save it, and the administrator's could. |
| Priority through a kill, a restart and a pause of the adapter, and a kill of a node | All 24 buses got a request, 5 to 14 s ahead, and no truck did. None was duplicated or left open. The longest gap between writes was 0.6 s. |
| Two nodes down for 5 s | All detectors called, and open requests were cancelled after 1 s. |
| `--shard` | It split the three controllers 3 to 0, because it uses a hash. Forty parts of 2,000 would have 33 to 63. |
| `atspm` on both adapters' logs | It gave actuations, arrivals on green, split failures and terminations. |
| The archiver killed, and then two at once | All 79,548 archived objects equalled the export. |
| `polefuse corridor` with two signals, 360 s and seed 4811 | It took 5 minutes of CPU time. Its four buses gained 23%, and the others lost 15%, which is too small a sample to judge. |

### Changed tests

| Change since 8e5d2e8b | Verdict |
|---|---|
| Frames in flight during a backup; the archive's coverage; the ranking by expected conflicts | As strict or stricter for what is promised |
| Shedding only in a lasting overload; `equal_phases`; `added_during_a_move`; the moved tests of fusion | As strict. The move's row remains, with another seed. |
| The replay on the real clock | Less strict, as recorded: an invalid run passes, and then P1 is not checked. |
| Three tests of still streets; the speed variance in `test_format_1` | Less strict or deleted, because the contracts changed. |
| The quick tier without slow cluster tests | `make test-all` still runs them. |
| `no_activity_s = 300` in the audit and in the test with Net-SNMP | The same assertions, but neither has the default. |

### Not tested

We did not test P6, the accidents beyond the reproductions, site changes under load, retention under load, several workers per node, separate machines, or a real loss of power.
Nor did we test S3, MQTT over TLS, a GTFS feed, cameras, or the corridor's published figures. The signals' test preceded the new default of `no_activity_s`.

## Measurements at 8e5d2e8b or earlier, from the manual

### Audit

Every scenario in `audit/scenarios/`, and a random schedule, ran at least twice with new seeds on one AMD EPYC VM.
A run's nodes, load generator, recorder and adapters shared five cores. `peak` had ten cores and 75 intersections,
and the others had 8 to 25 intersections. Unrelated jobs also used some of those cores for the seeds up to 930008.

"Replicas" is `subscribers.replicas` of the simulator's subscribers; the recorder's `polefuse.client` always follows a pair.
The table counts the outcomes outside outages, and gives the highest latency of a first copy. The runs marked †
used commit `b87643d`, and the others `b70dc9c`. Performance has the figures from separate machines.

| Scenario | Seed | Bundle | World | Replicas | Outcomes | Slowest, ms | Verdict |
|---|---|---|---|---|--:|--:|---|
| `blind-poles` | 930012 | `compact` | Field | `all` | 6,720 | 180 | Passed |
| `blind-poles` | 930034 | `dense` | Field | `pair` | 6,720 | 163 | Passed |
| `bundles` | 930009 | Both | Standard | `pair` | 11,760 | 221 | Passed |
| `bundles` | 930038 | Both | Field | `all` | 11,760 | 143 | Passed |
| `clocks` | 930011 | `compact` | Field | `all` | 6,720 | 137 | Passed |
| `clocks` | 930033 | `dense` | Standard | `pair` | 6,720 | 142 | Passed |
| `disks` | 930006 | `compact` | Field | `pair` | 6,000 | 149 | Passed |
| `disks` | 930036 | `dense` | Standard | `all` | 6,000 | 140 | Passed |
| `gray` | 930001 | `compact` | Standard | `pair` | 13,200 | 219 | **Failed** |
| `gray` | 930014 | `dense` | Field | `all` | 13,200 | 158 | Passed |
| `gray` | 930041 † | `compact` | Standard | `pair` | 13,200 | 142 | Passed |
| `long-outage` | 930008 | `compact` | Standard | `all` | 8,300 | 157 | Passed |
| `long-outage` | 930032 | `dense` | Field | `pair` | 8,300 | 148 | Passed |
| `membership` | 930002 | `dense` | Standard | `pair` | 6,720 | 194 | Passed |
| `membership` | 930015 | `compact` | Field | `all` | 6,720 | 152 | Passed |
| `network` | 930007 | `dense` | Standard | `pair` | 6,720 | 141 | Passed |
| `network` | 930037 | `compact` | Field | `all` | 6,720 | 137 | Passed |
| `outages` | 930004 | `dense` | Field | `all` | 3,264 | 136 | Passed |
| `outages` | 930031 | `compact` | Standard | `pair` | 3,264 | 134 | Passed |
| `peak` | 930021 | `compact` | Standard | `pair` | 48,750 | 164 | Passed |
| `peak` | 930022 | `dense` | Field | `all` | 48,750 | 141 | Passed |
| `random` | 930010 | `compact` | Standard | `pair` | 4,860 | 142 | Passed |
| `random` | 930013 | `dense` | Field | `all` | 4,860 | 147 | Passed |
| `random` | 930043 † | `compact` | Field | `all` | 4,860 | 143 | Passed |
| `slow-sensors` | 930005 | `dense` | Field | `pair` | 4,000 | 178 | Passed |
| `slow-sensors` | 930035 | `compact` | Field | `all` | 4,000 | 146 | **Failed** |
| `slow-sensors` | 930042 † | `compact` | Field | `pair` | 4,000 | 153 | Passed |
| `zones` | 930003 | `compact` | Field | `pair` | 8,800 | 219 | Passed |
| `zones` | 930016 | `dense` | Standard | `all` | 8,800 | 926 | **Failed** |
| `zones` | 930016 † | `dense` | Standard | `all` | 8,800 | 178 | Passed |

No run had a differing result, an exceeded budget or grant, a late token in a result, or hidden blindness.
Three runs failed:

- In `gray`, the client yielded 7 results of one frame after up to 262 ms. The primary's links had just started
  to lose 30% of their packets. Two replicas had delivered the frame by 205 ms, and the recorder then stalled for 45 ms.
- In `slow-sensors`, one intersection abstained one frame earlier than P7 demands. Its poles had just been cut
  off, and its primary was paused in that frame.
- In `zones`, another program took a port of a killed node, which then could not restart. Every later fault left
  two sectors without a majority, so 1,500 outcomes were missing or late, and 1,564 could not be reread at the end.
  The same seed passes when no other program uses those ports.

[The journal](audit.md) has the traces of these failures, and the runs on earlier commits.
The first two seeds [passed on a later commit](separate-machines.md#the-same-faults-on-one-machine).
