# A small sector got the distant zone as its primary

A tester model created four sectors of 100 poles and one of 4, with round trips of 10 and 60 ms. The small sector's first two replicas were a distant pair.

Placement charges a fixed cost for that, in squares of the sector's load. But a small sector changes the balance in proportion to its load, so below some size the balance always won. The cost now has a floor that is
proportional to the load as well. It equals the old cost at 100 poles. `test_small_sector_starts_with_the_nearest_pair` in `tests/config/test_zones.py` shows it. Such sites are slightly less even.
