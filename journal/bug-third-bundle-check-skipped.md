# Two commands took a missing report for a good one

This covers `third-bundle-check-skipped` and `retire-ignores-added-pole`. A tester model found both.

- `set-bundle` checked for poles on the oldest bundle only if the primary answered. Without an answer it exited 0, and 100 of 100 frames abstained. It now refuses.
- `retire-pole-keys` knew only of silent poles in the epoch in force. A pole that was added while a node was down was in none, and was locked out. A primary now also reports the poles with a key of which it knows no boot.

`tests/server/test_unconfirmed_changes.py` shows both. `--force` overrides either refusal.
