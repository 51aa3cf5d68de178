"""An audit of the promises that shares no code with polefuse.evaluation.

It checks every promise except P6 and the one on accidents, and `tests/audit/` plants a fault for
each check.

The recorder follows every replica with its own SSE client. It also subscribes with
`polefuse.client`, which follows two replicas, with packed streams for every second sector. Both
must meet the deadline. It replays and rereads results during the run, and rereads all of them from
every running replica afterwards. For P4, P5 and P7 it relies on the radio's records, which the
product's wire code decodes, and on the scenario's list of blind poles. For intersections outside
`--sample`, it checks the records of the simulator's subscribers.

    python -m audit run audit/scenarios/disks.toml --set seed=17 --output audit-disks
    python -m audit.random_schedule 17 > random.toml     # many overlapping faults on one node
    python -m audit run random.toml --output audit-random

`run` also audits both adapters if Mosquitto is installed. Exit status 1 means a violation.
`verdict.json` lists them all, and `traces.jsonl` has the nodes' explanations of slow frames. A late
result is a violation even on an overloaded machine, and so is any abstain that neither the radio
nor a blind pole explains. Such a machine can also end the scenario before the final reread is
complete, which is reported as `P3 absent from final reread`.

On several machines, start the recorder beside each `polefuse simulate load`, with the same shard
and `T`, and inject the faults yourself:

    python -m audit record a.jsonl --site city --shard I/2 --start-time $((T + 3)) \\
        --duration-s 170 --sample 2 --reread-interval-s 0.1 --adapters
    python -m audit check a.jsonl --run shard

Option | Meaning
- `--sample N`: Watch N intersections per sector instead of all.
- `--adapters`: Run both adapters for one intersection, against Mosquitto and a mock SNMP agent.
- `--commands FILE`: Run lines such as `60 polefuse site drain-node 0` in turn, each no earlier than
  that second, and check their effect. Name nodes and sectors by ID.
- `--clock-offset-ms`: The nodes' clock minus this machine's. By default, their median is measured
  at the start.
- `--outage FROM:TO`: For `check`: the seconds from the first audited frame in which several nodes
  were faulty. Deadlines, abstains and the availability of rereads are not checked then.
- `--slow-sensors`: For `check`: the sensors run below 10 Hz, so a view may be up to 900 ms old.

Separate machines
-----------------

`audit/machine-faults.csv` lists 46 faults for three servers, one at a time, over eight minutes.
Apply them with your own tools during a run on several machines. `at_s` counts from the first
recorded frame, and `node` is the server's index.

`kind` | What happens to the server for `duration_s`
- `power_loss`: Its processes end without closing their connections, and its unsynced writes are
  lost. Then it starts again.
- `empty_disk`: It loses power, and starts again without its data directory.
- `restart`: It stops on SIGTERM, and starts again at once.
- `pause`: Its processes are frozen.
- `partition`: It loses the packets that `value` names: `all`, `inbound`, `outbound`, or those to
  and from its `peers`.
- `flapping_partition`: It is partitioned during the first and the last third of the time.
- `packet_loss`: It loses `value` percent of the packets that it sends.
- `delay`: The packets that it sends take `value` ms longer.
- `slow_disk`: Its disk does `value` operations a second.
- `full_disk`: Another program fills its disk.
- `cpu_contention`: It also runs `value` busy loops.

One machine with 12 idle cores can play the same list, with each node in a network namespace on two
pinned cores. This needs root, iproute2 and nftables.

    python -m audit.machine_faults audit/machines.toml --output runs/faults

The report is in `load/`, and the explanations of slow frames are in `traces-*.jsonl`. The nodes
share one disk, so disk faults are the simulator's.
"""
