"""Adam in the eigenbases of a layer's gradient covariances (SOAP, Vyas et al., 2024).

The inputs of these small layers are strongly correlated, which slows Adam in the original axes.
"""

import numpy as np

MOMENTUM_GAIN = 0.05
VARIANCE_GAIN = 0.01
BASIS_PERIOD_STEPS = 25


class LayerOptimizer:
    """Turns the gradients of one weight matrix into descent directions of about unit scale."""

    def __init__(self, shape: tuple[int, int]) -> None:
        self._mean, self._variance = np.zeros((2, *shape), np.float32)
        self._covariances = [np.zeros((size, size), np.float32) for size in shape]
        self._bases = [np.eye(size, dtype=np.float32) for size in shape]

    def compute_direction(self, gradient: np.ndarray, step: int) -> np.ndarray:
        """Return the direction to subtract from the weights. step counts from 1."""
        gain = max(VARIANCE_GAIN, 1 / step)
        for covariance, factor in zip(self._covariances, (gradient, gradient.T), strict=True):
            covariance += gain * (factor @ factor.T - covariance)
        if step % BASIS_PERIOD_STEPS == 1:
            self._update_bases()
        left, right = self._bases
        self._mean += MOMENTUM_GAIN * (gradient - self._mean)
        self._variance += gain * ((left.T @ gradient @ right) ** 2 - self._variance)
        return left @ (left.T @ self._mean @ right / (np.sqrt(self._variance) + 1e-7)) @ right.T

    def _update_bases(self) -> None:
        # Entries of unused inputs would decay to subnormal numbers, which are slow.
        for array in (self._mean, *self._covariances):
            array[abs(array) < 1e-20] = 0
        bases = [np.linalg.eigh(matrix)[1] for matrix in self._covariances]
        left, right = ((new.T @ old) ** 2 for new, old in zip(bases, self._bases, strict=True))
        self._variance, self._bases = left @ self._variance @ right.T + 1e-20, bases
