# A waiting cyclist was published with its minority label

**Found by** a tester model. If one of four poles said `pedestrian`, 94% of the results did too.
It also covers `radar-label-erases-waiting-pedestrian`: a radar that called every target a car outvoted the camera in up to 38% of the results.

**Cause.** Votes fixed a class only at five to one. Below that, the prior and the network chose.

**Fix.** With detections, a class with at most 80% of the leading one's recent votes cannot win. The 94% became 0.
A camera's vote grows with its score, and a radar's counts less. A first version gave a sensor's first label the weight of eight later ones,
which left 11 to 27% of the results wrong at 30% random labels; it now weighs two.

**Cost.** A pedestrian who [merges with a cyclist](bug-pedestrian-within-a-metre-of-cyclist.md) that more poles see is published as that cyclist.

**Test.** `test_waiting_road_user_has_the_class_of_most_poles`, `test_waiting_cyclist_has_the_class_of_most_images` and `test_radar_that_reports_only_cars_changes_no_class`.
