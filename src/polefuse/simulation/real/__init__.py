"""The real-time runtime: separate processes, sockets and disks.

Before the warm-up, the poles attach for three hello periods while the roads are empty. That takes
1.5 s at 20 Mbit/s and up to 18 s at the tightest budgets. Afterwards the subscribers reread every
recorded frame from every node that is still running.

Faults need no privileges. The launcher sends signals, edits a killed node's files, and publishes
the other faults in a memory-mapped file that the radio and a wrapper around the node's clock, disk
and peer links read. A scenario without node faults runs plain `polefuse serve`, which has no fault
hooks that can be reached from outside. A watchdog ends every process when the launcher exits, even
by SIGKILL.

Load generator
--------------

On the real clock, the default generator, `full`, has five processes per sector.

Process:
- `world-N`. Work: Traffic, sensors, encoder and ground truth, up to 2 s ahead, into shared memory.
  Niceness: 5.
- `poles-N`. Work: The sector's pole agents. Niceness: 0.
- `radio-N`. Work: The radio model, and one UDP socket per pole towards the nodes. Niceness: 0.
- `subscribers-N`. Work: One stream per intersection and replica, and rereads. Niceness: 0.
- `recorder-N`. Work: Decodes what the radio and the subscribers saw, and writes records; it may be
  two minutes behind. Niceness: 10.

- An upload enters the radio model at the time for which its agent scheduled it, as if each pole had
  its own processor. A downlink datagram enters at its arrival in the kernel.
- Poles and radio handle datagrams in batches of a quarter of the radio's delay, 1 to 5 ms. The
  radio sends to the nodes every 2 ms. The reported lags include this batching.
- A result is timed when its last byte has been read, before any parsing. Lag of the subscribers can
  only make it look later.
"""
