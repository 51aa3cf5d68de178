"""Fits the fusion networks of the shipped bundles: `python -m tools.fit_fusion`.

To fit the shipped values again, from a checkout:

    python -m tools.fit_fusion --jobs 8

A fit takes an estimated 40 minutes on 8 cores, and 11 GB of disk. `--scale 0.5` halves the episodes
and steps. The tool simulates sectors with seeds from 1,100,000 and the planner in the loop, over
both worlds and bundles, the planning policies, budgets, weather, pole cuts, radio outages and
changes of owner. Most episodes draw some sensor properties at random, and some have no radar or no
headings. A third have distorted traffic: curved roads, crowds, real collisions, and reversing,
skidding, speeding and running. No network input is a position, a compass direction or a token
index. Any change to the planner or the filter changes the episodes, so a fit does not reproduce the
shipped bits.

`--refine BUNDLE` starts from that bundle's parameters and adapts only the slot network, in about 5
minutes on 4 cores. Measure the result before you ship it. The shipped weights were fitted step by
step, and not by one run of the tool.
"""
