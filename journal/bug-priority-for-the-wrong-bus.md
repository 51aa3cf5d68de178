# A punctual bus asked for priority, and a late one did not

**Found by** a tester model, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A punctual bus that had just turned in held a request, because a late one was 600 m behind. | Any vehicle on the street ruled out all the others. | One that may head for the street also counts, if it needs less speed to have arrived than those on the street. |
| The controller closed a request, its bus entered a stop, and the next bus got none. | The closed state passed to the next bus, since only a check-out ended it. | It ends when another object has the demand. An open request still passes on, because a bus can change its ID. |
| Beside a feed that never answered, a healthy one was read every 31 s, and applied 20 s late. | One loop waited for all feeds. | Each feed has its own. |

Counting every vehicle within reach was rejected: that is up to 1.8 km, so in a grid of routes some punctual bus would nearly always deny the request.

**Cost.** A punctual bus on a nearby cross street can now deny a late one its request, until the next positions. A bus that changes its ID after a closure asks once more. A feed is applied 1 s after it is read.

**Tests.** `may_have_just_turned`, `next_bus_gets_a_request` and `does_not_answer_delays_no_other`, in `tests/adapters/`.
