# A 4-byte token

**Problem.** Uplink bytes for a given accuracy is a headline figure. An earlier prototype packed
fields at fixed widths, lost nothing at 6 bytes and 13 points at 4.

Counting distinguishable values suggested that 4 bytes are enough. A camera resolves about 100
ranges and 720 bearings, a radar 400 and 80. No token needs fine steps on both axes, a radar token has
no heading, and a pedestrian needs few speed bits. So the pole runs the token head, and the code
starts with a Huffman-coded mode (sensors and most likely class) that selects its own quantizers and
bit allocation, in polar coordinates.

## What each choice gains alone

Accuracy with the fusion parameters of that time, each pole sending all tokens in every third frame,
no radio, 12 sectors of 30 s from seed 1,410,000. Float16 scores 96.70 and 5 bytes 96.58.

| Variant | 3 bytes | 4 bytes |
|---|--:|--:|
| Shipped | 96.15 | 96.59 |
| Fields weighted by their variance instead of sensor error | 6.52 | 58.47 |
| Uniform cells instead of companders | 95.48 | 96.69 |
| Mode codes of nearly equal length | 95.85 | 96.71 |
| Cell means instead of calibrated likelihood ratios | 95.96 | 96.55 |
| Heading weight × 3, × 0.3 | 96.10, 95.89 | 96.59, 96.66 |
| Speed weight × 3, × 0.25 | 95.98, 95.90 | 96.71, 96.59 |
| Objectness weight × 4, × 0.2 | 95.90, 96.14 | 96.61, 96.71 |
| Class weight × 5, × 0.2 | 95.71, 96.15 | 96.80, 96.73 |
| Position floor 0.4 m, 0 m | 96.02, 96.05 | 96.53, 96.61 |

Several 4-byte variants beat float16, so differences of 0.2 are noise. Only the weighting by sensor
error matters at 4 bytes; the refinements pay at 3. The first guess at the weights was as good as any
other and stayed. Cartesian coordinates and a single mode were not measured.

## Wrong guesses

- **Class contrast as objectness evidence.** Its fitted weight was 0.006 for cameras: a false
  candidate resembles a random class. Removed.
- **Objectness as a pure likelihood ratio.** The example encoder has no false candidates, so its ratio
  was 0, and fusion dropped its stationary pedestrian as clutter. Unit tests passed; a run against real
  nodes showed it. The ratio is now relative to the fixed prior that fusion assumes.
- **Arithmetic dominates encoding.** 20 tokens took 26 µs, and an empty call nearly as long: Numba
  inspects each array of a nested NamedTuple. A StructRef cut dispatch from 8.9 to 0.7 µs.
- **Counting edges vectorizes better than a binary search.** Per dense token it took 2.2 µs against
  1.2. A search that uses the sign bit instead of a branch took 0.7. These runs shared a busy machine.

## Still open

Encoding 20 dense tokens takes about twice the 20 µs aimed for. Per token at 112 bytes: transform
0.48 µs, quantization 0.70, bit packing 0.46. The last two are scalar loops over 128 components.

## Sizes, and one head for both worlds

**Problem.** Fusion gave every truck 8 m, so a long one got 0.83 s of warning instead of 1.4. The head
that was fitted on the standard world also misjudged field tokens: its squared position error was 2.8
times its variance, and its objectness loss 1.00 nats.

The head gained two log-sizes and a flag for their presence, which acts as a fourth modality. Fitted on
both worlds, it has a variance ratio of 1.10 on field tokens and 0.85 on standard ones, and objectness
losses of 0.35 and 0.20 (0.19 before). Part of that is a shortcut: only field cameras measure sizes, so
the flag also selects their noise. Radar-only tokens have no such mark, and rely on the variance scale
that fusion estimates while running.

| Choice | Result |
|---|---|
| Sizes as class evidence | Class loss on field tokens fell from 0.70 to 0.49, together with the refit |
| Size cells for a normal distribution around the class median | A 21 m truck decoded as 17 to 18 m at 5 bytes. Replaced by uniform cells over a factor of 3.2 each way. |
| Sizes made unbiased given the true size | Error 0.46 m, but the 21 m truck was read 8% short |
| Given size and class, in each modality group | 12% short. Length and width vary apart by only 2%, too little for one group's labels. |
| Given size and class, over all groups (shipped) | 4% long, with an error of 0.59 m. Fusion averages noise out, but not a bias. |
| A 2-byte rate | It adds 2.4 m of error, because the mode takes about a quarter of the bits. |

## Refusing a bad fit

Labels without false candidates cannot show whether the encoder has none or the labeller dropped them.
A neutral objectness had already failed (see above), so `fit` now asks. Overfitting was printed but
accepted; it is now a refusal, and rows are held out in blocks so that neighbouring frames stay together.

## Measurements at 8e5d2e8b or earlier, from the manual

### Errors at each rate

`python benchmarks/codec.py BUNDLE` measures the field world on a seed that nothing was fitted on, and
also times encoding and decoding. Errors are root mean squares per axis; "added" is against float16.
The squared error over the reported variance is in parentheses, where 1 is calibrated. Losses are in
nats. At low rates, only the lengths of long vehicles are measured, so the size error is larger.

`compact`:

| Bytes | Added error, m | Position, m | Heading, rad | Speed, m/s | Size, m | Class loss | Objectness loss |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 2.436 | 2.88 (1.00) | 0.56 (0.98) | 0.70 (1.23) | none | 0.535 | 0.409 |
| 3 | 0.584 | 1.73 (1.11) | 0.36 (1.15) | 0.42 (1.04) | 1.39 (1.26) | 0.532 | 0.377 |
| 4 | 0.235 | 1.66 (1.13) | 0.33 (1.12) | 0.26 (1.07) | 1.23 (1.16) | 0.521 | 0.354 |
| 5 | 0.127 | 1.65 (1.13) | 0.32 (1.12) | 0.22 (1.08) | 0.88 (1.16) | 0.497 | 0.349 |
| 6 | 0.070 | 1.64 (1.13) | 0.32 (1.12) | 0.21 (1.09) | 0.66 (1.14) | 0.491 | 0.348 |
| 8 | 0.020 | 1.64 (1.14) | 0.32 (1.12) | 0.20 (1.09) | 0.59 (1.11) | 0.489 | 0.348 |
| 256 | 0.000 | 1.64 (1.14) | 0.32 (1.12) | 0.20 (1.09) | 0.59 (1.11) | 0.489 | 0.348 |

`dense`:

| Bytes | Added error, m | Position, m | Heading, rad | Speed, m/s | Size, m | Class loss | Objectness loss |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 64 | 1.399 | 2.15 (1.03) | 0.32 (1.12) | 0.28 (1.19) | 0.61 (1.03) | 0.495 | 0.354 |
| 80 | 0.715 | 1.79 (1.07) | 0.32 (1.13) | 0.22 (1.13) | 0.59 (1.09) | 0.490 | 0.350 |
| 96 | 0.361 | 1.68 (1.10) | 0.32 (1.12) | 0.21 (1.10) | 0.59 (1.11) | 0.489 | 0.348 |
| 112 | 0.179 | 1.65 (1.12) | 0.32 (1.12) | 0.20 (1.09) | 0.59 (1.11) | 0.489 | 0.348 |
| 128 | 0.090 | 1.64 (1.13) | 0.32 (1.12) | 0.20 (1.09) | 0.59 (1.11) | 0.489 | 0.348 |
| 144 | 0.045 | 1.64 (1.14) | 0.32 (1.12) | 0.20 (1.09) | 0.59 (1.11) | 0.489 | 0.348 |
| 256 | 0.000 | 1.64 (1.14) | 0.32 (1.12) | 0.20 (1.09) | 0.59 (1.11) | 0.489 | 0.348 |

A pole never sends a token with salience 0. If one does arrive, the head reads it as unused in at least
99.5% of cases.
