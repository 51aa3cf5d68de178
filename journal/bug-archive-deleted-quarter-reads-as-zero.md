# A deleted quarter hour reads as an observed zero

**Found by** a tester model, with `archive/deleted-quarter-reads-as-zero`. After the remedy for a damaged file, 6 cars read as 0 with `observed_share` 1.

**Cause.** The end of a period took its passages from the quarter hour, and its coverage from the day.

**Fix.** Such an end counts as unobserved if its quarter hour is gone.

**Test.** `test_deleted_quarter_hour_of_a_merged_day_is_unobserved` in `tests/archive/test_queries.py`.

**Cost.** Up to two look-ups per shard and query.
