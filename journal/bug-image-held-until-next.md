# Each RTSP image waited for the next, outside its age

**Found by** a tester model: `commissioning/slow-camera-hidden-frame-delay`. At 2 Hz, a car was 3.4 m behind.

**Cause.** FFmpeg's parser ends an image when the next one begins, and that moment counted as its arrival.

| Option | Verdict |
|---|---|
| Add the interval to the age | True, but a 2 Hz image is then 600 ms old, and the camera is blind. |
| Read the RTP marker bit | FFmpeg does not export it. An RTSP client of our own would lose FFmpeg's handling of real cameras. |
| End an image after some silence | It needs a thread, and a stall of TCP damages the stream. |
| End it with its last slice's short fragment | Chosen. Three images first show the stream's pattern. |

**Fix.** `camera/access_units.py` joins the payloads, and notes the arrival of the last. A stream that breaks the rule loses the images up to the next key frame, once per connection, and is then joined by timestamps, still with true ages.

Through MediaMTX at 10 Hz, images were 8 to 11 ms old beyond `latency_s` with H.264 (one or four slices, or filler data), H.265 and MJPEG. A varying number of slices, MPEG-4 and VP8 waited 100 ms, and two B-frames 400 ms, all of which their ages included.

**Tests.** `tests/camera/test_access_units.py` and `test_image_is_read_before_the_next_one_is_sent`.

**Cost.** Python handles each RTP packet. No physical camera was tried.
