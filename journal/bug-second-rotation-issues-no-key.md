# A second rotation issued no key, and exited 0

A tester model rotated a pole whose previous rotation had been installed but never retired. Its file stayed the same, and
after `retire-pole-keys` 50 of 50 frames still fused uploads under the leaked key.

The command skipped poles with two keys, so that repeating an interrupted rotation was harmless. Now a pole that is known
to use its newer key gets another, and its oldest ends. If it is silent or uses the older one, a third key would lock it
out, so the command changes nothing and names it.

Two more commands reported a rotation that they had not made, and now refuse: `rotate-poles` for a revoked pole, and a
second `rotate-authority`. The state of a pole also counts only from a primary that has the current access list.

`test_rotation_that_can_issue_no_key_is_refused` in `tests/server/test_key_accidents.py` shows it. An interrupted rotation
is now finished with `site pull` instead of a repetition.
