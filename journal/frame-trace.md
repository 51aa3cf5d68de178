# Tracing frames

## Problem

A late frame left only a count in a histogram. Finding its cause took a rerun with instrumentation.

## Options

| Option | Verdict |
|---|---|
| Log each slow frame | A replica does not know that a peer's frame was slow, and an overload would multiply the logging. |
| Store the times in the decided value | It would survive restarts, but it lacks everything after the proposal, and the view of an owner that lost the frame. |
| A ring of packed records on each replica, merged by the command (chosen) | An hour takes 2.4 MB per replica. Writing the records took 0.06 of 25 ms in a profile. |

The price is that a killed owner takes its stage times with it. The command then says so.

## What it found

Its first runs showed that a new owner planned its closes at 90 to 109 ms instead of 35 for several
frames after a takeover. The command had named no cause for those frames, because they closed as
planned, so a late planned close is now a cause of its own.
