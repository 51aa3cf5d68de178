# Journal

One entry per design decision: the problem, the options with their numbers, and what failed.

## Accuracy

- [Accuracy and bytes: the planner against its baselines](accuracy.md)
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
- [Counting road users before a correction](calibration-review.md)
- [Poles whose views are older than they report](pole-latency.md)
- [What a pole knows about its own view](pole-views.md)
- [Fitting and replaying recordings](recordings.md)
- [Set-based fusion: summed measurements, five motion modes and bounded networks](set-based-fusion.md)
- [Priorities instead of predictions](token-priorities.md)
- [Token values from measured effects](measured-token-values.md)
- [Alarms: an expected-value rule, and the limits of the sensors](alarms.md)
- [One model of existence and class](existence-model.md)
- [Second boxes, handover, and the detections that poles withheld](learned-second-boxes.md)
- [Bounded corrections and proposals](bounded-calibration.md)
- [Which part of an intersection nobody observed](unobserved-area.md)
- [What a detector has to send](detector-input.md)
- [Boxes that are not at a vehicle's centre](vehicle-boxes.md)
- [Several cameras on one pole](cameras-of-one-pole.md)
- [A fit must beat the shipped bundle](fit-validation.md)
- [Alarms from detections: learned noise, and geometry instead of the pair network](detection-alarms.md)
- [A takeover just before a collision, or at the end of a turn](late-takeovers.md)
- [Object IDs that two owners cannot both assign](object-ids.md)
- [Jumps in a pole's own view, and what a result says about its surveys](jumps-and-survey-status.md)
- [One hazard model: an attempt, and how far alarms can get](one-hazard-model.md)
- [A camera without programming](camera-pipeline.md)
- [A frozen picture behind a running encoder](frozen-pictures.md)
- [Publishing vehicles out to 200 m](range.md)
- [Alarms from detections: deviations that include the filter's lag](alarms-in-turns.md)
- [The remaining wrong answers of fusion, by cause](last-wrong-answers.md)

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
- [One load controller, and slow nodes](load-controller.md)
- [Placement, and changing a running site](site-changes.md)
- [One content for each revision](configuration-consensus.md)
- [Copying history outside the frame workers](history-process.md)
- [One history, whatever happens to the disks](one-history.md)
- [Accidents that coincide, and a model of several lost disks](compound-accidents.md)
- [Rollbacks that leave no mark](snapshot-witnesses.md)
- [A datagram transport between servers](peer-transport.md)
- [A restore starts a new generation](generations.md)
- [A gap without two witnesses is lost](never-guess-a-gap.md)
- [Retention means "at least"](retention-at-least.md)
- [Each plan names its settings](plans-name-their-settings.md)
- [Which known issues belong in the fault model](fault-model.md)
- [A proposer writes its vote last](proposer-writes-last.md)
- [Six ways to lose a delivered outcome, and one to spend two budgets](votes-without-proofs.md)
- [Uploads through a stalled commit](stalled-commits.md)
- [A slow survivor](slow-survivor.md)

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
- [Compilation time](compilation-time.md)
- [A load generator for capacity tests](batched-load-generator.md)
- [Where a frame's CPU time goes, and what could halve it](frame-path-budget.md)
- [Fewer uploads and tokens save almost no CPU time](less-work-per-result.md)
- [Where the time goes at 13,500 intersections](where-the-time-goes.md)
- [One register for several radio sectors](shards.md)
- [The work outside fusion that grows with results](per-result-work.md)
- [Fusion in vectors](fusion-in-vectors.md)
- [Calibration that rests, and searches that follow the evidence](calibration-cpu.md)
- [Roles that follow the load](load-balancing.md)
- [Shedding by measured fusion time, and fusion in steps](admission-and-steps.md)
- [Shedding only what would be late](steal-bursts.md)
- [A standby's first fusion](first-takeover.md)
- [Packets per result](packets.md)
- [The time of each new command, endpoint and page](operation-times.md)

## Verification

- [Playing a scenario in real and in virtual time](simulation-runtimes.md)
- [Model checking the register](model-checking.md)
- [Replication bugs, and what found them](replication-bugs.md)
- [What the fault matrix found](fault-matrix.md)
- [Independent audit](audit.md)
- [An independent check of shards and balancing](check-of-shards-and-balancing.md)
- [Design review](design-review.md)
- [Assumptions about the kernel and the standards](external-assumptions.md)
- [Independent attempt to break P2, P3 and P4](safety-review.md)
- [Review of the tests that changed after 0.2.0](test-review.md)
- [Test tiers and test time](test-tiers.md)
- [Review of the wrong answers of release 0.3.0](review-of-wrong-answers.md)
- [An independent check of coverage, calibration and existence](check-of-coverage-and-existence.md)
- [An independent check of generations and gaps](check-of-generations-and-gaps.md)
- [Tests that were replaced after 0.3.0](replaced-tests.md)
- [Four test failures that were seen once under load](failures-under-load.md)
- [Checking upgrades with the old releases' own processes](upgrade-check.md)

## Operation

- [Failing safe towards controllers](controller-adapters.md)
- [One map, stored by sector and by hash](map.md)
- [Priority requests that survive a failover](bus-priority.md)
- [What a controller does with a priority request](priority-policy.md)
- [A controller's event log from polls](signal-log.md)
- [A closed loop in virtual time](corridor.md)
- [The archive: exactly once without a lock, and a month in seconds](archive.md)
- [Counting and judging conflicts afterwards](counts-and-conflicts.md)
- [Dashboard](dashboard.md)
- [The kernel cache](kernel-cache.md)
- [Zones, large sites and maintenance](zones-and-maintenance.md)
- [The dashboard misstated alarms, faulty poles, primaries and the selection](dashboard-false-statements.md)

## Bugs

Bugs with one cause share an entry. The [open ones](../docs/known-issues.md) have tests that are expected to fail.

**Clients and adapters:**
[dashboard-faults](bug-dashboard-faults.md),
[dashboard-hazards-stuck-on-lost-frames](bug-dashboard-hazards-stuck-on-lost-frames.md),
[export-overwrites-file](bug-export-overwrites-file.md),
[mqtt-incomplete-reads-empty](bug-mqtt-incomplete-reads-empty.md),
[mqtt-moved-centre](bug-mqtt-moved-centre.md),
[mqtt-never-online-at-400-ms](bug-mqtt-never-online-at-400-ms.md),
[mqtt-stopped-car-heading](bug-mqtt-stopped-car-heading.md),
[ntcip-call-dropped-after-outage](bug-ntcip-call-dropped-after-outage.md),
[ntcip-lost-reply-misses-vehicle](bug-ntcip-lost-reply-misses-vehicle.md),
[mqtt-writer-on-closed-socket](bug-mqtt-writer-on-closed-socket.md),
[ntcip-first-address-only](bug-ntcip-first-address-only.md),
[ntcip-waiting-user-below-score-084](bug-ntcip-waiting-user-below-score-084.md),
[ntcip-idle-standby-leaves-working-address](bug-ntcip-idle-standby-leaves-working-address.md),
[ntcip-stays-with-refusing-address](bug-ntcip-stays-with-refusing-address.md),
[numeric-name-reads-other-intersection](bug-numeric-name-reads-other-intersection.md),
[removed-intersection-blocks-new-subscriptions](bug-removed-intersection-blocks-new-subscriptions.md),
[replay-hangs-on-partitioned-replica](bug-replay-hangs-on-partitioned-replica.md),
[request-body-stalls-worker](bug-request-body-stalls-worker.md),
[simultaneous-requests-stall-worker](bug-simultaneous-requests-stall-worker.md),
[slow-consumer-gets-only-gaps](bug-slow-consumer-gets-only-gaps.md)

**Storage, backups and clocks:**
[backup-assumes-time-of-stop](bug-backup-assumes-time-of-stop.md),
[backup-hides-gap-of-hung-worker-0](bug-backup-hides-gap-of-hung-worker-0.md),
[backup-of-lagging-stopped-node](bug-backup-of-lagging-stopped-node.md),
[backup-overwritten-after-snapshot](bug-backup-overwritten-after-snapshot.md),
[clock-ahead-remedy-fails](bug-clock-ahead-remedy-fails.md),
[departed-replica-never-expires](bug-departed-replica-never-expires.md),
[outage-delays-expiry](bug-outage-delays-expiry.md),
[clock-correction-deletes-history](bug-clock-correction-deletes-history.md),
[slow-clock-serves-expired-frame](bug-slow-clock-serves-expired-frame.md),
[lone-survivor-serves-no-history](bug-lone-survivor-serves-no-history.md),
[forward-step-expires-results-early](bug-forward-step-expires-results-early.md),
[backward-step-revives-expired-frames](bug-backward-step-revives-expired-frames.md),
[decision-in-flight-revives-expired-frame](bug-decision-in-flight-revives-expired-frame.md),
[restarting-node-serves-expired-frames](bug-restarting-node-serves-expired-frames.md),
[frozen-cache-volume-blocks-worker](bug-frozen-cache-volume-blocks-worker.md),
[expired-frame-served-again](bug-expired-frame-served-again.md),
[full-backup-disk-never-frees](bug-full-backup-disk-never-frees.md),
[future-host-expiry-deletes-history](bug-future-host-expiry-deletes-history.md),
[blackout-with-one-lost-disk-stays-down](bug-blackout-with-one-lost-disk-stays-down.md),
[busy-standby-rebuilds-slowly](bug-busy-standby-rebuilds-slowly.md),
[indistinguishable-disk-states](bug-indistinguishable-disk-states.md),
[witnesses-ignore-evident-rollback](bug-witnesses-ignore-evident-rollback.md),
[peers-forget-rolled-back-writes](bug-peers-forget-rolled-back-writes.md),
[restart-hides-remembered-rollbacks](bug-restart-hides-remembered-rollbacks.md),
[obsolete-heartbeat-stops-reads](bug-obsolete-heartbeat-stops-reads.md),
[unused-founding-blocks-bootstrap](bug-unused-founding-blocks-bootstrap.md),
[restore-loses-newest-results](bug-restore-loses-newest-results.md),
[frozen-file-system-blocks-worker](bug-frozen-file-system-blocks-worker.md),
[restart-after-power-failure-loses-outage](bug-restart-after-power-failure-loses-outage.md),
[lost-votes-change-a-result](bug-lost-votes-change-a-result.md),
[mount-under-waiting-node-wipes-votes](bug-mount-under-waiting-node-wipes-votes.md),
[returned-results-have-one-copy](bug-returned-results-have-one-copy.md),
[longer-retention-undone-by-cut-node](bug-longer-retention-undone-by-cut-node.md),
[drained-node-backup-refused-forever](bug-drained-node-backup-refused-forever.md),
[proposal-bypasses-witness](bug-proposal-bypasses-witness.md),
[replay-ends-at-late-epoch](bug-replay-ends-at-late-epoch.md),
[restore-skips-copies](bug-restore-skips-copies.md),
[stale-owner-blocks-changes](bug-stale-owner-blocks-changes.md),
[revocation-ignored-by-primary](bug-revocation-ignored-by-primary.md),
[announced-revision-stops-site](bug-announced-revision-stops-site.md),
[unannounced-revocation-not-enforced](bug-unannounced-revocation-not-enforced.md),
[lost-proposal-counts-as-evidence](bug-lost-proposal-counts-as-evidence.md),
[missed-proposal-false-abstains](bug-missed-proposal-false-abstains.md),
[dead-connections-hold-protected-slots](bug-dead-connections-hold-protected-slots.md),
[client-drops-only-timely-replica](bug-client-drops-only-timely-replica.md),
[change-hangs-on-member-cut-off-mid-command](bug-change-hangs-on-member-cut-off-mid-command.md),
[expired-frame-served-after-pause](bug-expired-frame-served-after-pause.md),
[zeroed-vote-block](bug-zeroed-vote-block.md),
[backup-refuses-full-server](bug-backup-refuses-full-server.md),
[older-backup-host-unexpires-frames](bug-older-backup-host-unexpires-frames.md),
[restore-ignores-former-members-backup](bug-restore-ignores-former-members-backup.md),
[single-backup-lacks-10-s](bug-single-backup-lacks-10-s.md),
[slow-clock-misdates-results](bug-slow-clock-misdates-results.md),
[slow-rebuild-without-vote-files](bug-slow-rebuild-without-vote-files.md),
[snapshot-unrecognized-outage](bug-snapshot-unrecognized-outage.md),
[subsecond-wrong-clock-sets-group-time](bug-subsecond-wrong-clock-sets-group-time.md),
[torn-write-destroys-votes](bug-torn-write-destroys-votes.md),
[unreadable-block-never-repaired](bug-unreadable-block-never-repaired.md),
[unreadable-frame-blocks-moves](bug-unreadable-frame-blocks-moves.md),
[upgrade-restore-unrevokes-token](bug-upgrade-restore-unrevokes-token.md)

**Keys and access:**
[K14-K15-upload-cipher](bug-K14-K15-upload-cipher.md),
[L22-copied-datagram](bug-L22-copied-datagram.md),
[destroyed-node-gets-new-root-key](bug-destroyed-node-gets-new-root-key.md),
[exposed-endpoints-and-keys](bug-exposed-endpoints-and-keys.md),
[failed-disk-ignores-revocation](bug-failed-disk-ignores-revocation.md),
[missed-root-rotation](bug-missed-root-rotation.md),
[pull-replaces-node-key](bug-pull-replaces-node-key.md),
[second-rotation-issues-no-key](bug-second-rotation-issues-no-key.md),
[spare-node-skips-token-check](bug-spare-node-skips-token-check.md),
[two-agents-with-one-key](bug-two-agents-with-one-key.md)

**Failover and recovery:**
[change-with-node-down-hangs](bug-change-with-node-down-hangs.md),
[crash-during-seal-blocks-two-nodes](bug-crash-during-seal-blocks-two-nodes.md),
[epoch-list-grows](bug-epoch-list-grows.md),
[false-no-evidence-after-inbound-cut](bug-false-no-evidence-after-inbound-cut.md),
[late-failover-between-busy-workers](bug-late-failover-between-busy-workers.md),
[nine-sectors-uneven](bug-nine-sectors-uneven.md),
[known-26-overload-collapse](bug-known-26-overload-collapse.md),
[overload-of-two-nodes-saved-as-outage](bug-overload-of-two-nodes-saved-as-outage.md),
[known-27-fault-during-overload](bug-known-27-fault-during-overload.md),
[known-28-false-outage-reason](bug-known-28-false-outage-reason.md),
[late-abstain-without-uploads](bug-late-abstain-without-uploads.md),
[late-failover-across-zones](bug-late-failover-across-zones.md),
[rebuilt-witness-blocks-recovery](bug-rebuilt-witness-blocks-recovery.md),
[second-destroyed-node](bug-second-destroyed-node.md),
[small-sector-far-pair](bug-small-sector-far-pair.md)

**Poles, uplink and fusion:**
[K39-small-budget-abstains](bug-K39-small-budget-abstains.md),
[K41-L19-budget](bug-K41-L19-budget.md),
[T18-pedestrian-priority](bug-T18-pedestrian-priority.md),
[call-dropped-when-blind-pole-recovers](bug-call-dropped-when-blind-pole-recovers.md),
[car-seen-from-both-ends-duplicated](bug-car-seen-from-both-ends-duplicated.md),
[adjacent-buses-merge](bug-adjacent-buses-merge.md),
[adjacent-lane-vehicle-erased](bug-adjacent-lane-vehicle-erased.md),
[detections-true-time-shifted-by-pole-clock](bug-detections-true-time-shifted-by-pole-clock.md),
[grants-lost-before-second-hello](bug-grants-lost-before-second-hello.md),
[flag-ends-before-truncated-objects-return](bug-flag-ends-before-truncated-objects-return.md),
[distant-pole-omits-objects-unflagged](bug-distant-pole-omits-objects-unflagged.md),
[pedestrian-within-a-metre-of-cyclist](bug-pedestrian-within-a-metre-of-cyclist.md),
[departed-road-user-stays-published](bug-departed-road-user-stays-published.md),
[failover-freezes-new-objects](bug-failover-freezes-new-objects.md),
[fusion-drops-tokens-beyond-212-m](bug-fusion-drops-tokens-beyond-212-m.md),
[length-without-width-ignored](bug-length-without-width-ignored.md),
[one-miss-hides-young-road-user](bug-one-miss-hides-young-road-user.md),
[start-of-a-car-taken-for-an-outlier](bug-start-of-a-car-taken-for-an-outlier.md),
[complete-results-flagged-with-a-dozen-tokens](bug-complete-results-flagged-with-a-dozen-tokens.md),
[one-camera-label-overrules-radars](bug-one-camera-label-overrules-radars.md),
[camera-label-burst-erases-radar-votes](bug-camera-label-burst-erases-radar-votes.md),
[offset-radar-duplicates-cyclist](bug-offset-radar-duplicates-cyclist.md),
[radio-gap-reverses-stopping-vehicles](bug-radio-gap-reverses-stopping-vehicles.md),
[two-cameras-duplicate-near-road-users](bug-two-cameras-duplicate-near-road-users.md),
[no-alarm-for-standing-user-of-one-pole](bug-no-alarm-for-standing-user-of-one-pole.md),
[parked-cars-cause-alarms](bug-parked-cars-cause-alarms.md),
[camera-and-radar-of-one-pole-merge-neighbours](bug-camera-and-radar-of-one-pole-merge-neighbours.md),
[rider-box-erases-cyclist](bug-rider-box-erases-cyclist.md),
[several-radars-outvote-camera](bug-several-radars-outvote-camera.md),
[sparse-radar-confirms-low-score-clutter](bug-sparse-radar-confirms-low-score-clutter.md),
[waiting-cyclist-takes-minority-label](bug-waiting-cyclist-takes-minority-label.md),
[failover-erases-car-beside-standing-truck](bug-failover-erases-car-beside-standing-truck.md),
[low-score-second-box-hides-car](bug-low-score-second-box-hides-car.md),
[low-score-reflection-published-as-car](bug-low-score-reflection-published-as-car.md),
[low-score-clutter-published-as-confident](bug-low-score-clutter-published-as-confident.md),
[distant-pole-flags-whole-results](bug-distant-pole-flags-whole-results.md),
[agreed-low-scores-read-as-empty-road](bug-agreed-low-scores-read-as-empty-road.md),
[failover-reverses-waiting-cars](bug-failover-reverses-waiting-cars.md),
[moving-cyclist-split-into-two](bug-moving-cyclist-split-into-two.md),
[intermittent-second-box-duplicates-people](bug-intermittent-second-box-duplicates-people.md),
[detections-beyond-105-m-vanish](bug-detections-beyond-105-m-vanish.md),
[excluded-sensor-reads-as-empty-road](bug-excluded-sensor-reads-as-empty-road.md),
[fitted-bundle-uses-3-byte-code](bug-fitted-bundle-uses-3-byte-code.md),
[healthy-poles-recalibrated](bug-healthy-poles-recalibrated.md),
[identical-detections-frozen](bug-identical-detections-frozen.md),
[low-score-label-turns-pedestrian-into-car](bug-low-score-label-turns-pedestrian-into-car.md),
[low-scores-erase-waiting-pedestrian](bug-low-scores-erase-waiting-pedestrian.md),
[lowered-budget-starves-intersections](bug-lowered-budget-starves-intersections.md),
[mislabelled-road-user-is-duplicated](bug-mislabelled-road-user-is-duplicated.md),
[mixed-sensor-ages](bug-mixed-sensor-ages.md),
[occluded-pole-of-four-never-corrected](bug-occluded-pole-of-four-never-corrected.md),
[very-late-pole-excludes-healthy-poles](bug-very-late-pole-excludes-healthy-poles.md),
[overlapping-cameras](bug-overlapping-cameras.md),
[parallel-streets-shift-correct-poles](bug-parallel-streets-shift-correct-poles.md),
[pole-package-cannot-start](bug-pole-package-cannot-start.md),
[poles-on-adjacent-lanes-recalibrated](bug-poles-on-adjacent-lanes-recalibrated.md),
[queued-cars-get-false-speeds](bug-queued-cars-get-false-speeds.md),
[radar-poles-lose-standing-users](bug-radar-poles-lose-standing-users.md),
[replaced-crowd-moves-pole](bug-replaced-crowd-moves-pole.md),
[rear-end-alarm-suppressed](bug-rear-end-alarm-suppressed.md),
[safe-stop-behind-truck-causes-alarm](bug-safe-stop-behind-truck-causes-alarm.md),
[left-turn-causes-head-on-alarm](bug-left-turn-causes-head-on-alarm.md),
[collision-without-alarm](bug-collision-without-alarm.md),
[single-pole-misses-pedestrian-collision](bug-single-pole-misses-pedestrian-collision.md),
[safe-stop-for-pedestrian-alarms](bug-safe-stop-for-pedestrian-alarms.md),
[returning-primary-revives-departed-objects](bug-returning-primary-revives-departed-objects.md),
[object-ids-reused-after-layout-change](bug-object-ids-reused-after-layout-change.md),
[parallel-street-pole-turned-at-startup](bug-parallel-street-pole-turned-at-startup.md),
[score-dips-erase-waiting-pedestrian](bug-score-dips-erase-waiting-pedestrian.md),
[second-camera-erases-waiting-user](bug-second-camera-erases-waiting-user.md),
[slow-camera-beside-fast-sensor](bug-slow-camera-beside-fast-sensor.md),
[slow-camera-loses-cars](bug-slow-camera-loses-cars.md),
[slow-camera-loss-drops-waiting-pedestrian](bug-slow-camera-loss-drops-waiting-pedestrian.md),
[adjacent-queues-joined](bug-adjacent-queues-joined.md),
[partial-uploads-move-correct-poles](bug-partial-uploads-move-correct-poles.md),
[queue-turns-correct-pole](bug-queue-turns-correct-pole.md),
[camera-failure-changes-poses](bug-camera-failure-changes-poses.md),
[parallel-crosswalks-joined](bug-parallel-crosswalks-joined.md),
[common-heading-error-uncorrected](bug-common-heading-error-uncorrected.md),
[paired-pedestrians-block-correction](bug-paired-pedestrians-block-correction.md),
[knock-correction-withdrawn](bug-knock-correction-withdrawn.md),
[survey-error-across-street-unreported](bug-survey-error-across-street-unreported.md),
[wrong-survey-attributed-to-correct-pole](bug-wrong-survey-attributed-to-correct-pole.md),
[slow-camera-two-lanes-loses-cars](bug-slow-camera-two-lanes-loses-cars.md),
[knock-after-correction-stays-uncorrected](bug-knock-after-correction-stays-uncorrected.md),
[second-fault-excludes-healthy-pole](bug-second-fault-excludes-healthy-pole.md),
[distorted-pole-never-excluded](bug-distorted-pole-never-excluded.md),
[distant-survey-error-slows-calibration](bug-distant-survey-error-slows-calibration.md),
[small-grants-shift-healthy-pole](bug-small-grants-shift-healthy-pole.md),
[unobservable-pole-errors](bug-unobservable-pole-errors.md)

**Site changes and operation:**
[aborted-change-applies-later](bug-aborted-change-applies-later.md),
[adopt-corrections-node-down](bug-adopt-corrections-node-down.md),
[alert-results-late-masked-by-dead-node](bug-alert-results-late-masked-by-dead-node.md),
[concurrent-commands-kill-workers](bug-concurrent-commands-kill-workers.md),
[corrupt-configuration-resealed](bug-corrupt-configuration-resealed.md),
[destroyed-targets-dead-node](bug-destroyed-targets-dead-node.md),
[empty-sector-abstaining-alert](bug-empty-sector-abstaining-alert.md),
[simulate-load-crashes-on-added-node](bug-simulate-load-crashes-on-added-node.md),
[failed-command-takes-effect](bug-failed-command-takes-effect.md),
[first-name-server-down](bug-first-name-server-down.md),
[forgotten-configuration-vote](bug-forgotten-configuration-vote.md),
[restore-times-out-during-history-copy](bug-restore-times-out-during-history-copy.md),
[pull-trusts-lone-spare-node](bug-pull-trusts-lone-spare-node.md),
[backup-epoch-outruns-configuration](bug-backup-epoch-outruns-configuration.md),
[slow-link-stops-history-copy](bug-slow-link-stops-history-copy.md),
[refetched-history-counts-as-progress](bug-refetched-history-counts-as-progress.md),
[replacement-stalls-on-unstarted-sector](bug-replacement-stalls-on-unstarted-sector.md),
[damaged-configurations-verify-each-other](bug-damaged-configurations-verify-each-other.md),
[cut-off-node-denies-new-intersection](bug-cut-off-node-denies-new-intersection.md),
[lost-pole-key-reused](bug-lost-pole-key-reused.md),
[given-up-sector-cannot-be-added-again](bug-given-up-sector-cannot-be-added-again.md),
[no-op-change-trusts-stale-node](bug-no-op-change-trusts-stale-node.md),
[outdated-node-refuses-valid-token](bug-outdated-node-refuses-valid-token.md),
[removed-node-answers-for-new-node](bug-removed-node-answers-for-new-node.md),
[third-bundle-locks-out-rekeyed-pole](bug-third-bundle-locks-out-rekeyed-pole.md),
[old-access-list-in-use](bug-old-access-list-in-use.md),
[survey-id-with-space-adds-pole](bug-survey-id-with-space-adds-pole.md),
[distant-revision-of-another-line](bug-distant-revision-of-another-line.md),
[undeleted-copy-revives-revisions](bug-undeleted-copy-revives-revisions.md),
[decided-token-not-printed](bug-decided-token-not-printed.md),
[given-up-rotation-repeated](bug-given-up-rotation-repeated.md),
[revocation-forgotten-with-cache-intact](bug-revocation-forgotten-with-cache-intact.md),
[hand-edit-takes-effect](bug-hand-edit-takes-effect.md),
[interrupted-apply-stale-pole-files](bug-interrupted-apply-stale-pole-files.md),
[invalid-bundle-parameter-stops-site](bug-invalid-bundle-parameter-stops-site.md),
[malformed-host-stops-site](bug-malformed-host-stops-site.md),
[metrics-counter-falls-on-removal](bug-metrics-counter-falls-on-removal.md),
[new-sector-placed-on-leaving-node](bug-new-sector-placed-on-leaving-node.md),
[overtaken-command-reports-success](bug-overtaken-command-reports-success.md),
[pull-erases-newer-site](bug-pull-erases-newer-site.md),
[repeated-remove-node-refused](bug-repeated-remove-node-refused.md),
[repeated-rebalance-moves-replicas](bug-repeated-rebalance-moves-replicas.md),
[restore-of-emptied-sector-crashes-replicas](bug-restore-of-emptied-sector-crashes-replicas.md),
[restore-awaits-deleted-copy](bug-restore-awaits-deleted-copy.md),
[restore-lower-revision-strands-poles](bug-restore-lower-revision-strands-poles.md),
[restore-omits-added-intersection](bug-restore-omits-added-intersection.md),
[restore-serves-replaced-survey](bug-restore-serves-replaced-survey.md),
[restore-revives-lost-change](bug-restore-revives-lost-change.md),
[given-up-line-wins-after-restore](bug-given-up-line-wins-after-restore.md),
[restore-quarantines-returning-sector](bug-restore-quarantines-returning-sector.md),
[second-restore-advice-is-circular](bug-second-restore-advice-is-circular.md),
[forgotten-pole-id-stays-revoked](bug-forgotten-pole-id-stays-revoked.md),
[stalled-spare-serves-revoked-token](bug-stalled-spare-serves-revoked-token.md),
[limited-token-reads-reused-intersection-id](bug-limited-token-reads-reused-intersection-id.md),
[replaced-pole-key-valid-after-restore](bug-replaced-pole-key-valid-after-restore.md),
[reused-intersection-id-reads-forgotten-results](bug-reused-intersection-id-reads-forgotten-results.md),
[token-replacement-blocks-second-restore](bug-token-replacement-blocks-second-restore.md),
[rotation-cannot-be-repeated-after-restore](bug-rotation-cannot-be-repeated-after-restore.md),
[returning-volume-revokes-rotated-key](bug-returning-volume-revokes-rotated-key.md),
[added-pole-revokes-limited-token](bug-added-pole-revokes-limited-token.md),
[upgrade-forgets-ended-keys](bug-upgrade-forgets-ended-keys.md),
[revoked-pole-reported-as-silent](bug-revoked-pole-reported-as-silent.md),
[revocation-lost-at-mount](bug-revocation-lost-at-mount.md),
[retired-replica-blocks-destroyed-removal](bug-retired-replica-blocks-destroyed-removal.md),
[rollout-grants-dead-poles](bug-rollout-grants-dead-poles.md),
[second-command-breaks-move](bug-second-command-breaks-move.md),
[sector-id-refused](bug-sector-id-refused.md),
[serve-without-home](bug-serve-without-home.md),
[survey-half-applied-node-down](bug-survey-half-applied-node-down.md),
[survey-updates-namesake-pole](bug-survey-updates-namesake-pole.md),
[pull-exits-0-without-quorum](bug-pull-exits-0-without-quorum.md),
[replacement-results-declared-lost](bug-replacement-results-declared-lost.md),
[restart-complete-before-poles-return](bug-restart-complete-before-poles-return.md),
[fast-clock-fails-every-backup](bug-fast-clock-fails-every-backup.md),
[full-disk-primary-hides-pole-faults](bug-full-disk-primary-hides-pole-faults.md),
[restart-during-restore-revives-layout](bug-restart-during-restore-revives-layout.md),
[restore-abstains-until-node-returns](bug-restore-abstains-until-node-returns.md),
[restore-disables-announcements](bug-restore-disables-announcements.md),
[survey-duplicates-shared-objects](bug-survey-duplicates-shared-objects.md),
[survey-shifts-other-poles-objects](bug-survey-shifts-other-poles-objects.md),
[failover-before-survey-false-objects](bug-failover-before-survey-false-objects.md),
[alarm-ends-at-intersection-change](bug-alarm-ends-at-intersection-change.md),
[takeover-weakens-alarms](bug-takeover-weakens-alarms.md),
[restarted-owner-lacks-corrections](bug-restarted-owner-lacks-corrections.md),
[test-workers-share-ports](bug-test-workers-share-ports.md),
[third-bundle-check-skipped](bug-third-bundle-check-skipped.md),
[recovered-configuration-lacks-bundle](bug-recovered-configuration-lacks-bundle.md),
[deleted-cache-blocks-revocation](bug-deleted-cache-blocks-revocation.md),
[rotation-accepts-revoked-pole-key](bug-rotation-accepts-revoked-pole-key.md),
[key-salt-breaks-released-clients](bug-key-salt-breaks-released-clients.md),
[old-directory-rejects-replaced-nodes](bug-old-directory-rejects-replaced-nodes.md),
[rotation-ends-revocation-without-round](bug-rotation-ends-revocation-without-round.md),
[stalled-node-serves-token-revoked-without-round](bug-stalled-node-serves-token-revoked-without-round.md),
[stalled-disk-delays-revocations](bug-stalled-disk-delays-revocations.md),
[slow-disk-access-change-refuses-reads](bug-slow-disk-access-change-refuses-reads.md),
[revocation-sleeps-after-stalled-voter](bug-revocation-sleeps-after-stalled-voter.md),
[unfinished-drain-exits-0](bug-unfinished-drain-exits-0.md),
[vector-loads-unchecked](bug-vector-loads-unchecked.md),
[zone-loss-blocks-all-changes](bug-zone-loss-blocks-all-changes.md)

**Others:**
[adjacent-lanes-unreported-drift](bug-adjacent-lanes-unreported-drift.md),
[apply-accepts-given-up-equal-revision](bug-apply-accepts-given-up-equal-revision.md),
[buses-merge-in-standard-lanes](bug-buses-merge-in-standard-lanes.md),
[client-drops-timely-spare-after-reopen](bug-client-drops-timely-spare-after-reopen.md),
[client-keeps-old-replica-order](bug-client-keeps-old-replica-order.md),
[commands-ignore-later-site-file](bug-commands-ignore-later-site-file.md),
[complete-results-flagged-incomplete](bug-complete-results-flagged-incomplete.md),
[cut-off-node-resolves-stale-names](bug-cut-off-node-resolves-stale-names.md),
[cut-off-zone-resolves-stale-names](bug-cut-off-zone-resolves-stale-names.md),
[cyclists-reenable-pavement-shift](bug-cyclists-reenable-pavement-shift.md),
[empty-sector-serves-abstains](bug-empty-sector-serves-abstains.md),
[epoch-learned-late](bug-epoch-learned-late.md),
[equally-slow-paths](bug-equally-slow-paths.md),
[final-write-on-python-3-11-2](bug-final-write-on-python-3-11-2.md),
[hint-centre-ignores-correction](bug-hint-centre-ignores-correction.md),
[keys-on-copies-resolve-old-names](bug-keys-on-copies-resolve-old-names.md),
[late-pole-shifted-and-excluded](bug-late-pole-shifted-and-excluded.md),
[latency-discards-other-poles-correction](bug-latency-discards-other-poles-correction.md),
[occlusion-blocks-first-correction](bug-occlusion-blocks-first-correction.md),
[pavements-laid-on-each-other](bug-pavements-laid-on-each-other.md),
[replay-ends-before-stale-frames-arrive](bug-replay-ends-before-stale-frames-arrive.md),
[replay-ends-empty-on-cut-off-replica](bug-replay-ends-empty-on-cut-off-replica.md),
[replay-of-removed-intersection-never-ends](bug-replay-of-removed-intersection-never-ends.md),
[restore-succeeds-with-unreadable-frames](bug-restore-succeeds-with-unreadable-frames.md),
[admin-token-after-restore-locks-out](bug-admin-token-after-restore-locks-out.md),
[returned-sector-blocks-backup](bug-returned-sector-blocks-backup.md),
[reversed-heading-unreported](bug-reversed-heading-unreported.md),
[shared-stream-never-learns-removal](bug-shared-stream-never-learns-removal.md),
[slow-camera-small-budget-loses-waiting-cars](bug-slow-camera-small-budget-loses-waiting-cars.md),
[small-grants-omit-objects-unflagged](bug-small-grants-omit-objects-unflagged.md),
[alternating-tokens-merge-adjacent-cars](bug-alternating-tokens-merge-adjacent-cars.md),
[two-cameras-with-different-delays-lose-cars](bug-two-cameras-with-different-delays-lose-cars.md),
[invalid-lines-hide-second-sensor](bug-invalid-lines-hide-second-sensor.md),
[delayed-camera-pedestrian-withheld](bug-delayed-camera-pedestrian-withheld.md),
[slow-camera-supersedes-prompt-camera](bug-slow-camera-supersedes-prompt-camera.md),
[log-line-adds-blind-sensor](bug-log-line-adds-blind-sensor.md),
[spare-stream-congests-link](bug-spare-stream-congests-link.md),
[sudden-turn-uncorrected](bug-sudden-turn-uncorrected.md),
[failover-ends-incomplete-before-sensor-recovers](bug-failover-ends-incomplete-before-sensor-recovers.md),
[starting-car-published-as-standing](bug-starting-car-published-as-standing.md),
[third-pole-off-disables-history-check](bug-third-pole-off-disables-history-check.md),
[unmounted-add-node-blocks-revocation](bug-unmounted-add-node-blocks-revocation.md),
[updated-directory-lacks-bundle](bug-updated-directory-lacks-bundle.md),
[upgrade-during-move-stalls-20-s](bug-upgrade-during-move-stalls-20-s.md),
[upgraded-empty-sector-publishes-abstains](bug-upgraded-empty-sector-publishes-abstains.md),
[brief-stall-swaps-object-ids](bug-brief-stall-swaps-object-ids.md),
[full-disk-test-measures-from-the-remedy](bug-full-disk-test-measures-from-the-remedy.md),
[mqtt-online-before-unavailable](bug-mqtt-online-before-unavailable.md)

## Fixes of 0.4.1

- [Filling an archive's holes without a lock](archive-holes.md)
- [Bounded misses, and who is a witness](bounded-misses.md)
- [The calibration problems K22 to K29, rerun](calibration-rows.md)
- [CPU time and capacity with the rule of two proofs](capacity-after-two-proofs.md)
- [The manual's contradictions, and the weaker promises about results](contradictions.md)
- [What the observed area rests on](coverage-basis.md)
- [The work that grows with datagrams, tokens and streams](datapath-cpu.md)
- [Two processes with one node's identity](duplicate-nodes.md)
- [How much a neighbouring intersection's tokens count](foreign-tokens.md)
- [The cost of a frame's wake-ups](frame-wake-ups.md)
- [Fusion: a profile by inlined function, with detections and without AVX-512](fusion-profile.md)
- [Which ground does an image show?](hidden-ground.md)
- [Which withdrawn promises no node can keep](indistinguishable-runs.md)
- [The late results that had no test](late-results-on-real-servers.md)
- [Where a large site breaks](limits-at-full-size.md)
- [Map saves: conflicts, removals and outcomes](map-saves.md)
- [Missed and false road users after the changes to association](missing-road-users-table.md)
- [The core that handles the network](network-core.md)
- [Keeping an overload on time](overload-control.md)
- [More results in an overload](overload-results.md)
- [The testers' reproductions after 0.4.0](reproductions-after-0.4.0.md)
- [A restore takes its site from the data, and additions after it get fresh IDs](restore-from-data.md)
- [One wrong sensor of a pole, and the end of a knock](single-sensors-and-repairs.md)
- [CI in stages](staged-ci.md)
- [Commits beside an owner that stalls](stalled-owners.md)
- [No outcome is served before two members can prove it](two-proofs.md)

**Bugs:**
[K64-skipped-frames](bug-K64-skipped-frames.md),
[adapter-uses-a-stale-map](bug-adapter-uses-a-stale-map.md),
[added-during-a-blocked-move](bug-added-during-a-blocked-move.md),
[adopt-saves-doubtful-knock](bug-adopt-saves-doubtful-knock.md),
[agent-deletes-pedestrians](bug-agent-deletes-pedestrians.md),
[archive-A2-unavailable-map](bug-archive-A2-unavailable-map.md),
[archive-A4-mixed-minute](bug-archive-A4-mixed-minute.md),
[archive-A5-failing-minute](bug-archive-A5-failing-minute.md),
[archive-archiver-clock-behind-is-silent](bug-archive-archiver-clock-behind-is-silent.md),
[archive-backlog-never-ends-with-hung-node](bug-archive-backlog-never-ends-with-hung-node.md),
[archive-clock-ahead-deletes-tracks](bug-archive-clock-ahead-deletes-tracks.md),
[archive-deleted-quarter-reads-as-zero](bug-archive-deleted-quarter-reads-as-zero.md),
[archive-full-store-restart-frees-nothing](bug-archive-full-store-restart-frees-nothing.md),
[archive-late-mount-leaves-hole](bug-archive-late-mount-leaves-hole.md),
[archive-misses-an-added-intersection](bug-archive-misses-an-added-intersection.md),
[archive-missing-intersections-file-hides-intersection](bug-archive-missing-intersections-file-hides-intersection.md),
[archive-new-survey-crashes-archiver](bug-archive-new-survey-crashes-archiver.md),
[archive-no-hard-links-loses-quarter](bug-archive-no-hard-links-loses-quarter.md),
[archive-replaced-servers-new-sector-not-archived](bug-archive-replaced-servers-new-sector-not-archived.md),
[archive-restart-stalls-with-hung-node](bug-archive-restart-stalls-with-hung-node.md),
[archive-s3-empty-object-after-failed-upload](bug-archive-s3-empty-object-after-failed-upload.md),
[archive-s3-query-during-compaction](bug-archive-s3-query-during-compaction.md),
[archive-sector-paths-unreadable](bug-archive-sector-paths-unreadable.md),
[batch-prediction-out-of-bounds](bug-batch-prediction-out-of-bounds.md),
[better-token-withheld](bug-better-token-withheld.md),
[brief-observation-ranks-last](bug-brief-observation-ranks-last.md),
[cached-loss-hides-result](bug-cached-loss-hides-result.md),
[camera-login-and-certificate](bug-camera-login-and-certificate.md),
[car-behind-short-bus](bug-car-behind-short-bus.md),
[chown-stops-backups](bug-chown-stops-backups.md),
[client-gap-after-a-move](bug-client-gap-after-a-move.md),
[clock-correction-pause](bug-clock-correction-pause.md),
[clock-hides-frozen-picture](bug-clock-hides-frozen-picture.md),
[clocks-behind-supersede-archive](bug-clocks-behind-supersede-archive.md),
[closed-priority-request](bug-closed-priority-request.md),
[clutter-marks-blind-spot-observed](bug-clutter-marks-blind-spot-observed.md),
[cluttered-positions](bug-cluttered-positions.md),
[cluttered-sensor-never-confirms-waiting-car](bug-cluttered-sensor-never-confirms-waiting-car.md),
[conflict-listed-by-two-shards](bug-conflict-listed-by-two-shards.md),
[conflict-rate-mixes-periods](bug-conflict-rate-mixes-periods.md),
[counts-and-ranks](bug-counts-and-ranks.md),
[counts-lost-across-a-gap](bug-counts-lost-across-a-gap.md),
[crosswalks-and-buildings](bug-crosswalks-and-buildings.md),
[cut-link-makes-distant-owner-late](bug-cut-link-makes-distant-owner-late.md),
[cut-off-primary-saves-no-evidence](bug-cut-off-primary-saves-no-evidence.md),
[deaf-primary-is-late](bug-deaf-primary-is-late.md),
[deletion-stops-votes](bug-deletion-stops-votes.md),
[dense-range-blinds-site](bug-dense-range-blinds-site.md),
[detector-timers-restart](bug-detector-timers-restart.md),
[distant-blind-lane-observed](bug-distant-blind-lane-observed.md),
[driver-becomes-pedestrian](bug-driver-becomes-pedestrian.md),
[early-abstain-read-from-a-peer](bug-early-abstain-read-from-a-peer.md),
[edge-of-a-filled-gap](bug-edge-of-a-filled-gap.md),
[editor-misreports-saves](bug-editor-misreports-saves.md),
[empty-shard-silent-pole](bug-empty-shard-silent-pole.md),
[epoch-change-in-every-frame](bug-epoch-change-in-every-frame.md),
[excluded-pole-sole-view](bug-excluded-pole-sole-view.md),
[faulty-standby-preempts-distant-owner](bug-faulty-standby-preempts-distant-owner.md),
[fitted-bundle-lost-precision](bug-fitted-bundle-lost-precision.md),
[floor-gives-one-grant](bug-floor-gives-one-grant.md),
[forgotten-pole-ids-reused](bug-forgotten-pole-ids-reused.md),
[future-quarter-not-superseded](bug-future-quarter-not-superseded.md),
[gtfs-feeds](bug-gtfs-feeds.md),
[hidden-ground-observed](bug-hidden-ground-observed.md),
[history-read-from-saturated-replica](bug-history-read-from-saturated-replica.md),
[history-write-without-a-manifest](bug-history-write-without-a-manifest.md),
[image-held-until-next](bug-image-held-until-next.md),
[import-refuses-removed-intersection](bug-import-refuses-removed-intersection.md),
[import-skips-forgotten-sector](bug-import-skips-forgotten-sector.md),
[joining-member-lacks-last-plans](bug-joining-member-lacks-last-plans.md),
[knock-keeps-surveyed-field](bug-knock-keeps-surveyed-field.md),
[last-result-lost](bug-last-result-lost.md),
[learned-coverage-lost-at-restart](bug-learned-coverage-lost-at-restart.md),
[locked-hole-stops-archiver](bug-locked-hole-stops-archiver.md),
[log-fault-outlasts-a-handover](bug-log-fault-outlasts-a-handover.md),
[lone-pole-knock-across-restarts](bug-lone-pole-knock-across-restarts.md),
[lone-pole-turned-sensor](bug-lone-pole-turned-sensor.md),
[long-detection-list](bug-long-detection-list.md),
[long-vehicle-at-approach-end](bug-long-vehicle-at-approach-end.md),
[long-wait-not-counted](bug-long-wait-not-counted.md),
[lower-path-mtu](bug-lower-path-mtu.md),
[malformed-tensors](bug-malformed-tensors.md),
[map-saves-stall-moves](bug-map-saves-stall-moves.md),
[map-set-erases-later-save](bug-map-set-erases-later-save.md),
[map-set-misses-two-saves](bug-map-set-misses-two-saves.md),
[map-set-removes-silently](bug-map-set-removes-silently.md),
[missing-group-silences-controller](bug-missing-group-silences-controller.md),
[model-that-reports-nobody](bug-model-that-reports-nobody.md),
[moved-centre-drops-calls](bug-moved-centre-drops-calls.md),
[moved-poles-with-few-uploads](bug-moved-poles-with-few-uploads.md),
[moved-replica-leaves-no-standby](bug-moved-replica-leaves-no-standby.md),
[near-side-of-long-vehicles](bug-near-side-of-long-vehicles.md),
[needless-calls](bug-needless-calls.md),
[neighbours-in-disjoint-fields](bug-neighbours-in-disjoint-fields.md),
[neighbours-lane-joined](bug-neighbours-lane-joined.md),
[nested-map-blocks-map-api](bug-nested-map-blocks-map-api.md),
[new-id-behind-a-bus](bug-new-id-behind-a-bus.md),
[no-ballot-names-node-0](bug-no-ballot-names-node-0.md),
[node-change-hides-later-settings](bug-node-change-hides-later-settings.md),
[node-restart-forgets-declared-field](bug-node-restart-forgets-declared-field.md),
[omit-unknown-hides-lost-frames](bug-omit-unknown-hides-lost-frames.md),
[one-turned-sensor-stays-verified](bug-one-turned-sensor-stays-verified.md),
[other-traffic-fused](bug-other-traffic-fused.md),
[outage-abstains-lost](bug-outage-abstains-lost.md),
[outdated-routes-filter-results](bug-outdated-routes-filter-results.md),
[owner-fails-behind-a-cut-link](bug-owner-fails-behind-a-cut-link.md),
[pages-lose-work](bug-pages-lose-work.md),
[pages-misstate-their-content](bug-pages-misstate-their-content.md),
[parked-row-deletes-pedestrian](bug-parked-row-deletes-pedestrian.md),
[pause-counted-as-load](bug-pause-counted-as-load.md),
[platoon-teaches-survey-offset](bug-platoon-teaches-survey-offset.md),
[pole-change-on-the-frame-path](bug-pole-change-on-the-frame-path.md),
[pole-clock-corrected-twice](bug-pole-clock-corrected-twice.md),
[pole-declarations-overload-worker](bug-pole-declarations-overload-worker.md),
[priority-and-signal-log](bug-priority-and-signal-log.md),
[priority-for-the-wrong-bus](bug-priority-for-the-wrong-bus.md),
[queue-behind-unobserved-stop-line](bug-queue-behind-unobserved-stop-line.md),
[radar-without-speeds-overwrites-bus](bug-radar-without-speeds-overwrites-bus.md),
[range-corrupts-neighbour](bug-range-corrupts-neighbour.md),
[read-during-import-counts-as-corrupt](bug-read-during-import-counts-as-corrupt.md),
[read-from-one-disk](bug-read-from-one-disk.md),
[record-writing-counted-as-lag](bug-record-writing-counted-as-lag.md),
[red-light-entries-dropped](bug-red-light-entries-dropped.md),
[refill-deletes-another-sector](bug-refill-deletes-another-sector.md),
[refused-backlog-round-stops-takeovers](bug-refused-backlog-round-stops-takeovers.md),
[refused-copy-reported-as-fork](bug-refused-copy-reported-as-fork.md),
[release-fixture-before-a-format-change](bug-release-fixture-before-a-format-change.md),
[removed-pole-observes-with-node-down](bug-removed-pole-observes-with-node-down.md),
[removed-sensor-stays-observed](bug-removed-sensor-stays-observed.md),
[repaired-pole-keeps-knock](bug-repaired-pole-keeps-knock.md),
[restart-forgets-cover](bug-restart-forgets-cover.md),
[restore-fails-on-shard](bug-restore-fails-on-shard.md),
[restore-fails-on-unknown-member](bug-restore-fails-on-unknown-member.md),
[restore-forgets-sector-directory](bug-restore-forgets-sector-directory.md),
[restore-loses-maps](bug-restore-loses-maps.md),
[restore-merges-two-intersections](bug-restore-merges-two-intersections.md),
[restore-shortens-retention](bug-restore-shortens-retention.md),
[revoked-token-after-a-peer-connects](bug-revoked-token-after-a-peer-connects.md),
[second-site-reuses-ids](bug-second-site-reuses-ids.md),
[secondary-addresses](bug-secondary-addresses.md),
[shard-hides-cut-sector](bug-shard-hides-cut-sector.md),
[signal-log-misleads-atspm](bug-signal-log-misleads-atspm.md),
[site-commands-discard-silently](bug-site-commands-discard-silently.md),
[slow-clock-hides-abstains](bug-slow-clock-hides-abstains.md),
[slow-detector-passes-calibrate](bug-slow-detector-passes-calibrate.md),
[slow-disk-takeover-is-late](bug-slow-disk-takeover-is-late.md),
[slow-sensor-hidden-from-calibration](bug-slow-sensor-hidden-from-calibration.md),
[small-budget-across-zones](bug-small-budget-across-zones.md),
[small-operator-faults](bug-small-operator-faults.md),
[smaller-field-sent-to-dead-node](bug-smaller-field-sent-to-dead-node.md),
[sole-witness-erased](bug-sole-witness-erased.md),
[stale-nodes-vouch-for-each-other](bug-stale-nodes-vouch-for-each-other.md),
[stale-phase](bug-stale-phase.md),
[stale-slots-after-a-gap](bug-stale-slots-after-a-gap.md),
[stale-status-after-a-change](bug-stale-status-after-a-change.md),
[stalled-disk-keeps-old-map](bug-stalled-disk-keeps-old-map.md),
[stretched-or-rotated-video](bug-stretched-or-rotated-video.md),
[studies-misjudge-observation](bug-studies-misjudge-observation.md),
[studies-outlive-a-revocation](bug-studies-outlive-a-revocation.md),
[studies-server-limits](bug-studies-server-limits.md),
[survey-displaces-camera](bug-survey-displaces-camera.md),
[suspension-sets-group-clock-back](bug-suspension-sets-group-clock-back.md),
[swaying-shadow-withdraws-road](bug-swaying-shadow-withdraws-road.md),
[token-expiry-by-a-wrong-clock](bug-token-expiry-by-a-wrong-clock.md),
[token-in-logs](bug-token-in-logs.md),
[trailers-exclude-healthy-pole](bug-trailers-exclude-healthy-pole.md),
[turn-in-a-gap-counted-as-through](bug-turn-in-a-gap-counted-as-through.md),
[turned-sensor-hides-road-users](bug-turned-sensor-hides-road-users.md),
[turning-lane-names-through-traffic](bug-turning-lane-names-through-traffic.md),
[two-processes-of-one-node](bug-two-processes-of-one-node.md),
[unknown-heading-loses-call](bug-unknown-heading-loses-call.md),
[unseen-leg-reads-observed](bug-unseen-leg-reads-observed.md),
[vehicle-deleted-beside-van](bug-vehicle-deleted-beside-van.md),
[vehicles-face-backwards](bug-vehicles-face-backwards.md),
[wait-through-an-outage-not-counted](bug-wait-through-an-outage-not-counted.md),
[weak-detection-late-after-start](bug-weak-detection-late-after-start.md),
[weak-radar-ghosts-published](bug-weak-radar-ghosts-published.md),
[wgs-84-names-refused](bug-wgs-84-names-refused.md),
[wide-lane-calls-constantly](bug-wide-lane-calls-constantly.md),
[wide-turns-count-zero](bug-wide-turns-count-zero.md),
[without-after-replacement-fails](bug-without-after-replacement-fails.md),
[worker-memory-grows](bug-worker-memory-grows.md),
[worker-move-mixes-budgets](bug-worker-move-mixes-budgets.md),
[worker-move-removes-fault-tolerance](bug-worker-move-removes-fault-tolerance.md),
[zone-with-blind-stop-line](bug-zone-with-blind-stop-line.md)
