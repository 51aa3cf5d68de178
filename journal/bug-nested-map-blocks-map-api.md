# A deeply nested property was saved, and then blocked the sector's map

**Found by** a tester, a model, on real processes (`guards/nested-map-blocks-map-api`).

**Symptom.** After a PUT with 987 levels, every read of the map answered 500.

**Cause.** Only Python's recursion limit bounded the depth, and readers have deeper stacks than the validator.

**Fix.** A property must have fewer than 32 levels. `map set --replace-all` still replaces a map that was saved earlier.

**Cost.** None.

**Test.** `test_property_has_a_fixed_maximum_depth`.
