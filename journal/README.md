# Journal

One entry per design decision: the problem, the options with their numbers, and what failed.

## Accuracy

- [The simulated world](simulated-world.md)
- [A 4-byte token](codec.md)
- [Nested scalar quantizers instead of residual VQ](scalar-or-vector.md)
- [Reading a nonlinear encoder's tokens](nonlinear-encoder.md)
- [Fusion: a Kalman filter per slot, corrected by two small networks](fusion.md)
- [Gaussian slots instead of learned Slot Attention](slot-attention.md)
- [Finding frozen and misaligned poles](degraded-poles.md)
- [What a token is worth](token-value.md)
- [Grants ahead of capture, or a round within the frame](grant-timing.md)
- [When to close a frame, and whether to protect uploads](close-rule-and-protection.md)
- [Backing off when the link is slower than the budget](back-off.md)
- [Uplink format, keys and hellos](wire-format.md)
- [The field world](field-world.md)
- [Calibrating poles by comparing their tokens](pole-calibration.md)
- [Measuring a pole's motion from its own sightings](pole-motion.md)
- [Recovering from wrong corrections](calibration-recovery.md)
- [Poles whose views are older than they report](pole-latency.md)
- [What a pole knows about its own view](pole-views.md)
- [Fitting and replaying recordings](recordings.md)
- [Set-based fusion: summed measurements, five motion modes and bounded networks](set-based-fusion.md)
- [Priorities instead of predictions](token-priorities.md)
- [Token values from measured effects](measured-token-values.md)
- [Alarms: an expected-value rule, and the limits of the sensors](alarms.md)

## Replication and faults

- [One Paxos register per frame](replication-choice.md)
- [Recovery when any disk may be stale](recovery.md)
- [When a standby takes a frame over](takeover-timing.md)
- [A takeover in two steps](two-step-takeover.md)
- [Timing of the frame path](frame-timing.md)
- [Steps of several clocks](clock-steps.md)
- [The vote of a destroyed member](destroyed-members.md)
- [Failover without abstains](failover-without-abstains.md)
- [Changing members while earlier frames may be undecided](epochs.md)
- [Append-only segments instead of LMDB](storage.md)
- [Who may start a sector's history](founding.md)
- [Late frames when a node fails or returns](node-return.md)
- [Pacing the history copy](history-copy.md)
- [Load shedding](load-shedding.md)
- [Cheaper plans for a busy server](economy-plans.md)
- [Placement, and changing a running site](site-changes.md)
- [One content for each revision](configuration-consensus.md)
- [Copying history outside the frame workers](history-process.md)
- [One history, whatever happens to the disks](one-history.md)
- [Accidents that coincide, and a model of several lost disks](compound-accidents.md)
- [Rollbacks that leave no mark](snapshot-witnesses.md)
- [A datagram transport between servers](peer-transport.md)

## Performance

- [The baseline commit](baseline.md)
- [Server CPU per result](server-cpu.md)
- [CPU time between the pole and the register](link-roofline.md)
- [Fusion CPU: explicit SIMD inside Numba](fusion-cpu.md)
- [The planner's CPU and plan size](planner-cpu.md)
- [CPU time of the register and its disk](register-cpu.md)
- [The worker's event loop and its streams](worker-runtime.md)
- [Connections and periodic work when a node fails or returns](connections.md)
- [A worker's resident memory](worker-memory.md)
- [Sector phases and placement](phases.md)
- [The processes of a node, and keeping readers out of the way](node-processes.md)
- [The stored result](result-format.md)
- [A load generator that does not disturb what it measures](load-generator.md)
- [Running on separate machines](separate-machines.md)
- [The attempt to halve the CPU time per result](compiled-datagrams.md)
- [Why interpreted code is ten times slower in a worker](cold-interpreter.md)
- [Tracing frames](frame-trace.md)
- [Live streams](live-streams.md)
- [Figures of release 0.1.0](release-0.1-figures.md)

## Verification

- [Playing a scenario in real and in virtual time](simulation-runtimes.md)
- [Model checking the register](model-checking.md)
- [Replication bugs, and what found them](replication-bugs.md)
- [What the fault matrix found](fault-matrix.md)
- [Independent audit](audit.md)
- [Design review](design-review.md)
- [Assumptions about the kernel and the standards](external-assumptions.md)
- [Independent attempt to break P2, P3 and P4](safety-review.md)

## Operation

- [Failing safe towards controllers](controller-adapters.md)
- [Dashboard](dashboard.md)
- [The kernel cache](kernel-cache.md)
- [Zones, large sites and maintenance](zones-and-maintenance.md)
