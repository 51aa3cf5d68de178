# Frequent map saves kept `site replace-node` waiting

**Found by** a tester model. With a save every 1.3 s, the command ended only after the saves had stopped, at 43 s instead of 9.

**Causes.** Every save is a site revision, which each shard decides as an epoch about 2.3 s later. Two conditions waited for the newest revision, and so never held.

- The command compared the replicas with the site that it had just fetched. It now keeps its site while newer ones differ only in their maps.
- A removed replica retired only if no revision was pending, and if the members had stored the frames up to the newest epoch, which lay in the future.
  It now needs only the frames up to the first epoch of those members, since it has no vote after that.

The first fix alone left the script failing. With both, the command took 24 s.

**A wrong step.** The replica at first also ignored a pending revision with the same members, which gave 14 s. We had reasoned that a member of an unknown epoch holds no vote, and overlooked that it is needed.
In register schedule 554001309, a move was decided and then reversed. Its three new members knew only the first epoch, retired, and the sector stopped for good. That condition is back,
so saves that come faster than an epoch is decided still delay the retirement.

We did not stop saves from starting epochs. All members must propose the same target, so that would need a revision per sector in the site file.

**Tests.** `test_saves_of_maps_do_not_prolong_a_move`, `test_replaced_member_retires_while_further_revisions_arrive` and `test_member_of_an_epoch_that_it_has_not_learned_does_not_retire`.
