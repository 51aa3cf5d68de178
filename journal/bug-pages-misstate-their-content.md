# The studies page hid a stopped archiver, and the editor misstated its draft

Tester models found these in Chromium. The tests are in `tests/dashboard/test_studies.py` and `test_map_editor.py`. None of the fixes has a cost.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `archive/page-hides-stopped-archiver`: "100% observed" hours after the archiver had stopped | An empty To means the archive's end, which the page never showed. | A banner states that end if it is over 5 minutes ago. | `archive_that_has_stopped` |
| A skipped or repeated local time gave another period | The browser's `Date` guessed. | The server parses the text, and refuses it as the command does. | `daylight_saving_skips` |
| Sides had turns of 0 beside the counts of named approaches | Every leg with a crosswalk got turns. | They are omitted where the vehicles may be under another name. | `no_zeros_for_the_sides` |
| The ranking stopped after 50 rows silently | It had no summary. | It says "50 of 60". | `says_that_it_is_cut` |
| "Saved as revision" stayed after a later edit | Only a save or a reload changed the message. | An edit replaces it. | `only_a_saved_draft` |
| Undo kept a changed property | The state was recorded after the change. | Its listener captures, so it runs first. | The same |
| A zone for "Car, Truck" never lit | The server folds the case of classes, and the preview did not. | Both do. | The same |
| `#intersection=77` opened intersection 0 silently | It was the fallback for an absent ID. | A message says so. | `unknown_intersection_in_the_address` |
