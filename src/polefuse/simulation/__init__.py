"""Simulated traffic, sensors, radio and faults.

Events
------

Each `[[events]]` table has a `kind`, a start `at_s` counted from the first recorded frame (default
0), and a `duration_s` (default: until the end). Events may overlap; clock offsets and disk delays
on one node add up.

Traffic, sensor noise and radio state depend only on the seed and the elapsed time, so two runs that
differ in one fault are comparable. The poles or subscribers that a `fraction` (default 0.25)
selects depend only on the seed and `at_s`.

Node faults
-----------

`node` is an index, `"primary:SECTOR"` (the default, for sector 0) or `"standby:SECTOR"`. A role is
resolved when the event starts, and the fault affects all sectors on that node. The standby is the
running replica of highest priority other than the primary.

`kind`:
- `kill_node`. Keys: `disk`. Effect: SIGKILL, and a restart after `duration_s`.
- `kill_zone`. Keys: `zone`, `disk`. Effect: `kill_node` for all nodes of the zone at once. It takes
  no `node`.
- `degrade_links`. Keys: `delay_ms`, `loss`. Effect: Delays what the node sends to its peers, and
  loses packets in both directions. Without `node`, it does so on every link.
- `pause_node`. Effect: SIGSTOP, then SIGCONT.
- `partition_node`. Keys: `from`, `one_way`. Effect: Drops traffic with `peers`, `poles` or `all`
  (default), which includes subscribers. `one_way = true` drops only what the node sends, and
  `one_way = "inbound"` only what it receives.
- `stall_disk`. Keys: `delay_ms` (500). Effect: Every sync and read takes that much longer.
- `fill_disk`. Effect: Every append fails halfway with `ENOSPC`.
- `skew_clock`. Keys: `node` (required), `offset_ms`. Effect: The wall clock steps by the offset.

`disk` | State at the restart
- `intact` (default): As the process left it.
- `power_loss`: Unsynced bytes and unfinished synchronous writes are gone or torn.
- `stale`: A copy from 2 s before the kill.
- `empty`: No files.
- `corrupted`: One random byte of every file is changed.

Site changes
------------

These are permanent, and run one after another as the `polefuse site` commands do. Nodes are indices
below `cluster.nodes`.

`kind`:
- `add_node`. Keys: `node`. Effect: The node starts without replicas; the event rebalances the
  sectors.
- `drain_node`. Keys: `node`. Effect: Its replicas move to the other nodes.
- `replace_node`. Keys: `node`, `by`, `destroyed`. Effect: Its replicas move to `by`, which starts
  without any. Set `destroyed = true` if `node` has been killed for good.
- `add_intersections`. Keys: `count`. Effect: The site starts without its last `count`
  intersections. Their results are expected from 5 s after the event.
- `set_bundle`. Keys: `bundle`, `sector` (default: all). Effect: The nodes switch to the bundle, and
  it reaches one pole after another within 5 s.
- `set_budget`. Keys: `budget_mbit_s`, `sector` (default: all). Effect: A lower budget must hold
  from 5 s after the event, which includes the time for the command to reach the owner. The radio's
  capacity is unchanged.
"""
