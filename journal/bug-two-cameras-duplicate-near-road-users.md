# Two cameras of a pole listed a road user near it twice

**Found by** a tester model, on real processes, with an offset of 0.5 m or 0.25 m of noise.

**Cause.** The pole matched its cameras' tokens within their stated errors, which allow only 0.45 m at a range of 3 m.

**Fix.** The gate is at least 1 m, and 2 m for a motor vehicle.

**Cost.** Two pedestrians within 1 m, each in only one camera, now merge near the pole too (`adjacent_pedestrians`).

**Still open** (`two_noisy_cameras`). The gate ignores the measured scatter. On 60 random sites with two cameras per pole and up to 0.5 m of noise, false objects fall only from 11,081 to 8,356.

**A failed attempt** widened the gate to 2.5 m. In three sites with 0.5 m of noise, false objects fell from 794 to 7 in 7,724 road users. But of two pedestrians 1.5 m apart,
each in one precise camera, 183 of 284 positions were then missed instead of none, so it was not kept. A gate that grows with each camera's measured scatter has not been tried.

**Test.** `test_road_user_near_a_pole_with_two_cameras_is_published_once`.
