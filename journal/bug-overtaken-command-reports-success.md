# A command that more than 16 revisions had overtaken exited 0

A tester model left `site apply` at its prompt during 18 other changes. It reported success, and the pole that it removed kept its key. A lineage holds 16 checksums, and `descends_from` assumes
descent beyond it, which is right for catching up but proves nothing about a proposal.

Beyond the lineage, a proposal that was never offered for acceptance now counts as refused, and one that was as unknown. `test_overtaken_command_is_not_applied` in `tests/server/test_configuration_rounds.py` shows it. The fix costs nothing.
