# The dashboard misstated alarms, faulty poles, primaries and the selection

A tester model found these in Chromium on `polefuse up`. The browser tests are in `tests/dashboard/test_statements.py`.

| How it showed | Cause | Fix |
|---|---|---|
| 200 rows for 232 alarms, under a heading that claimed the whole period. | The log kept the newest 200 events, to bound the cost of rebuilding every row for every frame. | The log is unbounded, and a row is rebuilt only when its event changes. |
| No saved alarms on a lone survivor, for a removed intersection, or around an old frame. | Only a live result started a scan. | The feed has a second range, a minute on each side of the displayed frame or of the last saved one. The list shows exactly the range that its heading names. |
| Up to 42 "faulty poles" after a failover. | A pole that uploads skips its hellos, and only the fusing replica records uploads. A new owner had neither record. | For 3 s after another replica's last frame, a pole with a known boot is not called silent (`tests/sector/test_silent_poles.py`). |
| Two nodes were "primary of 1/1". | Each node's own claim was shown, from statuses up to a second apart. | The replica with the newest decision names the primary. |
| A window polled for good after another intersection was selected. | It asked for a lock with `ifAvailable` before its own previous lock had been released, and never asked again. | A window holds its lock until it is hidden. One without a lock queues for all three, and polls meanwhile. |
| A site change moved a paused view to a removed intersection. | Every change selected the last requested ID again. | A change keeps the displayed intersection, unless it removes that one or adds the requested one. |

## The false pole faults

They looked like a fault of the page, but a virtual cluster showed them in `SectorStatus`: 18 of 36 poles for 0.5 s after a kill,
and 23 for 2.75 s when the node returned with an empty disk and was named owner. `polefuse status` and the metrics had them too.

The first fix let a new owner judge by hellos alone, with a timeout longer by the 6 s after which an uploading pole sends a
hello anyway. It removed 8 of 12 episodes. A standby does not hear most of those hellos, so their age says nothing.
The final rule removes all twelve. Its cost is that a pole that was already silent is not listed for 3 s after a failover, unless its boot is unknown.

A fourth window still polls, and is marked DELAYED whenever its newest result is over a second old, which is true.
