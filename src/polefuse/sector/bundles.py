"""The model bundles of a sector, whose poles use several during a rollout."""

from collections.abc import Mapping
from typing import Final

import numpy as np
from numpy.typing import NDArray

from polefuse.codec.bundle import ModelBundle
from polefuse.codec.decoding import decode_measurements
from polefuse.codec.measurements import Measurements
from polefuse.jit import nonallocating_kernel
from polefuse.sector.settings import SectorSettings
from polefuse.wire.hello import compute_bundle_tag
from polefuse.wire.long_range import derive_long_range_bundle
from polefuse.wire.plan import Plan
from polefuse.wire.upload_batch import UploadBatch

# A codec key is twice a bundle's tag, plus 1 for its long-range code.
_NO_CODEC_KEY: Final = -2


@nonallocating_kernel
def _find_common_codec_key(
    has_body: NDArray[np.bool_],
    bundle_tags: NDArray[np.int64],
    is_long_range: NDArray[np.bool_],
    ignored_masks: tuple[NDArray[np.bool_], NDArray[np.bool_]],
) -> int:
    """Return the key of all poles with has_body; _NO_CODEC_KEY if they differ or one is ignored."""
    common_key, count = _NO_CODEC_KEY, 0
    for pole in range(len(has_body)):
        if has_body[pole]:
            key = 2 * bundle_tags[pole] + is_long_range[pole]
            if ignored_masks[0][pole] or ignored_masks[1][pole] or (count and key != common_key):
                return _NO_CODEC_KEY
            common_key, count = key, count + 1
    return common_key


class SectorBundles:
    """site_bundle serves settings that name no bundle. loaded is by hash, and may grow."""

    def __init__(self, site_bundle: ModelBundle, loaded: Mapping[str, ModelBundle] = {}) -> None:
        self._site_bundle, self._loaded = site_bundle, loaded

    def list_hashes(self, settings: SectorSettings) -> tuple[str, ...]:
        """Return the hash of the model of settings, then those that poles may still use."""
        return settings.sector.bundle_hashes or (self._site_bundle.hash,)

    def get_model(self, settings: SectorSettings) -> ModelBundle:
        """Return the bundle that fuses and plans under settings: the first that is loaded."""
        bundles = filter(None, map(self._loaded.get, self.list_hashes(settings)))
        return next(bundles, self._site_bundle)

    def find_bundle(self, tag: int) -> ModelBundle | None:
        """Return the bundle that tag names, or None if this node lacks it."""
        for bundle in self._site_bundle, *self._loaded.values():
            if compute_bundle_tag(bundle.hash) == tag:
                return bundle
        return None

    def decode_uploads(
        self,
        uploads: UploadBatch,
        plan: Plan,
        ignored_masks: tuple[NDArray[np.bool_], NDArray[np.bool_]],
    ) -> tuple[UploadBatch, Measurements]:
        """Decode each pole's tokens with the codec that its grant in plan names.

        Return uploads in the order of the measurements, without the poles of either of
        ignored_masks, and those whose bundle is missing.
        """
        codecs = plan.bundle_tags, plan.is_long_range
        if bundle := self._find_codec(
            _find_common_codec_key(uploads.has_body, *codecs, ignored_masks)
        ):
            tokens = uploads.log, uploads.payload_offsets, uploads.rates
            return uploads, decode_measurements(bundle, *tokens)
        codec_keys = 2 * plan.bundle_tags + plan.is_long_range
        codec_keys[np.logical_or(*ignored_masks)] = _NO_CODEC_KEY
        keys = set(codec_keys[uploads.has_body].tolist())
        has_body, order = uploads.has_body.copy(), np.zeros(0, np.int64)
        parts = [decode_measurements(self._site_bundle, uploads.log, order, order)]
        for key in sorted(keys):
            if bundle := self._find_codec(key):
                rows = np.flatnonzero(codec_keys[uploads.pole_rows] == key)
                offsets, rates = uploads.payload_offsets[rows], uploads.rates[rows]
                parts.append(decode_measurements(bundle, uploads.log, offsets, rates))
                order = np.append(order, rows)
            else:
                has_body &= codec_keys != key
        ordered = uploads._replace(
            pole_rows=uploads.pole_rows[order],
            token_indices=uploads.token_indices[order],
            rates=uploads.rates[order],
            payload_offsets=uploads.payload_offsets[order],
            lags_s=uploads.lags_s[order],
            has_body=has_body,
            is_complete=uploads.is_complete & has_body,
        )
        return ordered, Measurements._make(map(np.concatenate, zip(*parts, strict=True)))

    def _find_codec(self, codec_key: int) -> ModelBundle | None:
        tag, is_long_range = divmod(codec_key, 2)
        bundle = self.find_bundle(tag)
        return derive_long_range_bundle(bundle) if bundle and is_long_range else bundle
