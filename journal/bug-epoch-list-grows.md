# K19: the list of epochs grows for good

**Found by** a model that read the journal. Each site change added an epoch to every sector's memory and checkpoints.

**Cause.** Replicas compare their lists by checksum, so none could drop an epoch by itself.

**Fix.** Each seal states its member's durable expiry, and the new epoch carries the lowest. All replicas that know this epoch drop the same earlier ones.
The founding epoch stays, because it names the history. The list shrinks only at a change, which is also the only time at which it grows.

**Cost.** One field in each stored epoch (storage format 3).

**Tests.** `test_next_change_drops_the_epochs_whose_frames_have_expired` and `test_dropped_epochs_do_not_return_from_a_lagging_replica`.
