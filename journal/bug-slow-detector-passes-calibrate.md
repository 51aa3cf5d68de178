# `camera calibrate` accepted a detector that was too slow

**Found by** a tester model: `commissioning/slow-detector-passes-calibrate`. It accepted 329 ms, and 250 of 400 outcomes were abstains.

**Cause.** It checked only the 900 ms for which an image is evidence, by one run, and left out the wait for the detector. An image must also be sent within 600 ms, of which [the parser](bug-image-held-until-next.md) took 100.

**Fix.** It checks both limits with the median of three runs, and a tenth in reserve. One camera may need 273 ms instead of 350.

**Test.** `test_detector_must_finish_while_its_image_can_be_sent`. **Cost.** None at run time.
