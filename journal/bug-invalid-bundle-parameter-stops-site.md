# One misspelled key in a bundle stopped every sector

A reviewer model wrote `latency_ms` for `latency_s` in `fusion.json`, and rolled the bundle out to one sector. Workers then ended at each start, the other
sector lost 254 of 290 frames, and `revert-bundle` could not get through. Nothing read the parameters before the first frame was fused with them, and any exception
in a replica ended its whole worker.

## Before the decision

`set-bundle` and the nodes read the filter, the networks, the calibration and `planner.json` with the functions that fusion and the planner use.
The command also refuses an unknown key of `fusion.json`, which was ignored, and an invalid `sensors.json`, which would have stopped the poles. Any change that newly
names a bundle, such as `revert-bundle` or an edit of `bundle_hashes`, checks that a running node holds it and that it is valid.

Running a whole pipeline would be a wider check. In a worker it would take frame time, and on an administrator's machine it would first compile for minutes.

## After it

- A sector whose stored bundle is invalid keeps its previous one. `status` names it, and `revert-bundle` works.
- An exception in a replica ends only that run of it. The worker drops its pending effects, as a crash would, and starts a new run from the disk after 1 s.
  `status` names the sector for a minute. The restart counts in `worker_restart_count`, so that alerts and checkers still see it.
- `status` also names a missing bundle, and a replica that cannot start.

## Tests and cost

`tests/server/test_invalid_changes.py`. A failed replica now waits 1 s, while a failed worker restarted at once if it had run for 1 s.
