"""The poles of generator = "batched", which share their views and upload a sector at a time.

`--set generator=batched` selects a cheaper generator for capacity tests, in `run`, `up` and
`simulate load`. Its poles answer the live grants with the agent's own token selection, encoding and
ciphers, in one compiled call per sector and frame. Production agents still send the hellos. The
radio, the subscribers, the records, the events and the promise checks are those of `full`, but each
process serves several sectors.

Difference | Consequence
- Up to 32 sectors of a machine share one world if their size and mean traffic are equal. A sector
  with a `bus_herd` or trajectories has its own: Every sector is scored, but the accuracy has the
  sampling error of one sector per world. Take accuracy figures from `full`.
- The shared world tracks each pole's view once: `degrade_poles` affects the same corners in all
  those sectors, and a pole keeps its token indices through a reboot.
- Uploads are timed by the true clock: A pole's `skew_clock` affects its hellos only.
- Every frame has a new image: `sensors.recording`, and a `sensors.frame_rate_hz` below 10, are
  refused.
"""
