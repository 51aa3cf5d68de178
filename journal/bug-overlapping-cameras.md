# Two cameras of one pole made two objects of one road user

**Found by** the developer, who tried further sensor combinations after the fix for [mixed ages](bug-mixed-sensor-ages.md). With two
cameras that both saw the road and no other pole, 47% of the cars had no object with a score of 0.5, and 600 pedestrians came
with 365 false ones.

**Cause.** A slot takes one camera token and one radar token per pole and frame. The second camera's token started another slot.

**Fix.** The pole pairs the tokens of different sensors of one kind by position, after allowing for their ages, and sends the more
salient of each pair. The summary reports the other as present. Two tokens of one sensor are never paired. Associating each
sensor separately on the server would have used both measurements, but an upload does not say which sensor a token is from.

**Test.** `test_road_user_that_several_cameras_of_a_pole_see_is_one_object` in `tests/pole/test_sensors.py` requires the errors of
the slowest camera alone.

**Cost.** The second camera adds no precision. Two people who stand within about 1.5 m of each other at 20 m, and are each seen by
a different camera only, are sent as one.
