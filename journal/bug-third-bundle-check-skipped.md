# Two commands took a missing report for a good one

This covers `third-bundle-check-skipped` and `retire-ignores-added-pole`. A tester model found both.

- `set-bundle` checked for poles on the oldest bundle only if the primary answered. Without an answer it exited 0, and 100 of 100 frames abstained. It now refuses.
- `retire-pole-keys` knew only of silent poles in the epoch in force. A pole that was added while a node was down was in none, and was locked out. A primary now also reports the poles with a key of which it knows no boot.

`tests/server/test_unconfirmed_changes.py` shows both. `--force` overrides either refusal.

## third-bundle-locks-out-unheard-pole

A tester model of that fix restarted all nodes while a pole with the first bundle was offline. The new primary had never heard which bundle it had, so it was
not lagging, and a third bundle locked it out. The check now counts unheard poles, as `retire-pole-keys` does. A primary that has run throughout the retained history has forgotten
no pole, so it counts none: a site whose poles have never started can change bundles freely. Otherwise, a sector with a dead pole needs `--force`.
The test is `test_third_bundle_is_refused_while_a_pole_has_not_named_its_bundle`.
