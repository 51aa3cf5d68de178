# Objects beyond 150 m were missing from complete results

**Found by** a developer model, after [an earlier fix](bug-detections-beyond-105-m-vanish.md). Models that read the code added two leads:
poles 105 to 135 m away lose objects at small budgets, and the grants of a rollout lack the centre.

**Causes.**

- The quantizer is fitted to poles at their intersection. Its last cell of the range runs from about 100 to 150 m, so a 4-byte token was up
  to 3 m off there. It clips longer ranges, so grants excluded them, and only an intersection without any near pole was flagged.
- The agent dropped detections beyond 200 m, although a pole may stand 200 m from the centre.
- Grants for a pole with another bundle had neither the centre nor the extended range.

**Options.**

| Option | Outcome |
|---|---|
| The pole reports an omission | It [flagged nearly every result](bug-distant-pole-flags-whole-results.md), and was reverted. |
| Unquantized tokens | Rejected on paper: 42 bytes instead of 4, so a small grant holds none. |
| Refit the bundle | Rejected on paper: it changes the hash, and leaves every fitted bundle as it is. |
| A flag in the grant selects uniform cells up to 250 m | Chosen. It needs no further byte and no new bundle. |

A pole gets the flag if it is over 60 m from the centre. The agent keeps detections up to 250 m.

**Result.** Road users of 900 that are absent or over 1 m off, when only the distant pole sees them:

| Distance | 20 Mbit/s per 100 poles, before | After | 0.25 Mbit/s, before | After |
|--:|--:|--:|--:|--:|
| 90 m | 12 | 14 | 5 | 0 |
| 120 m | 192 | 22 | 270 | 4 |
| 135 m | 381 | 83 | 472 | 17 |
| 160 m | 870 | 227 | 897 | 193 |

If near poles see them too, none is missed and no result is flagged, up to 200 m.

**Cost.** Such a pole's ranges below about 70 m are coarser: by a factor of 3 at 30 m.

**Limits.** Without a calibration, a detection at 160 m has a standard deviation of 3.3 m along the line of sight. Fusion therefore lags behind
such cars, and can merge two that are 7 m apart. Agents of 0.2.0 lack the code, and a `dense` bundle has no range to quantize, so both keep the limit of 150 m.
Fusion discards a token if |x| + |y| exceeds 300 m, which starts at a range of 212 m.

**Tests.** `tests/pole/test_distant_poles.py`.
