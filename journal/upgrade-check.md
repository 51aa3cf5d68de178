# Checking upgrades with the old releases' own processes

**Problem.** The fixtures of `tests/compatibility` show that stored data opens. They have no old process, so they cannot show that the changelog's steps work, that old
poles and subscribers survive them, or how long results stop.

**Check.** `python -m tools.check_upgrade OLD_CHECKOUT --output DIRECTORY` runs three nodes, a pole and a subscriber of the old release, with a fitted bundle and with `compact` and `detections`.
It changes the site, revokes a token, makes backups, and follows the changelog. It then rereads every outcome from every node, runs the old manual's client program,
continues an old backup, restores the old backups onto empty servers, and moves the pole to a site with shards. Last, it loads the old scenarios, bundles and controller file, and compares the
commands' options and the metrics' names. It does not run systemd, the old adapters, or TLS on the HTTP API. 0.1.0 has no `backup`, so copies of its stopped data directories stand in.

On the source of 0.4.0, eight runs on two cores of a busy VM passed: four from 0.3.0, two from 0.2.0 and two from 0.1.0. One of each restarted the nodes in turn. Results stopped for 7.0 to 9.1 s.
An earlier run, beside a compilation and with about 50% steal, took 17.4 s.

## Findings

| Finding | Change |
|---|---|
| An upgraded pole was silent for about a minute while it compiled. Poles of 0.1.0 must all restart with the nodes, so that was the whole site's outage. | `polefuse pole --prepare` |
| The steps installed the unit file between the stop and the start, and needed all nodes stopped at once. By hand, that takes far longer than 10 s. | The unit file comes first. Nodes may restart in turn, since nodes of two protocols are merely partitioned: results stop only from the second node's stop until its return. |
| The steps pinned the shipped bundle, which 0.1.0 cannot do, and which has not changed since 0.2.0. | Deleted |
| An upgraded site had no way to get shards. | See below. |

## Shards for an upgraded site

| Option | Verdict |
|---|---|
| Merge running sectors | Not built. History, phases, ports and reads are keyed by the shard, so every read would need routing by frame. |
| Remove the intersections and add them to a new shard | It needs no code, but changes their IDs, and an emptied sector runs forever. An idle sector takes 0.44 of a working one's time, more than the shard saves. |
| `init` from the old site's directory | Chosen. IDs, accepted corrections and budgets carry over, which the original CSV file lacks. The price is new credentials, and a second site until the old results are no longer needed. |

## Variants of the new file types

We gave about 130 variants to the readers of maps, camera files, controller files and GTFS feeds. None crashed, and byte order marks, CRLF, paths with spaces or accents, and the output of QGIS and geojson.io already worked.
Map keys in upper case, and names with padding or decomposed accents, were refused or ignored. Empty, UTF-16 and binary files got messages that did not name the cause.
Control points in feet still calibrate without an error; only the printed camera height shows it.
