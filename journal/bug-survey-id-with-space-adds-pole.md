# A survey cell `id: 0` adds a pole

**Found by** a model that read the code, and confirmed by the tests below.

**Symptom.** `site update-poles` added a pole with that name, and left pole 0 uncorrected.

**Cause.** Only the exact form `id:N` was an ID, and every other cell was a name.

**Fix.** Spaces around the colon are ignored, in both columns. A cell that starts with `id:` never adds a pole. This costs nothing.

**Tests.** `test_survey_accepts_other_spellings_of_an_id` and `test_survey_adds_no_pole_for_a_malformed_id`.
