# A second box with a low score hid or relabelled a car

**Found by** a tester model, on real processes. Each image had a car with 0.9 and a truck with 0.4 at one position. Most cars were published as trucks.

**Cause.** Two tokens of one image start two slots. The doubtful one could survive as the stronger duplicate, and the likely token was then a repeat without a vote.

**Fix.** The pole drops a doubtful detection whose body overlaps that of a likely one in the same image: within 1.6 m for two motor vehicles, and 0.4 m for two people.

**Test.** `test_second_box_with_a_low_score_neither_hides_nor_relabels_a_car`. **Cost.** One distance matrix per image. PETS was not remeasured.
