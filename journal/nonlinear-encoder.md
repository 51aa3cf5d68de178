# Reading a nonlinear encoder's tokens

**Problem.** Position must be recovered to about 1% of its range, from labels that differ from the
measurement by 1 m, with NumPy only and in about a minute.

## The first test encoder was never solved

It passed 16 fields and 16 appearance values through two random tanh layers of width 96. Position
error added by the head, on held-out tokens (the first two rows include the sensors' 1.1 m):

| Head | Error, m |
|---|--:|
| Linear | 7.2 |
| 256 sigmoid units, Adam | 4.3 |
| Three gated residual blocks; Adam, SOAP | 2.8, 2.7 |
| 256 cubic units | 2.9 |
| The same, each input first mapped to a normal distribution | 1.5 |
| The same, with the true inverse of the last tanh | 1.2 |
| The shipped head, with its first hyperparameters | 2.8 |

Depth and a better optimizer were the wrong guess. Training and held-out errors were equal for the
cubic units, so the fit was the limit and not the data. The largest gain came from undoing the last
activation per coordinate, which a dense layer does poorly. The head therefore starts with one
learned spline per token value.

Even the true inverse left 1.2 m, so **the test encoder was changed to an easier one**: log-polar
position, one random mixing layer, tanh. The argument is that a detector's queries are trained to be
read by a shallow head, and a random deep network's outputs are not. That is untested on a real
detector, and the manual lists the failure as a limit. The splines match this encoder's form well.

## The second encoder

| Head | Added error, m | Within 50 m |
|---|--:|--:|
| Linear | 17.1 | 8.8 |
| Splines and 128 units, weight decay 0.1, 8,000 steps | 0.50 | 0.27 |
| With 64 units | 0.54 | 0.29 |
| With learning rate 0.01 instead of 0.003 | 0.70 | 0.32 |
| With the final ridge penalty 100 times lower | 0.45 | 0.23 |
| Without weight decay | 0.39 | 0.25 |
| Both of the last two | 0.35 | 0.20 |
| Both, 20,000 steps | 0.32 | 0.19 |

The default is both, with 12,000 steps. End-to-end figures are in docs/connect/encoders.md.

With the dense objective, principal components of the raw token added 0.96 m at 9 bits a value,
because the inverse of tanh amplifies errors near saturation. The transform now follows the splines.

The network's heading error, 0.25 rad, is below the sensor's 0.30: it has learned lane directions from
position. The linear head has such priors regressed out; the network does not.

## Measurements at 8e5d2e8b or earlier, from the manual

### A nonlinear encoder

`model.encoder = "nonlinear"` selects a second simulated encoder: 96 values, position in log-polar
form, and a tanh output. `python benchmarks/nonlinear_encoder.py --intersections 25 --duration-s 20`
fits it with default options and compares on-time accuracy in the standard world.

| Mbit/s | Seed | Built-in | Nonlinear | Difference |
|--:|--:|--:|--:|--:|
| 20 | 11 | 97.2 | 96.4 | -0.8 |
| 20 | 12 | 97.5 | 96.6 | -0.9 |
| 20 | 13 | 98.0 | 97.6 | -0.4 |
| 0.5 | 11 | 95.5 | 96.5 | +1.0 |
| 0.5 | 12 | 96.8 | 95.2 | -1.6 |
| 0.5 | 13 | 97.5 | 96.6 | -0.9 |
