# A lowered budget is spent on hellos (open)

**Found by** a tester model. A sector of 100 poles that started at 20 Mbit/s and was lowered to 0.12 abstained in 64% of its frames.
One that started at 0.12 did not.

**Cause.** `hello_period` is chosen for the first budget and written into the key files. Every plan reserves the hellos of that period,
here 1,300 of 1,500 bytes.

**Why it is open.** A pole that reboots knows only its key file, and all may reboot at once, so the reservation cannot shrink without
breaking P4. A longer period has to reach each pole and be saved there before the plans rely on it, which needs a new pole protocol.
Refusing the budget would leave the radio overloaded instead. A pole could also spend the bytes of an unused hello slot on an upload,
which needs no saved state but leaves gaps at its keep-alive slots. Neither design was implemented.

**Test.** `test_lowered_budget_serves_as_many_intersections_as_an_initial_one` in `tests/known_issues/test_abstains.py`, expected to fail.
