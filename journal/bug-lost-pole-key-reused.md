# A new pole gets the key of one that a restore gave up

**Found by** a tester model, on real processes.

**Symptom.** An intersection was added after the backups and the copy of the site directory. After the restore, the next new poles got its IDs and keys,
so the forgotten poles' uploads counted for another intersection. `keys add-pole` likewise issued a given-up key again, also a revoked one, as a second tester model showed.

**Cause.** A key depended only on the root key and on two counters, the ID and the generation, which a restore sets back.

**Fix.** A pole that is added to a running site gets a `key_salt` in the site file: a hash of its names and its position at that time, which no later change alters.
`keys add-pole` takes its generation from the clock, with a random part.

Rejected:

- A random salt, and unique generations in `rotate-poles`. Repeating the given-up change would then need new files on all its poles.
- A random generation for each new pole. That is a second revision per addition, and the cache directories recover only one.

**Cost.** One optional field. Sites without it keep their checksums and keys.

The IDs themselves were [reused until later](bug-forgotten-pole-ids-reused.md).

**Tests.** `tests/server/test_reused_ids.py`.
