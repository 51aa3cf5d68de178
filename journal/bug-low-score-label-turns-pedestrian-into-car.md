# A label with a low score turned a pedestrian into a car

**Found by** a tester model, on real processes.

**Symptom.** One camera reported a waiting pedestrian with 0.9, and another sensor a car there with 0.3. Only a car was published, and no pedestrian call was placed.

**Cause.** Every token cast a full vote for its class, whatever its score. With two classes voted for, the network and the prior chose the car.

**Fix.** A detection that votes against its object casts no vote for a class.

**Test.** `test_labels_with_low_scores_change_no_class`.
