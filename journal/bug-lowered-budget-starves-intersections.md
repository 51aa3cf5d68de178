# A lowered budget was spent on hellos

**Found by** a tester model. A sector of 100 poles that started at 20 Mbit/s and was lowered to 0.12 abstained in 64% of its frames.
One that started at 0.12 hardly did.

**Cause.** `hello_period` is chosen for the first budget and written into the key files. Every plan reserves the hellos of that period,
here 1,300 of 1,500 bytes. A pole that reboots knows only its key file, and all may reboot at once, so the reservation cannot shrink.

**Fix.** A frame grant can take the place of its pole's hello, and then includes the hello's bytes. The pole sends one or the other, and after
a reboot it has no grant, so P4 holds without saved state. Poles keep every second, fourth or eighth slot for hellos.
Nothing changes unless a new sector would get at least twice the period.

| Mbit/s | Abstains of 3,750: before | after | new sector | Accuracy: before | after | new sector |
|--:|--:|--:|--:|--:|--:|--:|
| 0.25 | 57 | 12 | 7 | 92.9 | 97.4 | 96.5 |
| 0.12 | 2,394 | 57 | 54 | 17.6 | 74.9 | 82.7 |
| 0.105 | 3,506 | 136 | 53 | 5.7 | 50.6 | 73.6 |

These are single runs of 15 s in the standard world with `compact`.

**Limits.** The slots fix which poles upload and cap those uploads, so near the lowest budget a new sector remains better.
Agents of 0.2.0 get no such grants.

**Tests.** `tests/sector/test_lowered_budget.py`.
