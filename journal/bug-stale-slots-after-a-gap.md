# Object IDs return with other road users after a long gap

**Open.** The test is `test_object_ids_name_the_same_road_users_after_seconds_of_skipped_frames`.

**Found by** a model, in the records of real overloads. In six runs with 200 intersections, 1 to 24 IDs moved further than a road user could, and others returned after seconds with a neighbour.

**Cause.** No ID is assigned twice. A slot outlasts up to 6 s of frames that were shed or lost in an outage. Its prediction is then metres off, so it is published where nobody is, or takes another road user's tokens.

**Attempts.** Six intersections of the field world with all tokens, on four seeds. Errors are false plus missed objects per 100, in the first result and in the fifth to tenth. Without a gap they are 2.4 and 3.0, and 2 of 479 IDs move.

| Slots that are removed at the gap | 2 s: IDs kept, moved; errors | 3.5 s | 5.5 s |
|---|---|---|---|
| None, as now | 447, 5; 10, 4 | 375, 14; 27, 9 | 279, 31; 53, 18 |
| Those predicted to move over 2 m | 268, 6; 14, 4 | 227, 10; 25, 9 | 172, 22; 38, 13 |
| All | 0, 0; 26, 5 | 0, 0; 26, 8 | 0, 0; 25, 9 |

Most moved IDs belong to standing slots, whose queue has advanced. Removing all slots after a gap of 3 s is therefore the only variant that helps, and costs no accuracy in this world.
We did not keep it. It ends 90 to 96% right IDs, on which waits and counts rely, and with detections a weak standing object takes seconds to return. Neither cost was measured.

[Plans that keep spare frames](overload-results.md) make such gaps rarer in an overload.
