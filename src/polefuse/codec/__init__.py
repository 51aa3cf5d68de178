"""Model bundles, rate-adaptive quantization and the token head.

The head gives each token's modalities, objectness, class likelihoods, position, heading, radial
speed and size. Variances depend on modality, range and class, and include the quantization noise of
the token's rate. Any bytes decode to finite values. A code with too few bits for a size reports
none: `compact` carries a vehicle's length from 4 bytes, and its width from 6. The heading's
variance leaves out headings that have front and back exchanged.

Both objectives transform the token, allocate bits by reverse water-filling and apply nested scalar
quantizers, so each quantized rate is a prefix of the next. `dense` uses principal components.
`compact` runs the head on the pole and quantizes its output in polar coordinates, with one bit
allocation for each sensor combination and most likely class.
"""
