# Cars that passed parked cars without headings caused alarms

**Found by** a tester model, on real processes.

**Cause.** The box of a vehicle without a heading that had never moved pointed east, which can be across the lane.

**Fix.** Hazards take such a box to be parallel to the approaching vehicle. Its published heading is exactly 0, from which a new owner knows that it is a placeholder.
Alarm frames in three sites fell from 135 to 0, after a failover from 348 to 0, and with 0.4 m of noise from 214 to 5.

**Cost.** No alarm starts for a car that has always stood crosswise with only its end in the lane. After a failover, that also holds for one without headings that faces east within 0.3°.

**Tests.** `test_cars_that_pass_parked_cars_without_headings_cause_no_alarm` and the two after it.
