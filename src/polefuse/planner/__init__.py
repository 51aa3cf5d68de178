"""Token valuation and uplink budget allocation.

The value of a token
--------------------

Fusion keeps one slot for each candidate object that it tracks. A token's value is the accuracy that
it is expected to add over the next second. The unit is what one correctly published car adds in one
frame. Two networks of 16 hidden units estimate it, and all bundles share them.

Network:
- Slot. Runs on: The server. Reads: A slot's covariance, class, existence, hazard forecast and
  distance from the centre, and what the two plans before have granted for it. Gives: What the
  slot's uncertainty costs in four aspects: position along and across its motion, speed, and
  appearance.
- Token. Runs on: The pole. Reads: The server's priority, the token's confidence and precision, and
  how its track has changed since the pole last sent it. Gives: The token's value.

A pole's agent tracks its candidates, so a token index follows one candidate. The planner remembers
which fusion slot each index last fed, and how precise that token was. It needs no model of the
sensors. Each granted token removes part of its slot's cost, as in a Kalman filter, so a second
pole's token for the same object gains less than the first. That gain is the token's priority.

An upload has further value for discovering objects, which grows with the time since the pole's last
one, and for preventing an abstain.

Allocation
----------

The kind of plan depends on what an equal share of the budget holds.

A pole's share holds:
- 32 tokens, nearly lossless. Budget per 100 poles: From 2.1 Mbit/s with `compact`. Plan: Standing
  grants, without priorities. A pole sends each token that is worth the server's time, about 60% of
  them, and any other when it is new and every 0.5 s. With detections, it sends every token that
  fits, also under window grants. It repeats its datagram if it loses over 25% of its uploads, or
  over 16%, 6% or 0.4% at an intersection with three, two or one pole.
- 11 tokens and two headers. Budget per 100 poles: From 1.4 Mbit/s with `compact`, 12.3 with
  `dense`. Plan: Priority windows. Each pole also gets a priority per token, which the planner
  computes every fifth frame.
- Less. Plan: Frame grants. The planner chooses the poles, tokens and rates of each frame.

In the first two, one grant covers five frames, which saves most of the downlink. Every pole uploads
in every frame: with half of the uploads, a server saves at most 2% of its CPU time and publishes
over 50% more false objects. Frame grants are made in three steps.

1. Floor. Every intersection with a live pole gets two grants in any three consecutive frames, so
   one lost upload causes no abstain. That takes about 0.09 Mbit/s per 25 intersections with
   `compact` and 0.25 with `dense`. Below that, the intersections take turns, and so do their poles.
2. Datagrams. A header costs as much as 16 `compact` tokens. Poles are opened in order of what their
   tokens gain above the recent price of a byte, as long as that pays for a header.
3. Tokens. The remaining bytes go to the tokens of the open poles, in order of gain. A very valuable
   token gets a higher rate. The gain at which the bytes run out moves the price.

A pole that cannot see, or that fusion excludes, gets one upload a second, which shows when it has
recovered. Any other pole is favoured after 3 s without a grant. A new owner starts without tracked
tokens, and the poles choose by themselves until it has received some. During a model rollout, the
poles that still use another bundle take turns within their share of the budget, as under
`rotating`. Those that are silent or cannot see get probes instead of turns.

What the pole does
------------------

A grant has a byte limit, a rate for wildcards, and the indices of tokens that get a higher rate.
Its hint has four bits for each tracked token: the token's priority. It also locates the
intersection's centre, by the pole's calibrated pose.

The pole fills its byte limit in order of value, so it can prefer a token that the planner could not
foresee. The upload's summary gives the best value that did not fit, and says which of the unsent
tracked tokens the pole still sees.

A candidate is likely if its salience and its confidence are at least 0.5. Three rules keep small
grants from losing one. The last two apply within 45 m of the centre.

Rule | Behaviour
- Remainder: The likely tokens that did not fit go with the next grants, with their true age, until
  their sensor has a newer image. Such an upload has no summary, unless it also holds a new image.
- Refresh: A likely token ranks first once it has been unsent for 3 s. The period is 1 s until it
  has been sent three times, and again whenever the hint shows no probable slot for it. Tokens
  without a slot precede the others.
- Omission: If a token without a slot still does not fit after that 1 s, the pole's uploads are
  marked as truncated for 1 s, which sets `is_incomplete`. Any unsent token whose slot has ended
  prolongs that. A token with a slot counts after 5 s, unless its priority is below the price.

With a bundle of detections, the server also names a pole as `truncated` in two cases, and the whole
area is then unobserved:

- The pole reports a likely candidate that has stood for 0.7 s, and the result has neither its
  object nor another within 2 m.
- Within the last 5 s, its grant was full while a quarter of its objects, and at least four, had an
  unsent token and a position error of over 1 m (RMS).

Radio
-----

Mechanism | Behaviour
- Usable link: At most 89% of the budget is granted. If the link is no faster than the budget, later
  bytes would arrive after the frame has closed.
- Pacing: Uploads are spaced at 1.25 times the link rate, in order of value, each intersection's
  best first. Every third frame, an intersection's smallest upload precedes these, so that a delay
  spike leaves it some evidence.
- Close rule: A plan names the time by which its uploads usually arrive: after it, a millisecond of
  waiting brings under 0.5% of them. That time also covers a pole that is always slower. The frame
  closes then if 80% of the usual number of uploads are in, and no intersection would abstain for
  want of an upload that is expected, or of the decision of the owner's previous frames. Otherwise
  it waits, until 120 ms at most. It always waits that long on a full link, and while more than 7%
  of the datagrams would be late.
- Late tokens: They update the tracked tokens and the estimates of the radio, and never the slots.
- Silent poles: Two to five unanswered grants, depending on the sector's loss, end a pole's grants,
  unless they are standing grants. A hello or an answered one-token probe restores them. Probes go
  out twice in the first 1.5 s, and then in turn. A live pole without a grant for 5 s is probed too.
- Back-off: If four of five frames show a queue, the limit falls to 90% of the measured link rate.
  It then grows by at least 5% a second, up to the measured rate. Loss alone does not lower it. It
  needs six datagrams a frame, so a sector of one intersection may never back off.

Load shedding
-------------

A busy server plans in a cheaper mode before it skips any frame.

Mode:
- `NORMAL`. Plan: As above.
- `ECONOMY`. Plan: Window grants of an equal share, without priorities or repeats. Half of an
  intersection's poles upload in each frame, and at least two healthy ones. Smallest budget per 100
  poles: 1.2 Mbit/s with `compact`, 17.2 with `dense`.
- `MINIMAL`. Plan: The same, with one datagram per upload. Smallest budget per 100 poles: 0.9 and
  8.7 Mbit/s.

Below that budget a mode plans like `NORMAL`, and so do the baselines.

Parameters
----------

`planner/parameters.py` lists every parameter with its default. A bundle's `planner.json` overrides
them by name, and is part of the bundle's hash:

    {"camera_range_m": 120}

Poles ignore tokens beyond the larger of `camera_range_m` and `radar_range_m`. For a distant pole,
the limit extends to 50 m past the centre. Without the long-range code, it ends at 150 m. Lower
`min_token_value` to spend more of a budget that is left over.

Command | Tunes
- `python -m tools.fit_planner`: The two networks, on the measured effect of adding or removing
  single tokens.
- `python -m benchmarks.accuracy.tune_marginal planner.json`: The parameters of `marginal`, by an
  evolution strategy.
- `python -m benchmarks.accuracy.tune_baselines search`, then `merge`: Each baseline at each budget.

The first takes about a core-hour. The others use the field world, and cache 8 GB of simulated
tokens in `build/recordings`.

Policies
--------

`planner.policy` in a scenario, or `policy` in a site file, selects one. Deploy `marginal`; the
others exist for comparison. All of them share the poles' tracker and the radio handling.

Policy | Allocation
- `marginal` (default): The highest gain in accuracy per wire byte across the sector.
- `confidence`: Equal shares, most confident tokens first, float16 (after Where2comm).
- `filling`: Covers each ground cell up to a demand, at one rate (after CodeFilling).
- `sector_top_k`: The sector's most salient tokens, at one rate.
- `rotating`: Equal shares; poles take turns and prefer tokens that they have not sent lately.
- `object_list`: Each pole thresholds its detections and sends the most confident, at one rate.
- `all_tokens`: Every token as float16. With 200 Mbit/s and a perfect link, this is the ceiling.

`filling` and `sector_top_k` also use fusion's hazard forecast: the tokens of an object that may
soon be in a hazard come first, and their poles may upload out of turn. Each baseline reads its
settings for the nearest budget per pole from `planner/baseline_settings.json`.
"""
