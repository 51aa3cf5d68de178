# `keys add-token` prints no token if its adoption times out

**Found by** a model that read the code, and confirmed by the test below.

**Symptom.** The command exited 1 without a token, although the change was decided. Repeating it failed, because the name existed.

**Cause.** The token was printed after the wait for a quorum to adopt the change.

**Fix.** It is printed as soon as the change is decided. The exit status is still 1. This costs nothing.

**Test.** `test_decided_token_is_printed_although_its_adoption_times_out`.
