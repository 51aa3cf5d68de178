"""A node's copy of the site configuration, and its propagation.

A node keeps the configuration in use, and its vote on the next change, in its data directory and in
its host directory. It starts from the highest revision of those two and its site files. It ignores
a file that was edited by hand after a change, and fetches the configuration in use from the other
nodes. If the copy in its data directory is damaged, it serves nothing until another node has
answered, or until `site pull`. A node that has lost its host directory, or runs on a marked
snapshot of its machine, counts towards a majority only once it has copied the votes of at least
half of the voters, or has heard from all of them. It does that by itself, and `status` reports it
until then. Meanwhile, `keys revoke-token` and `keys revoke-pole` work without a new revision, and
are saved in `admin/revocations.json`. If a voter that it needs is gone for good, replace that one
with `--destroyed`. Nodes can be added and replaced without that if all running nodes await a
restore. If the site directory has a later `site.toml` than the nodes, only `site restore` sends it,
and the other commands refuse it, except those for tokens and `keys revoke-pole`. Those need `id:N`
for a name that has different IDs in the file and on the nodes. A command that writes `site.toml`
also copies the sectors' bundles, so that its directory can restore the site.
"""
