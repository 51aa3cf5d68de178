# Steps of several clocks

**Problem.** The group clock was the median of three wall clocks, and took any step of two of them. After a step of +1 h for 3 s, the group had decided frames an hour ahead and published nothing for the rest of the run (500 of 600 outcomes missing). A step beyond the retention period expired all history.

**The pole overruns in that run's records were not real.** An upload carries only the low bits of its frame, and the recorder resolves them by true time. Pole 7's 248 bytes in "frame 95" were sent under its grant of 372 bytes for frame 36,095.

| Option | Outcome |
|---|---|
| Follow the step, and move back after the correction | Rejected on paper. Live feeds, clients and the poles' nonces all rely on frames that only increase, and the skipped hour is filled with `outage` within 2 s. |
| Slew at a bounded rate | Rejected on paper. A wrong source that lasts a day moves the clock by 86 s at 0.1%, and the correction then stops results for as long. |
| Never follow a step | It leaves a site that booted 2 s before its first NTP step mislabelled until someone restarts it. |
| Follow up to 5 s after 20 s, refuse more (ntpd's step-out and panic thresholds) | Chosen. No frame is late during or after a refused step. |

My first draft anchored a group as soon as it served. Two nodes that start with different clocks use the earlier one, so a single slow clock would then have been kept for good. A group now anchors only at a time that two wall clocks confirm.

**Expiry.** A restart with clocks three days ahead cannot be told from an outage of three days. Limiting the watermark to the speed of the monotonic clock is safe, but it then crawls through every real outage, and the disk holds that much more. Counting served frames keeps exactly one retention period on disk, at the price that results outlive their period by the length of any outage.

**Not solved.** A group that starts with all clocks ahead decides future frames, and stays ahead after the correction.

**The pause after a backward step** stays, and `test_backward_step_of_all_clocks_pauses_no_result` shows it. The frames up to the earlier time are saved, and final, so a group with the right time has no frame to serve until that time returns.
Only a wrong clock avoids the pause: slewing by 1% would misdate the results for 500 s after a step of 5 s. We did not build that.
