# A model that could report nobody declared its view

**Found by** a tester model: `outside/undecoded-yolo-output-empty-road`. A YOLOX export with grid offsets passed `camera calibrate`, and put every box in the image's corner.

**Cause.** Only the shapes of the outputs were checked. Likewise, a model whose `classes` lacked pedestrians, or cars, declared ground for both.

**Fix.** A YOLO model has a candidate in every cell of its grid, so its centres must span the input, even for a blank image. DETR's must be shares of the size, and scores must lie within 0 and 1.
A camera declares only the kinds that its model has, and is refused if that leaves no ground. A model that needs other input levels still passes; `calibrate` then lists no road user.

**Tests.** `test_boxes_in_other_units_are_refused` and `test_model_declares_only_the_kinds_that_it_can_report`. The tests' generated models now spread their unused candidates, like real ones. No real YOLO weights were run.

**Cost.** None at run time.
