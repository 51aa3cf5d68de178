# A clock within the scene kept a frozen picture live

**Found by** a model's review of row K30. The freeze detector ignored only the top and the bottom eighth of the image. A clock anywhere else counted as motion for ever, which the manual had as a caveat.

**Fix.** A cell that changes five times in a row, each after one to three whole seconds, shows a clock. Its surroundings are held still for the halt, motion and noise tests. Traffic changes a cell in consecutive images, which resets its count.

Three times took pedestrians for clocks: of 4,770 live images of `benchmarks.frozen_pictures`, 62 instead of 24 counted as frozen at 400 kbit/s, and 106 instead of 33 with H.265. Five leave both unchanged.

**Test.** `test_clock_within_the_scene_is_no_sign_of_life`.

**Cost.** Motion within about 4% of the image around the clock is no sign of life. Other changing text, such as a bit rate or milliseconds, still counts as motion.
A still street behind an encoder that hides the noise is still blind after 9 s; [frozen-pictures.md](frozen-pictures.md) shows why the image cannot decide that.
