# A second command broke a move, and a stalled move never timed out

This covers `second-command-breaks-move` and `move-never-times-out`, which a tester model found on real processes.

`remove-poles` during `replace-node` waited for that move and then closed it. The first command never reloaded the site, so it took the stopped
replica for one that had not started, or lost its next vote, and left the old node in the site. Now a command waits only for its own moves, follows
later revisions while it waits, and rebases its remaining moves and removals onto them. It fails only if the other command moved the same sector
elsewhere. A first step is still never rebased, because its edit was computed from the old revision.

A move onto a full disk printed a rising lag for ever, since any change of the progress text reset the timeout. Progress is now a lag that
falls by ten frames, or a set of pending work that has not occurred before, so a flapping replica makes none. A new minimum of the lag would
have failed a copy that starts over after a lost disk. A disk error, or a retiring node that is down while it still has a vote, ends a move after 10 s with its cause.

Tests: `server/test_progress.py`, in virtual time, and `test_replacement_survives_a_second_administrators_command`. No format changed.
Cost: an unrelated command no longer finishes an interrupted move's last step; its repetition does.
