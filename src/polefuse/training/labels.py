"""Recorded tokens with one label per token and field."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

UNLABELLED = -1

_BLOCK_COUNT = 50
_BLOCKS_PER_HELD_OUT_BLOCK = 10


class LabelledTokens(NamedTuple):
    """One row per token, with the true values in pole-local coordinates.

    The validity mask is part of each field: NaN or UNLABELLED marks a value that is unknown or
    that the token does not measure.
    """

    tokens: NDArray[np.float16]  # [token, token_width]
    modalities: NDArray[np.bool_]  # [token, modality]; all false for an unused token
    is_object: NDArray[np.int8]  # [token]: 1 real, 0 false candidate, or UNLABELLED
    class_index: NDArray[np.int8]  # [token]: index into CLASS_NAMES, or UNLABELLED
    position_xy_m: NDArray[np.float32]  # [token, 2]
    heading_rad: NDArray[np.float32]  # [token]
    radial_speed_m_s: NDArray[np.float32]  # [token], positive away from the pole
    bearing_rad: NDArray[np.float32]  # [token], for tokens that measure no position
    size_m: NDArray[np.float32]  # [token, 2]: length, width

    def select_rows(self, rows: NDArray[Any] | slice) -> "LabelledTokens":
        """Return the tokens and labels at rows (indices, a mask or a slice)."""
        columns: list[Any] = [column[rows] for column in self]
        return LabelledTokens(*columns)

    def split_held_out(self) -> tuple["LabelledTokens", "LabelledTokens"]:
        """Return the rows to fit on and the rows to validate on.

        Whole blocks are held out, because neighbouring rows may show one object in nearby frames.
        """
        blocks = np.arange(len(self.tokens)) * _BLOCK_COUNT // len(self.tokens)
        is_held_out = blocks % _BLOCKS_PER_HELD_OUT_BLOCK == _BLOCKS_PER_HELD_OUT_BLOCK // 2
        return self.select_rows(~is_held_out), self.select_rows(is_held_out)


def concatenate_labelled_tokens(batches: Sequence[LabelledTokens]) -> LabelledTokens:
    """Return the rows of all batches, in order."""
    return LabelledTokens(*(np.concatenate(columns) for columns in zip(*batches, strict=True)))
