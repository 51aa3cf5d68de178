# With a node down, `adopt-corrections` exited 0 and adopted nothing

A tester model found it on real processes. The command ignored a sector with a pending change, because a correction might predate a new pose. With a
node down, every change stays pending. A correction now carries the pose to which it refers, and is adopted if the site still has that pose. The
command also treated a sector whose primary did not answer as having no corrections; it now fails.

Tests: `cli/test_adopt_corrections.py` and `test_correction_names_its_pose_while_a_node_is_down`. `/v1/status` gains `surveyed_pose`.
