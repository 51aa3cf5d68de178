"""Run records, scoring, promise checks and reports.

On-time accuracy
----------------

AP is average precision, and mAP is its mean over the object classes. Accuracy is 0.7 x mAP + 0.3 x
hazard AP, from 0 to 100, pooled over all intersections and frames. A frame that is late, missing or
an abstain keeps its ground truth and has no predictions. A run without true hazards scores its mAP.

- Objects. By descending score, a prediction takes the nearest free true object of its class within
  the threshold. mAP averages all-point interpolated AP over the classes present and the thresholds
  1 m and 2 m. Equal scores form one step.
- Range. Truth is recorded to 44 m and scored to 40 m. A prediction is ignored if it matches
  unscored truth, or is unmatched and beyond 40 m.
- Hazards. A prediction matches if both members are within 2 m, in either order.

The thresholds and the sensor noise were chosen together so that a tracker loses under 5 points when
a quarter of the poles are cut off, while a system without memory loses more. That promise may not
hold with harder sensors. Every report therefore also gives mAP at 0.5 m.

Errors at a score of 0.5
------------------------

AP depends only on the order of the scores, but a signal acts on every object from a score of 0.5.
`object_errors` therefore gives `missed_per_100`, `false_per_100` and `misclassified_per_100` of the
`true_count` true objects, each counted once per result. Objects are matched within 2 m, first to
true objects of their own class. A match among the remaining ones is misclassified.

Alarms and tracks
-----------------

A hazard event is a run of consecutive frames in which one pair is truly a hazard. A conflict is an
event of at least 0.5 s. An alarm is a run of consecutive frames in which a result sets `is_alarm`
for one pair. It is false if none of its frames matches a true hazard.

Field | Meaning
- `conflicts`: The share of conflicts that raised an alarm (`recall`), the share of alarms that were
  true (`alarm_precision`), false alarms per intersection-hour, and the median true time to
  collision at the first alarm.
- `hazard_events`: The same for events of any length, counting every score of 0.5 or more as an
  alarm.
- `tracks`: Identity switches per true track, velocity error, and how often the 95% position ellipse
  holds the truth. Objects with a score of at least 0.5 are matched within 2 m by the CLEAR MOT
  rules, whatever their class.

Other figures
-------------

Field | Meaning
- `deadline_miss_count`: Outcomes not received within 250 ms, unless their subscriber was stalled.
  Misses while several replicas are faulty are counted, but do not break the promise of a deadline.
- `longest_gap_frames`: The longest run of frames without an on-time result at any intersection.
- `uplink_bytes`: Wire bytes. Each sent datagram is `lost`; `fused` (first to bring a fused token);
  `late` (has a token that no result lists); `repeated` (only tokens that another copy brought); or
  `token_free`.
- `downlink_bytes`: Wire bytes sent to poles, including those that were lost.
- `server_cpu_ms_per_result`: User and system time of all processes of all nodes.
- `invalid_reasons`: Set if a simulator process lagged over 50 ms at p99, or ever over 250 ms.

Incidents
---------

An incident is an interval in which a sector had late, missing or abstained outcomes, at most 1 s
apart. `incidents` in `report.json` lists them all. The printed report merges those that overlap in
time, and shows the ten largest.

Field | Meaning
- `sectors`, `start_s`, `end_s`: Where and when, on the time axis of a scenario's `at_s`.
- `capture_time_ms`: Unix time of the first affected frame, for comparison with node logs.
- `late_count`, `missing_count`, `abstain_counts`, `max_latency_ms`: The affected outcomes.
- `generator_lag_ms`: The greatest lag of that sector's poles, radio and subscribers meanwhile. Only
  that of the subscribers adds directly to a latency.

Records
-------

The records are in `records/NAME/*.parquet`, and may be split into files in any way. Times are Unix
nanoseconds. The columns are defined in records.py.

NAME | One row per
- `frames`: Expected result.
- `deliveries`: Copy received from any replica, with its digest and token IDs (64 x pole + index).
- `rereads`: Read of a past result.
- `grants`, `uploads`: Grant or datagram that the radio decoded, before loss. `delivered_ns` is null
  if it was lost.
- `downlink`: Datagram sent to a pole.
- `objects`, `hazards`, `truth_objects`, `truth_hazards`: Prediction or ground truth.
- `ambiguous_objects`, `incomplete_results`: Object with `duplicate_of` or `alternative_class`;
  result with impaired poles or `is_incomplete`.
- `areas`, `baseline_objects`: Corner of a scored polygon; object of a baseline. Only the replay of
  a recording has them.
- `poles`, `sector_frames`, `generator_lag`, `servers`: Pole; budget and fault state of a frame; lag
  sample; node.

`summaries/` holds a small file per sector. A sector without records is read from there, so machines
need to exchange only those files. If DIR has neither records nor summaries, `polefuse report`
merges every `summaries/` below it.
"""
