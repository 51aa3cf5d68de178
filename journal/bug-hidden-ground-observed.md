# A camera claimed dark, covered or masked ground

**Found by** a tester model: `commissioning/dark-or-covered-road-observed` and `commissioning/region-hole-observed`. All 400 and all 200 results were complete, and called the place of a missing pedestrian observed.

**Causes.** The contrast was that of the whole image, so lit buildings vouched for a black road. Privacy masks, which the camera draws, matched the snapshot whatever the lens showed.
The declared polygon was the outer contour alone, and its tolerance grew outwards. A smaller declaration also took seconds to reach the replicas, which claimed the old ground meanwhile.

**Fix.** `camera/visibility.py` withdraws the hidden ground from the declaration, and `camera/inner_polygon.py` keeps the polygon within 1 m of what is left, holes included. The comparison with the snapshot ignores black masks.
An agent flags its uploads as truncated until it has sent two fragments of a declaration that gives up ground; one ends the old declaration at all replicas. [hidden-ground.md](hidden-ground.md) has the design.

**Tests.** `tests/camera/test_visibility.py`, `test_privacy_masks_do_not_vouch_for_another_view` and `tests/pole/test_declaration.py`.

**Cost.** Each loss of ground makes results incomplete for 2 to 8 s at the shortest hello period. After any change, the pole observes nothing until its last fragment has arrived. Only the largest connected part of the visible ground is declared.
