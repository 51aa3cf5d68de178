"""The group clock, and the timeouts of the frame path.

Replicas schedule by the median of their three clocks, which they exchange in heartbeats and hold on
the monotonic clock. One wrong clock changes nothing, and `polefuse status` shows its offset.

A group starts only at a time on which two wall clocks agree within 1 s, or on which one agrees with
most of the sector's poles. Only poles that have kept the group's time since before the restart
count. Without them, two nodes whose clocks differ wait for the third. Of two clocks within 1 s, the
poles may choose the later. The group's clock is confirmed if it is anchored, or if those poles
agree with it.

A bad time source can step all three clocks at once. A group that followed such a step would decide
frames of the future, and could serve nothing after the correction until that time had come. So once
a group serves frames at a time on which two wall clocks agree, it is anchored to that time:

The wall clocks | The group
- Step by up to 5 s: Follows after 20 s, and returns at once if the step is undone. Results stop for
  as long as its clock moves back.
- Step further, also to undo several small steps: Keeps its time and keeps serving. If the new time
  is right, stop all nodes and start them again.
- Are behind the history when all nodes start: Serves nothing until they are corrected or have
  passed the newest saved frame.
- Are ahead when all nodes start: Cannot tell this from an outage, and serves at the wrong time. It
  stays ahead after a correction.

A suspended machine's monotonic clock stands still, so its wall clock seems to step ahead. The first
heartbeat of a peer that has kept running shows the difference, and the member skips that time. A
suspension of all running members is taken for a step.

While most wall clocks disagree with the group's time, its nodes are not ready, and `polefuse
status` says why. Retention counts only frames that were served, so neither an outage nor a wrong
clock brings the expiry of a result forward.

A group that has started ahead has saved frames of the future, and a saved frame is final.
docs/operate/backups.md gives the remedy.
"""
