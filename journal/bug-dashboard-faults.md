# The dashboard showed stale or misleading states

A tester model found nine faults in Chromium, on a cluster of nine intersections. Each test below failed before its fix.
All but the first are in `tests/dashboard/test_browser.py`, and most of those edit or withhold real responses.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With two workers of a sector stopped, the dashboard and `polefuse status` called it normal for 15 s. | A worker repeated a sibling's last report, whatever its age. | A worker that leaves a request for its report unanswered for 1 s is not ready, has no sectors, and is named. | `tests/server/test_hung_workers.py` |
| A partitioned node made healthy poles "silent", and was a second primary. | The page read replicas that were not ready. | It reads only ready ones. | `without_a_quorum` |
| The header stayed green with blind poles, a full disk, clocks 30 ms apart or a round trip of 92 ms. | It counted only readiness, and the page lacked the last two checks. | A count of faulty poles, both checks, and a colour for any node problem. | `node_problem`, `another_protocol` |
| The list of the worst intersections froze after a key press. | It was frozen while a row had the keyboard focus. | It is frozen for 3 s after Tab. | `reordered` |
| With one node paused, reads took 3.1 s and a fourth window lost its connection. | Each read waited for the first replica's timeout. | A read also asks the next replica after 300 ms, and a slow replica comes last for 10 s. | `silent_replica` |
| A lone survivor's saved frames were "unreachable". | The clip around the frame included undecided frames. | It falls back to the frames up to that one, and then to that one alone. | `neighbours` |
| A link to a removed intersection showed another one, and the notice vanished. | The page knew only the current site, and selected the shown ID again after each change. | It asks for the removed intersection's route, and keeps the requested ID. | `links_survive` |
| Granted and Arrived were not comparable. | Only the first had hellos, and only the second was a mean. | Both are means without hellos, since the last change of a budget. | `current_budget` |
| An empty sector raised a TypeError, a removed pole was a neighbour's, and the address stood still during playback. | Three missing cases. | Added. A removed pole is labelled as such, since the site no longer names its intersection. | `without_intersections`, `links_survive`, `follows_the_playback` |

An age limit on reports would not have worked for the first fault: an idle worker reports only every 5 s, so it would
have taken over 5 s, or have flagged a healthy worker that was busy for 100 ms.

**Cost.** The first status request that a worker answers after a sibling has hung takes 1 s instead of 0.1 s. The header still
lacks the forecasts of `polefuse status`.

## Keyboard, playback and narrow windows

The last four tests of `tests/dashboard/test_browser.py` cover these, except the timeline, the font and the contrast. They were written with the fixes.

| How it showed | Cause | Fix |
|---|---|---|
| Space did not play a clicked hazard. Earlier and Live lost the focus. | The row was a focused button, and the other two disabled themselves. | Space plays from a hazard's row, and those buttons use `aria-disabled`. |
| Pause and Play blanked the scene, and a failed read was never repeated. | Each read discarded the loaded frames first. | The shown frame stays until the next is read. A read that fails without a 4xx status is repeated every 2 s. |
| At 390 px, a tap changed a scene that was off screen, and the timeline's texts overlapped. | The panels are stacked. | The page scrolls to the scene, and the title is shortened to fit. |
| `frame=abc` opened live silently, a long token showed a JSON error, an abstain listed no poles, and the third node was cut off. | Missing cases. | Added. |

Two faults remained at first, and were fixed later by the endpoint `layouts` and by a banner for stale nodes. A saved frame shows today's poles, because no endpoint has their history. A hung node gets its banner only after two
timeouts of 3 s, although its row says "stale" after 0.9 s.
