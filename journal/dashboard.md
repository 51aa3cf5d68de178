# Dashboard

The page has to outlive the node that served it, stay smooth at 5,000 intersections, and take
nothing from the workers' frame time.

## Source of the city view

| Option | Cost at 5,000 intersections | Verdict |
|---|---|---|
| Stream every intersection | 50,000 results a second, and browsers allow six connections per origin | Rejected on arithmetic |
| The serving node aggregates | New node-to-node requests on the workers, and the page still needs failover | Not built |
| The browser polls `/v1/status` on every node | 23% of the main thread, against 16% at 25 | Chosen |

The status lacked hazards, so it gained one field per intersection, `alarm_frame`. Rates are
differences between a node's oldest and newest sample in 10 s. A restart discards the samples.

The map is one canvas and the list is capped at 50 rows. The first measurement gave 58 frames a
second while zooming, so neither WebGL nor a spatial index was tried. The longest frame was 83 ms,
probably a status update; it was not profiled. The large site is one real sector repeated, because
CPU was too scarce to try 600 real replicas.

## Roads

The site file has no road geometry. A drawn crossroads would match the simulator and be wrong at
any skewed or three-way junction. The background is instead the accumulated paths of moving
objects. The minute of history that the hazard list reads anyway is enough to show the lanes and
crossings. A cluster that has just started shows few.

## What the screenshots showed

- Uplink bars scaled to the budget were unreadable: 9 kB granted of 250 kB. They are now scaled to
  the largest grant, with the budget as a number.
- With two of three nodes killed, the header still read "100% published within 250 ms" in green,
  from the survivor's last samples. The tests had passed. A sector without a ready replica now
  contributes no rates, and the failover test checks it.
- An alarm label at the northern edge covered its own object. It now moves below the pair.
- At 1280 × 720, 5,000 intersections filled about 80 × 100 pixels, so the map has an Enlarge button.

## Other decisions

- `EventSource` cannot send an `Authorization` header, and a token in a query string reaches logs.
  The page parses the event stream from `fetch`.
- A paused node closes no connection, so every request has a 3 s idle timeout.
- The policy requires Trusted Types and allows no policy, so the browser rejects any later attempt
  to insert a name as HTML.
- Limits shared with the service, such as the deadline and the alarm threshold, come from a module
  that the server generates.

## Six windows, and stale data

A browser opens six connections to a node, so six live streams left none for status requests, and every
window reported an outage. Three windows now hold a Web Lock and stream, and the others poll saved
frames. One shared stream would save more connections, but the windows can show different sectors.

The overview stayed green for 6 s after a pause, because a status counted until two 3 s timeouts had
passed. It now counts until a request has had no response headers for 0.9 s. A limit on the whole
response would make a large status on a slow link look like a failed node.

## Measurements at 8e5d2e8b or earlier, from the manual

### Dashboard

`python -m tests.dashboard.measure_timings` measured these times in headless Chromium without a GPU on 4 cores of a busy
32-core AMD EPYC VM, which also run the cluster.
The large site repeats one real sector's topology and status 540 times, so that column
measures the browser and not the nodes.

| | 25 intersections | 13,500 intersections |
|---|---|---|
| Open, to the first result and ranking | 0.9 s | 2.6 s |
| Select an intersection | 84 ms | 474 ms |
| Open saved frames | 50 ms | 112 ms |
| Map zoom, frames per second (longest frame) | 60 (33 ms) | 33 (317 ms) |
| Main thread use while live | 20% | 45% |
