"""Assigns the roles of each replica group by measured load: see journal/load-balancing.md.

`site.toml` says which three workers hold a sector. Which of them is the primary and which the
standby follows the measured load.

What a worker measures
----------------------

Term | Meaning
- Load: The share of time in which the worker runs or waits for its core. Reads and other throttled
  work do not count.
- Slowness: The CPU time of a short fixed computation, multiplied by how much other programs and
  steal time stretch the worker's work. It rises within seconds, and falls over about a minute.
- Work: A replica's part of the load of the last 10 s, divided by the slowness.

The three members of a group exchange the work of their roles. Each can therefore tell what any role
would cost it, and what the loss of a node or zone would add to its load. `polefuse status` sums the
same figures.

When roles move
---------------

The primary compares the orders of its group by the sixth powers of the three workers' loads,
without a loss and after each worker's two worst losses. It proposes the best order if one of those
loads exceeds 0.3, and if the order would still be better with an error of 10% in each load that it
adds. Every move of that group in the last minutes widens this margin.

Each worker admits only the best proposal among its groups, and a primary moves once all members
admit its own. Two moves that share a worker thus never coincide, and a worker takes part in one
about every 4 s at most. The primary then names another owner in its next frame, which delays no
result. Each member logs `priorities_changed`.

An order lives only in the members' memory, and a member that restarts learns it from the others. It
needs no coordinator, site revision or epoch, and safety does not depend on it. A member that is
down keeps its position. A change of the sector's `replicas`, or a restart of all three, returns to
the order in `site.toml`.
"""
