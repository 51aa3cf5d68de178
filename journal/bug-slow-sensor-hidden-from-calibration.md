# Calibration did not see a slow sensor beside a fast one

**Found** by a developer model, in layout 7031: its turned camera was flagged by 92a1e520, and no longer by 619cc8bc. In 40 other layouts the two versions mostly agreed, so the earlier success was chance.

**Cause.** There were two.

- A group is sampled in every sixth frame. A camera with 5 images a second can send all of them in the other frames, while the pole's second sensor fills the sampled ones and refutes the turn.
- An excluded pole's sightings have no slots, so each upload replaced them all. The fast sensor thus erased the slow one's, and the pole was readmitted, 8 to 20 s after each exclusion in the traced layouts.

**Fix.** With detections, the upload that carries the tokens which a sampled one left unsent is collected too. A sighting without a slot stays for its 0.8 s while the pole says that its token is alive. No threshold changed, and feature tokens are handled as before.

Layouts have 2 to 4 poles, of which one has two sensors. The other scenes have a camera and a radar on each pole, one of them 2 to 5 times slower; no choice was made on their seeds, 500 to 511.

| Scenes | 92a1e520 | 619cc8bc | Now |
|---|--:|--:|--:|
| 40 layouts from 7031, with a turned sensor: poles named | 34 | 32 | 34 |
| Their false objects per 100, over the whole run | 9.2 | 9.5 | 5.5 |
| Layout 7031: seconds until named; false per 100 | 11; 10 | Never; 20 | 31; 13 |
| 40 layouts from 8000, without a fault: false per 100; pole-seconds named | | 0.05; 455 | 0.05; 455 |
| 11 whose slow sensor turns by 8 to 20°: found; seconds named, of 550 | | 5; 145 | 11; 473 |
| 11 whose slow sensor is 0.5 s late: found | | 0 | 1, for 2 s |
| 11 knocks and 11 shifts of 4 m: found | | All | All |
| Healthy poles named in 12 skewed crossings with occluding trucks, half with a queue of seven | | 0 | 0 |
| In 12 scenes with trailers behind 30% of the vehicles, and at 11 lone poles | | 0 | 0 |
| In 12 scenes with echoes beside 30% | | 1, for 29 s | The same one |

The layouts without a fault include nights in which cameras detect nobody, which explained the one of their exclusions that I traced.

On real processes, with one run per version, a camera with 2.5 or 5 images a second turned by 15° beside one with 10. The false objects of 96 s fell from 4,625 to 172, and from 673 to 92.
Before, the first pole was readmitted after 23 s, and the second was found after 13 s; now both are excluded from 2 s on. Two crossings with a queue of trucks named no pole in either version.

| Other option | Verdict |
|---|---|
| Shift the sampled frame until it has all sensors | Not built. Two poles can need different frames, and a sensor with 2 images a second fits none. |
| Also keep a sighting whose slot the fast sensor has reported since | With a slow camera 0.5 s late, three scenes had 576 false objects instead of 794, and two were flagged for a part of the time. Not shipped, since its effect on healthy poles was not measured. |

**Test.** `test_pole_with_a_slow_turned_camera_beside_a_fast_radar_stays_excluded`.

**Cost.** Such a pole has up to twice as many uploads collected and tested for a knock; that was not timed.
Trailers cast more votes too: their sum was higher in 2 of 12 scenes, at most 4 against the threshold of 6. One of the 11 turned sensors was still excluded 45 s after its repair.

**Open,** under `with_one_sensor`.

- A slow sensor that is 0.5 s late leaves 3 to 9 false objects per 100. Fusion joins its copies of moving vehicles, so they cast no vote.
- A turned radar with a narrow field beside a wide camera left 12 and 29 false objects per 100, in layouts 7089 and 7081. Most vehicles count against it in `voters.py`, probably because they never enter its field. No fix was tried.
