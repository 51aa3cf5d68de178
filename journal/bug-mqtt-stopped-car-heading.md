# A car that stopped got a random heading

A tester model found half of the standing cars' headings over 45° off when the detections had no heading. The footprint turned too, and called the next lane's detector.

There were three causes. The heading followed any velocity above 0.4 m/s, and the last such velocity is the filter's overshoot. The vote on front and back counted that overshoot as reversing.
And the network could turn a heading by 2.5 standard deviations, which at rest is 2.5 rad.

Below 3 m/s a vehicle now faces away from a point that it pulls 3 m behind it, as it would a rear axle; noise moves that point little and never sideways for long. The vote counts only with measured headings,
and the network may turn a derived heading by 0.05 rad. The trailing point alone made things worse (4,441 turned vehicles in 150 sites), because the heading no longer followed the overshoot that flipped the vote.
With all three changes, 24 of 327,749 remain, all at 0.5 m of noise or 2 Hz.

The `turned` count of `tests/fusion/test_detection_sweep.py` shows it. A slot grew from six cache lines to seven.
