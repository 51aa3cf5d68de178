# Video was read in its coded shape

**Found by** tester models: `formats/camera-non-square-pixels` (0.54 m of error behind a good fit) and `outside/video-rotation-ignored`.

**Cause.** Nothing read the sample aspect ratio or the display matrix.

**Fix.** The reader returns each image as a player shows it, so snapshots and live images agree. A stream that is stretched without stating it cannot be found: without roll, the ground fits any ratio, at another height.

**Test.** `test_snapshot_is_upright_and_has_square_pixels`.

**Cost.** One conversion per image of such a source. Its old snapshot has another ratio, so the camera is blind until it is commissioned again.
