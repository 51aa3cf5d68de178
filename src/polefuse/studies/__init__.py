"""Turning counts and near misses, found afterwards in the saved results.

A frame is observed if it is archived, is no abstain, and its unobserved area stays 8 m from the
centre. For pedestrians, it must also spare the mapped crosswalks, or else the first 15 m of each
leg. All poles work beside a provisional area, so it counts only if it spans a leg that has had
traffic and was once observed. Road users that are seen in other frames still count.

A vehicle is counted when it passes closest to the centre, if that is within 20 m. Its directions on
entering and leaving a circle of 26 m give its two legs. The legs come from the traffic of the last
few days, and from a map's approaches. The straightest exit within 45° is `through`, the others are
`left` or `right` of it, and a turn above 150° is a `u_turn`. If an approach's lanes list as many
movements as it has exits, those name the exits instead. A pedestrian is counted in the middle of
the road. Either may wait for up to 10 minutes on the way. A track is joined with one that continues
it within 3 s under another ID.
"""
