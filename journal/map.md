# One map, stored by sector and by hash

## Problem

Zones were typed in metres into one file per controller. Counts had no lanes, and nothing knew a stop line. A trial as an agency
named typing geometry for 200 controllers as a reason not to buy. The map must be shared, versioned and restorable, at up to
13,500 intersections.

## Where it is stored

An intersection with four approaches, eight lanes, four crosswalks and eight zones takes about 8 KB, so 13,500 take over 100 MB. The
whole configuration takes 8 MB, and each change sends it to every voter three times.

| Option | Why not, or why |
|---|---|
| Inside the site | Every change, a revocation too, would move and decode 14 times as much. |
| Inside each `Sector` | A sector's settings are decided as an epoch by its replicas, so drawing a zone would touch the frame path. |
| One file for the site, by hash, as bundles | Moving one corner would upload 100 MB to every node, and keep it. |
| One hash per intersection in the site | 0.5 MB more in every change, and 13,500 fsyncs per node for a first upload. |
| **One file per sector, and its hash in `Site.map_hashes`** | 22 KB in the configuration and 200 KB per edit. No sector's settings change, so there is no epoch. |

These sizes are calculated; only the chosen design was built. Every node fetches every file in the background, so any backup holds the whole map.
A file reaches two nodes before its hash is proposed.

## Saving through the API

Only commands were proposers of the configuration's Paxos round. A browser cannot be one. A worker could, but validating geometry and
decoding the site take far longer than a frame. So the worker starts a process at the lowest priority, which runs the command's own
code with the request's token. A node therefore gains no authority: without an admin token, the voters refuse it.

## The format

- Positions are WGS 84, so that editors show them over aerial images, and a new survey of the centre does not move them.
- Features are related by position and not by references, which editors do not maintain when a feature is copied.
- A round trip through GDAL's GeoJSON driver, with which QGIS saves, dropped the version member, added `crs`, wrote `null` for each
  column that a feature lacks, and could turn integers into floats and polygons into multi-polygons. All of that is accepted, and its output is a test file.
  QGIS and geojson.io themselves were not run.
- Unknown properties were first meant to be errors, as in every other file. Agencies' layers have columns of their own, so they are kept and listed.
- `map set` replaces only the intersections that it is given. With the opposite default, setting one intersection's file would have
  deleted the other 199.

## Proposals

Vehicles that move towards the centre are grouped by direction, and a stop line is the foremost position at which many have waited. The foremost of all would be where
left-turners wait inside the intersection, and the most frequent is sometimes the second place of the queue. On four simulated intersections, two minutes of traffic gave 12 of 16 stop
lines, one of them 7 m too far ahead. Eleven minutes gave all 16, 0.1 to 0.5 m behind the true line. No real tracks and no curved road were tried.

## The editor

It is a page of its own, in SVG, where the browser finds the clicked shape. It has no aerial image, since the page may load nothing from other hosts; the trails of the traffic show the lanes.
A zone must light up before it is saved, so the page repeats the adapter's test of class, speed, direction and overlap in JavaScript. Asking a node for that ten times a second would put geometry on the frame path.

## Measurements at 8e5d2e8b or earlier, from the manual

### The map

The 32 features of `examples/map.geojson` take 8.5 KB. On three local nodes with 200 such intersections, `map set` took 2.3 s and `map get` 0.4 s. Saving one through the API took 0.6 to 0.7 s.
`map check` needs 6 ms of CPU time for each intersection, with 200 as with 2,000. `map propose` took 2.5 s for ten intersections with five minutes of traffic, and 2.7 s for one with two.
For 13,500, validation takes 67 s of CPU time and 360 MB, and the configuration grows by 22 KB, or 0.3%.
A worker needs 0.6 ms to verify and split one sector's file. No running site of that size was tried.
