# Two agents with one key went unreported

**Found by** a tester model, as a lead: with one key file in two agents, 29% of the frames abstained while `status` found no problem.

**Cause.** Each hello with another boot ID looked like a reboot, so the grants alternated between the agents. If the file was
installed on two poles, one of them had its objects placed with the other's pose.

**Fix.** A boot that has been replaced never returns in a reboot or a change of key. If it does, the pole's uploads are ignored for
15 s, its intersection is incomplete or abstains, and `status` says why. Keeping either agent would avoid the abstains, but nothing
shows which of them is on the surveyed pole.

**Test.** `test_pole_whose_key_two_agents_use_is_ignored_and_named` in `tests/pole/test_agent.py`. **Cost:** the pole contributes
nothing until 15 s after the mistake is corrected.
