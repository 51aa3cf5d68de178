# A pole got the ID of one that a restore had forgotten

**Found by** tester models, through its effects on [keys](bug-lost-pole-key-reused.md) and [revocations](bug-forgotten-pole-id-stays-revoked.md), which were fixed one by one. What remained: imported results named poles that
now stood elsewhere, and once another addition had taken its IDs, a forgotten one could never be repeated with its installed key files.

**Cause.** A new pole got the highest known ID plus one, and a restore lowers that.

**The conflict.** The command has the same input whether it repeats a forgotten addition or makes another. A repetition needs the old IDs, and another addition must not get them. So the operator has to say which it is,
as they already did for intersections, and the default must be the one that gives no wrong answer.

**Fix.** In a restored site, a new pole's ID follows from its names and position, and is above 1,000,000. With `former_intersection_id`, the poles are numbered consecutively as before, and `former_pole_id` states single ones.

| Option | Why not, or why |
|---|---|
| Derive the ID of every added pole, also before any restore | Repetitions would need no column. But every site would get 7-digit IDs for an accident that few have. |
| Count from a start that follows from the generation, as for intersections | After a second restore, nobody could repeat an addition without looking up each pole's ID. |
| A plain hash | An ID selects the hello slot. With a period of 50, 100 hashed IDs put about 6 poles into the fullest slot instead of 2, which a small budget refuses. |
| Let the nodes recognize forgotten poles by their hellos | The port of a forgotten sector is closed, and a pole may be off. |
| **A hashed block of 12,600 IDs, and the count of poles as the offset** | Chosen. 12,600 is a multiple of every period, so the slots stay even. Two different poles with the same count, in two restored generations, collide once in 1,250. |

**Cost.** A repetition without a column, as the manual of 0.4.0 describes it, now gets new IDs, and `status` calls its poles silent. The changelog and the last message of `site restore` say so. Removing and adding it again with the column repairs that.

**Tests.** `tests/config/test_pole_ids.py`, which replaces the expected failure `forgotten_ids` for poles.

## Still open: the sector's port

A sector's ID is the offset of its UDP port. A range per generation would open ports thousands above the documented ones, among the ephemeral ports and those of other services, and no smaller gap is safe, since nothing says how many sectors were forgotten.
A reused sector ID gives no wrong answer: results, tokens and imports go by intersection, and [the archive](bug-refill-deletes-another-sector.md) keeps both. But forgotten sectors that are repeated in another order get other ports,
and their poles are silent until they have the new files (`keeps_its_port`, expected to fail).

A column for the former sector ID was considered, and not built. It cannot help once a new sector has taken that port, which is the tested case. A key file also names the shard and its three servers, which follow from the order of the additions too.
