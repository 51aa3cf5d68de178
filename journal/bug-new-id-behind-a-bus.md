# A vehicle got a new ID behind a bus

**Found by** a model, as the known issue `behind_a_bus`. [Joining tracks afterwards](last-wrong-answers.md#behind-a-bus) had gained little.

**Cause.** A slot without hits ended after 2.5 s. In the test's scene, its prediction was still within half a metre.

**Fix.** A slot with at least ten tokens is kept for 5 s if a truck or a bus lies on its sensor's line of sight (`existence/occlusions.py`). It is not published meanwhile.
That applies to detections. Most other changes of ID on a distant approach are not clean gaps, and remain.

**Test.** `tests/sector/test_hidden_vehicles.py`.
