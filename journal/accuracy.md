# Accuracy and bytes

![On-time accuracy against bytes for each policy](accuracy.png)

On-time accuracy is 100 × (0.7 mAP + 0.3 hazard AP), over results received within 250 ms. This page
uses the simulator's field world unless it says otherwise. Its sensors are synthetic,
so these figures compare policies and do not predict a deployment. The docstring of `polefuse.planner` defines
the policies. Bytes are wire bytes actually sent, in Mbit/s per sector of 100 poles.

```
python -m benchmarks.accuracy
```

This command rewrites the plot and every table down to "Promises". Each point pools five seeds that
nothing was tuned on, of 25 intersections and 30 s, on the virtual clock and the default radio. It
takes about two core-hours, and `--shard I/N` spreads it over processes or machines. Differences
under 0.5 are noise. The figures are from release 0.2.0, which scores up to 0.3 more in the fusion measurements.

## Headline

The ceiling sends every token as float16 over a perfect link. Below 1.4 Mbit/s with `compact` and 12.3
with `dense`, grants are sent for every frame, which takes more downlink than a larger budget does.

<!-- table headline -->

| World | Site | Accuracy | Worst seed | mAP | mAP at 0.5 m | Hazard AP | Uplink | Downlink |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Field | Ceiling | 96.19 | 95.18 | 99.26 | 77.55 | 89.02 | 95.21 | 0.25 |
| Field | `compact`, 20 Mbit/s | 95.17 | 93.48 | 99.29 | 77.59 | 85.56 | 1.25 | 0.28 |
| Field | `compact`, 1 Mbit/s | 95.71 | 94.23 | 99.13 | 74.27 | 87.75 | 0.86 | 2.19 |
| Field | `compact`, 0.25 Mbit/s | 92.31 | 90.99 | 97.44 | 63.70 | 80.33 | 0.22 | 0.74 |
| Field | `dense`, 20 Mbit/s | 94.87 | 94.00 | 98.96 | 72.70 | 85.31 | 6.82 | 0.33 |
| Field | `dense`, 5 Mbit/s | 94.38 | 92.98 | 98.44 | 64.36 | 84.91 | 3.99 | 1.96 |
| Standard | `compact`, 20 Mbit/s | 98.17 | 96.60 | 99.55 | 97.47 | 94.94 | 1.32 | 0.28 |
| Standard | `compact`, 1 Mbit/s | 98.26 | 97.59 | 99.48 | 97.16 | 95.40 | 0.86 | 2.12 |
| Standard | `compact`, 0.25 Mbit/s | 96.29 | 95.52 | 98.32 | 92.24 | 91.55 | 0.22 | 0.74 |
| Standard | `dense`, 20 Mbit/s | 97.44 | 96.66 | 99.31 | 95.55 | 93.09 | 6.84 | 0.33 |
| Standard | `dense`, 5 Mbit/s | 97.13 | 96.18 | 98.76 | 90.30 | 93.32 | 4.02 | 1.97 |

<!-- end -->

## Against the baselines

The tables give accuracy by budget. Each baseline has its own settings for each budget, and uses the
same tracker, radio, codec and fusion. Those settings were tuned with an earlier fit of fusion. Only
`marginal` uses the fitted token values.

<!-- table compact -->

| `compact`, Mbit/s | 0.125 | 0.18 | 0.25 | 0.35 | 0.5 | 1 | 2 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `marginal` | 78.3 | 89.2 | 92.3 | 93.6 | 95.0 | 95.7 | 95.5 | 95.2 |
| `rotating` | 69.5 | 81.2 | 85.9 | 90.2 | 92.0 | 94.5 | 95.6 | 95.9 |
| `sector_top_k` | 74.5 | 84.4 | 89.5 | 91.7 | 93.3 | 94.7 | 95.6 | 96.1 |
| `filling` | 72.0 | 79.8 | 88.7 | 91.7 | 93.5 | 95.2 | 95.9 | 95.9 |
| `object_list` | 69.5 | 81.2 | 85.7 | 90.0 | 92.5 | 94.4 | 95.7 | 96.1 |
| `confidence` |  |  |  |  |  |  |  | 84.1 |

<!-- end -->

<!-- table dense -->

| `dense`, Mbit/s | 2.5 | 5 | 10 | 20 |
| --- | --- | --- | --- | --- |
| `marginal` | 89.5 | 94.4 | 95.6 | 94.9 |
| `rotating` | 78.9 | 87.9 | 92.3 | 94.7 |
| `sector_top_k` | 80.6 | 91.0 | 94.0 | 94.6 |
| `filling` | 83.5 | 91.2 | 94.0 | 94.7 |
| `confidence` |  | 37.4 |  | 84.1 |

<!-- end -->

With `compact`, `marginal` leads up to 1 Mbit/s and ties at 2. At 20 Mbit/s, the tuned baselines and plain
object lists win by 0.7 to 0.9 points, with several times the uplink. On these seeds `marginal` scores
less at 20 Mbit/s than with frame grants at a smaller budget, because it then saves latency, downlink and
server time instead.

The next table gives the bytes with which `marginal` reaches the best baseline's accuracy, interpolated
between budgets. Empty cells mean that it never does. **With `compact`, the aim of half the uplink is
missed:** `marginal` needs 66 to 74% of it. With `dense`, it needs 28 to 43% against a baseline at 10 or
20 Mbit/s, and 59% at 5. Wherever it reaches the accuracy, its total of both directions is smaller too.

<!-- table ratios -->

| Baseline's site | Best baseline | Accuracy | Uplink | Both directions | `marginal`: uplink | Both directions | Uplink ratio | By seed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `compact`, 0.25 Mbit/s | `sector_top_k` | 89.46 | 0.22 | 0.80 | 0.16 | 0.73 | 1.35 | 1.3, 1.2, 1.4, 1.3, 1.4 |
| `compact`, 0.5 Mbit/s | `filling` | 93.48 | 0.42 | 1.51 | 0.29 | 1.25 | 1.46 | 1.3, 1.3, 1.7, 2.0, 1.2 |
| `compact`, 1 Mbit/s | `filling` | 95.25 | 0.85 | 2.91 | 0.56 | 2.20 | 1.52 | 1.8, 1.2, 1.2, 1.2, 2.1 |
| `compact`, 2 Mbit/s | `filling` | 95.89 | 1.70 | 4.36 |  |  |  | 1.4, none, none, none, none |
| `dense`, 5 Mbit/s | `filling` | 91.20 | 4.32 | 5.85 | 2.54 | 4.04 | 1.70 | 1.7, 1.6, 1.6, 1.6, 2.0 |
| `dense`, 10 Mbit/s | `filling` | 94.01 | 8.71 | 10.49 | 3.78 | 5.68 | 2.31 | 2.4, 2.2, 2.2, 2.3, 2.4 |
| `dense`, 20 Mbit/s | `filling` | 94.74 | 17.48 | 19.78 | 4.92 | 7.00 | 3.56 | 3.4, 2.5, 3.1, 3.4, 4.7 |

<!-- end -->

## Herds

A bus convoy crosses every sector. "Off the route" is the intersections with the same true buses in
both runs. The floor is 2 grants in 3 frames.

<!-- table herd -->

| Site | Policy | Off the route, no herd | With herd | Loss | Bus AP | Fewest grants in 3 frames |
| --- | --- | --- | --- | --- | --- | --- |
| `dense`, 5 Mbit/s | `marginal` | 94.23 | 93.68 | 0.55 | 93.20 | 5 |
| `dense`, 5 Mbit/s | `sector_top_k` | 90.69 | 90.44 | 0.25 | 89.36 | 3 |
| `compact`, 0.5 Mbit/s | `marginal` | 94.59 | 94.39 | 0.20 | 91.73 | 3 |
| `compact`, 0.5 Mbit/s | `sector_top_k` | 92.89 | 92.78 | 0.10 | 90.81 | 3 |

<!-- end -->

## Stragglers

The `stragglers` radio has 15% loss and spikes 20% of the time. Loss is in points below the perfect
link, late bytes are a share of delivered bytes, and latency is the worst seed's median from capture
to subscriber.

<!-- table stragglers -->

| Site | Radio | Accuracy | Loss | Late bytes | Deadline misses | Median latency |
| --- | --- | --- | --- | --- | --- | --- |
| `compact`, 20 Mbit/s | perfect | 95.50 | 0.00 | 0.0% | 0 | 44 ms |
| `compact`, 20 Mbit/s | default | 95.17 | 0.33 | 2.6% | 0 | 48 ms |
| `compact`, 20 Mbit/s | stragglers | 95.84 | -0.34 | 0.4% | 0 | 132 ms |
| `dense`, 20 Mbit/s | perfect | 95.21 | 0.00 | 0.1% | 0 | 72 ms |
| `dense`, 20 Mbit/s | default | 94.87 | 0.35 | 3.1% | 0 | 76 ms |
| `dense`, 20 Mbit/s | stragglers | 94.60 | 0.61 | 3.4% | 0 | 132 ms |
| `compact`, 1 Mbit/s | perfect | 95.88 | 0.00 | 0.0% | 0 | 132 ms |
| `compact`, 1 Mbit/s | default | 95.71 | 0.17 | 2.5% | 0 | 132 ms |
| `compact`, 1 Mbit/s | stragglers | 95.48 | 0.41 | 10.7% | 0 | 132 ms |

<!-- end -->

## Silent poles

One pole of every intersection is cut off for 5 s. With `compact` at 20 Mbit/s the budget covers
every token of every pole, so a silent pole keeps its grant. At the other sites, the share that it
keeps pays for the probes that detect its return.

<!-- table cut -->

| Site | 90% reallocated after | Share kept after 1 s | Served again, median | Worst |
| --- | --- | --- | --- | --- |
| `compact`, 20 Mbit/s | Never | 101.5% | 0.0 s | 0.0 s |
| `dense`, 20 Mbit/s | 1.0 s | 1.6% | 0.6 s | 1.5 s |
| `compact`, 1 Mbit/s | 0.6 s | 8.5% | 0.6 s | 1.6 s |

<!-- end -->

## Falling capacity

The link drops to half the budget at the first recorded frame, so the loss includes the back-off.

<!-- table capacity -->

| Site | Capacity halved | Configured for half | Loss | Sent, Mbit/s |
| --- | --- | --- | --- | --- |
| `dense`, 20 Mbit/s | 95.35 | 95.62 | 0.27 | 8.07 |
| `compact`, 1 Mbit/s | 94.67 | 94.97 | 0.30 | 0.46 |

<!-- end -->

## Promises

<!-- table promises -->

| Runs | Expected results | Deadline misses | Runs with a broken promise |
| --- | --- | --- | --- |
| 415 | 3,063,750 | 0 | 0 |

<!-- end -->

## What each part gains

`python -m experiments.planner --studies ablations modes` removes one part at a time, in a loop without
replication. The figures below come from such a loop on twelve tuning seeds of 25 intersections and 40 s.
Changes under 0.3 are noise.

| Change | `compact`, 0.25 Mbit/s |
|---|---|
| None: accuracy | 92.8 |
| No hazard forecast | −0.7 |
| Three bytes for every token | −0.5 |

So choosing a rate per token earns a little at a tight budget, although the planner never uses the 2-byte
rate of `compact`. **Microphones gain nothing:** their tokens have no position, so fusion cannot use them
and `marginal` does not send them. With `compact` at 0.25 Mbit/s, about half of the uplink is headers and
index codes, and 28 of each datagram's 40 fixed bytes belong to IP and UDP.

A busy server's cheaper plans cost this much at 20 Mbit/s:

| Mode | `compact` | Uploads per frame | `dense` | Uploads per frame |
|---|---|---|---|---|
| `NORMAL` | 96.3 | 99 | 95.6 | 101 |
| `ECONOMY` | 95.4 | 49 | 94.5 | 58 |
| `MINIMAL` | As `ECONOMY` | 49 | 93.1 | 49 |
