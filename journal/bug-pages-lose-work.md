# The pages lost drafts, downloaded another period, and failed around faults

Tester models found these in Chromium (rows M5 to M11, S2 to S9 and L2 to L6 of their list). The tests are in `tests/dashboard/`. Each fails on 92a1e520.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A conflict cost the editor's draft | Only Reload got a new tag. | The draft's changes are repeated on the newest map, which the user checks and saves. | `edits_of_both_saves` |
| Save omitted an unfinished outline, and Undo took the previous feature | The outline was no part of the draft. | Save finishes it, or says why not. Undo removes its last point. | `unfinished_outline` |
| A slow Reload discarded what was drawn meanwhile | It asked before the request. | It asks afterwards. | `slow_reload` |
| A thin zone lost two corners | A click within 6 px of an end counted as a double click. | That is 2 px, and a real double click is handled as one. | `thin_zone` |
| A changed address or a mistyped token went unexplained | Neither was read. | Both are. The messages about fields already named them. | `changed_address` |
| A double click added two points to a camera, or one outside its image | Every click counted, unclamped. | The markers follow the text, in which a line can be deleted. | `double_click_adds_one` |
| CSV had the last shown period, and Show and a reload lost the selection | The form and the panels could differ. | A download shows the form's period first. The ranking's CSV is the listed text. | `edited_period` |
| "Loading…" for ever | A query has no timeout, since it may be long. | The page probes the server beside it, and retries. | `hung_server` |
| A refused token got no form, and a foreign link another intersection | Both were ordinary errors or fallbacks. | Each has its own answer. | `outside_the_token` |
| Messages named the server's path, and Live view led to a dead node | The archive's location and stored URL were passed on. | The link names the node that last verified a token. | `no_path` |
| Long counts were cut, named approaches sat in compass corners, and `101` read `'101` | The grid had fixed columns, and the CSV's marker for spreadsheets was displayed. | Named approaches get rows, since the archive does not have their sides. | `long_numbers` |
| One alarm had two rows | Frames that connected two events extended only one. | They are merged. | `listed_once_if` |
| Playback stopped at each lost frame | One failed read ended the clip. | It reads around losses as the hazard list does, and skips them. | `after_lost_frames` |
| A fast browser clock read as DELAYED | The page trusted that clock. | Sign-in compares it with the node's `Date` header. | `fast_clock` |
| A limited token got no hint, and unreachable nodes were listed twice, by ID | The server's texts were shown as they came. | The page names the cause and the nodes. | `limited_token_is_explained`, `by_name` |

The merge compares features by a fingerprint, because the nodes round coordinates and convert properties. If a fingerprint fails to match, the feature is listed twice rather than lost. A tester found that two new zones can both be detector 1. The merge names that and changes neither, since the number is a controller's input.
The clock's correction is only made forwards, and may be up to 1 s too large, so DELAYED can then come up to 1 s later. A correction in both directions would let a node with a fast clock fake a delay.

A paused abstain still shows no pole faults. That is right: an abstain does not record them, and today's faults are not those of a saved frame.
