# Boxes that are not at a vehicle's centre

**Problem.** On a real junction, cameras that project the bottom of a 2-D box gave up to 29% false vehicles. Poles on opposite
sides report one car up to 5 m apart. Half-detected buses and a camera whose delay varies displaced vehicles likewise.

| Synthetic recording | Wrong results before | After |
|---|--:|--:|
| Four cameras report the nearest corner | 175 of 180 | 2 |
| Half of a bus for 0.5 s in every 2 s | 27 of 177 | 0 |
| One of two cameras is 0 to 300 ms late | 18 of 177 | 0 |

## Options

- **Declare the point per sensor.** Users do not know that they must, so the default would stay wrong.
- **Learn it at the pole.** One pole has nothing to compare with.
- **Widen the calibration's surface share.** It learns from matched tokens, and these tokens do not match. Its model, the
  distance to the box along the ray, also differs from a 2-D box's: 1.3 m against 2.2 m for a car at 45°.
- **A stage before association** that compares each pole's nearest box to a moving car, under three hypotheses. Chosen. It has
  its own small kernels, which compile in seconds.

On 12 scenes with two to four poles, occlusion, clutter and 0.1 to 0.7 m of noise, whose cameras report the near edge, the stage
took missed road users from 5.1 to 2.3 per 100, false ones from 9.3 to 5.6, and false alarms from 26 to 17. It chose the near
edge in all 12, and all 12 collisions were warned of either way. Those seeds were not used for tuning. An earlier version, on 96 scenes whose
cameras report the centre, or up to 60% of the way to the surface, never left the centre, and the error of those without a
pole fault went from 7.69 to 7.61 per 100. The real junction's data could not be used, so its figure was not measured again.

## Wrong guesses

- **A good likelihood is enough.** Poles that each watch one of two lanes 3.2 m apart, with cars side by side, fit the corner
  better than the centre. The lateral difference must now be under a lane's width, or the poles must also differ along the road.
- **A delay cannot imitate the near side.** A late pole that the cars pass first does: its boxes lie behind the car, towards
  itself. The switch then discarded the delay's estimate, and 29 of 246 positions were off. Centres with an unknown delay are
  now a competing hypothesis.
- **Cyclists are too short to matter.** Their ends are 1.8 m apart, and each was listed twice: 55 false in 1,229.
- **A corner's offset is precise once the axis is known.** An axis from the motion turns the offset, which changes the motion.
  Such a car weaved by 1 m until the variance across the line of sight covered that.

Standing cars give no evidence, since two that hide each other look like the ends of one. An intersection without moving cars,
or a new owner, therefore starts from the centre. The estimate is not handed over.

## A width without a length

A token has both dimensions or neither, and a marker does not survive the code (see
[the earlier attempts](bug-length-without-width-ignored.md)). The pole now sends an unusual width with the typical length, and
the stage ignores a typical dimension beside an unusual one. Unlike the first attempt, it keeps an ordinary bus's measured
12 m. Giving such a dimension 400 times the variance was not enough: three of them shortened a 22.8 m bus to 21.1 m. A sensor that
reports only an ordinary length still dilutes another's unusual width.
