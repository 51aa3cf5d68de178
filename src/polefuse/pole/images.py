"""The images of a pole's sensors, and what they offer to the upload of one frame."""

import itertools
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.pole.encoder import EncodedFrame
from polefuse.pole.overlap import find_duplicates
from polefuse.pole.tracker import LIKELY_SALIENCE, TrackedView
from polefuse.pole.tracks import NO_ROW
from polefuse.wire.field_of_view import find_inner_points
from polefuse.wire.view_code import (
    AGE_STEP_NS,
    MAX_EVIDENCE_AGE_NS,
    MAX_VIEW_AGE_NS,
    TRUNCATED_FLAG,
    ViewState,
    encode_new_image,
)

# Two sensors' tokens of one road user are at most about this far apart.
_MAX_PAIR_DISTANCE_M: Final = 2.0


@dataclass(slots=True)
class Image:
    """A distinct view of one sensor, each token of which is sent in at most one frame."""

    encoded: EncodedFrame
    rows: NDArray[np.int64]  # the used ones
    checksum: int  # 0 without a used token
    capture_ns: int  # on the group clock, like arrival_ns
    arrival_ns: int
    is_readable: bool = True
    must_change: bool = False  # see TrackedView.changing_mask
    lacks_objects: bool = False  # the agent has no token for one that the encoder reported
    is_repeated: bool = False
    is_sent: bool = False
    # [token index]: what is left to send after an upload that could not hold all likely objects.
    is_pending: NDArray[np.bool_] | None = None

    @property
    def is_truncated(self) -> bool:
        """Whether the encoder or the agent has left out a likely object."""
        return self.lacks_objects or self.encoded.is_truncated

    def get_state(self, frame_ns: int) -> ViewState:
        """Return what the image offers to the frame whose capture time is frame_ns."""
        if not self.is_readable:
            return ViewState.MEANINGLESS
        if (age_ns := frame_ns - self.capture_ns) <= MAX_VIEW_AGE_NS:
            return ViewState.NO_NEW_IMAGE if self.is_sent else ViewState.NEW_IMAGE
        if frame_ns - self.arrival_ns > MAX_VIEW_AGE_NS:
            return ViewState.FROZEN if self.is_repeated else ViewState.OUTDATED
        # The next image of a slow sensor has the same delay, and is not overdue yet.
        was_usable = self.arrival_ns - self.capture_ns <= MAX_VIEW_AGE_NS
        is_valid = was_usable and age_ns < MAX_EVIDENCE_AGE_NS
        return ViewState.NO_NEW_IMAGE if is_valid else ViewState.OUTDATED


class PoleView(NamedTuple):
    """The state of all sensors of a pole at one time."""

    sources: tuple[Image | ViewState, ...]  # [sensor]: its newest image, or why it has none
    view: TrackedView | None  # holds every image of sources that can still be sent

    def list_states(self, frame_ns: int) -> list[ViewState]:
        """Return what each sensor offers to the frame whose capture time is frame_ns."""
        return [
            source.get_state(frame_ns) if isinstance(source, Image) else source
            for source in self.sources
        ]

    def is_partly_blind(self, frame_ns: int) -> bool:
        """Return whether some sensors can see at frame_ns, and others cannot."""
        states = self.list_states(frame_ns)
        return min(states) <= ViewState.NO_NEW_IMAGE < max(states)

    def list_unsent_images(self, frame_ns: int) -> dict[int, Image]:
        """Return, by sensor, the images that have tokens for the frame captured at frame_ns."""
        return {
            sensor: source
            for sensor, source in enumerate(self.sources)
            if isinstance(source, Image) and source.get_state(frame_ns) == ViewState.NEW_IMAGE
        }


def retain_pending_tokens(
    images: Mapping[int, Image], view: TrackedView, is_pending: NDArray[np.bool_]
) -> None:
    """Offer the token indices in is_pending again, until a newer image replaces theirs."""
    for sensor, image in images.items():
        image.is_pending = is_pending & (view.sources["sensor"] == sensor)
        image.is_sent = not image.is_pending.any()


def _withhold_sent_tokens(view: TrackedView, sensor: int, image: Image) -> TrackedView:
    """Return view without the tokens of image that are not pending."""
    if image.is_pending is None:
        return view
    tokens, sources = view.tokens.copy(), view.sources.copy()
    is_done = (sources["sensor"] == sensor) & (tokens["source_row"] != NO_ROW) & ~image.is_pending
    sources["is_held"] |= is_done
    tokens["source_row"][is_done], tokens["salience"][is_done] = NO_ROW, 0
    return view._replace(tokens=tokens, sources=sources)


def _order_tokens(
    salience: NDArray[np.float32], location_xy_m: NDArray[np.float32], sensors: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the rows by salience. If not all likely ones fit, each object's first one leads."""
    order = np.argsort(-salience, kind="stable")
    likely = order[salience[order] >= LIKELY_SALIENCE]
    if len(likely) <= TOKENS_PER_POLE:
        return order
    positions_m = location_xy_m[likely] @ [1, 1j]
    distances_m = np.abs(positions_m[:, None] - positions_m)
    is_second = np.zeros(len(likely), np.bool_)
    groups = [np.flatnonzero(sensors[likely] == sensor) for sensor in np.unique(sensors[likely])]
    for first_rows, second_rows in itertools.combinations(groups, 2):
        # Only mutually nearest tokens pair, so a pedestrian beside a car is not taken for the car.
        block_m = distances_m[np.ix_(first_rows, second_rows)]
        nearest, is_near = block_m.argmin(axis=1), block_m.min(axis=1) < _MAX_PAIR_DISTANCE_M
        is_paired = is_near & (block_m.argmin(axis=0)[nearest] == np.arange(len(first_rows)))
        is_second[np.maximum(first_rows, second_rows[nearest])[is_paired]] = True
    order[: len(likely)] = likely[np.argsort(is_second, kind="stable")]
    return order


def combine_images(
    images: Mapping[int, Image],
) -> tuple[EncodedFrame, NDArray[np.int64], NDArray[np.int64], int]:
    """Return the most salient tokens of images, which are by sensor, as one view.

    Also return its used rows, each row's sensor, and the mask of sensors that lose a likely object.
    """
    if len(images) == 1:
        [(sensor, image)] = images.items()
        return image.encoded, image.rows, np.full(TOKENS_PER_POLE, sensor), 0
    parts = [[array[image.rows] for array in image.encoded[:3]] for image in images.values()]
    tokens, salience, location_xy_m = map(np.concatenate, zip(*parts, strict=True))
    sensors = np.repeat(list(images), [len(image.rows) for image in images.values()])
    order = _order_tokens(salience, location_xy_m, sensors)
    kept, dropped = order[:TOKENS_PER_POLE], order[TOKENS_PER_POLE:]
    dropped_mask = np.bitwise_or.reduce(1 << sensors[dropped[salience[dropped] >= LIKELY_SALIENCE]])
    padded = np.zeros((TOKENS_PER_POLE, tokens.shape[1]), tokens.dtype)
    padded[: len(kept)] = tokens[kept]
    encoded = EncodedFrame(padded, salience[kept], location_xy_m[kept])
    return encoded, np.arange(len(kept)), sensors[kept], int(dropped_mask)


def take_view(pole_view: PoleView, frame_ns: int) -> tuple[int, TrackedView | None]:
    """Return the view code of an upload for frame_ns, and the images that have not been sent.

    The code has the age of the newest of them.
    """
    states, view = pole_view.list_states(frame_ns), pole_view.view
    age_codes, is_truncated = {}, False
    for sensor, source in enumerate(pole_view.sources):
        if not isinstance(source, Image) or states[sensor] > ViewState.NO_NEW_IMAGE:
            is_truncated = True
            continue
        is_truncated |= source.is_truncated
        if states[sensor] == ViewState.NEW_IMAGE:
            source.is_sent, view = True, view and _withhold_sent_tokens(view, sensor, source)
            age_codes[sensor] = encode_new_image(frame_ns - source.capture_ns, False)
    if not age_codes or view is None:
        state = max(min(states), ViewState.NO_NEW_IMAGE)
        return state | (is_truncated and state == ViewState.NO_NEW_IMAGE) * TRUNCATED_FLAG, None
    code = min(age_codes.values())
    if len(states) > 1:
        lag_steps = {key: age - code for key, age in age_codes.items()}
        blind_masks = _compute_blind_masks(view, pole_view.sources)
        view = _select_images(view, states, lag_steps, blind_masks)
        _withhold_doubtful_tokens(view, pole_view.sources, frame_ns, blind_masks)
    return code | is_truncated * TRUNCATED_FLAG, view


def _compute_blind_masks(
    view: TrackedView, images: tuple[Image | ViewState, ...]
) -> NDArray[np.int64]:
    """Return, per token index, a bit for each sensor whose declared polygons all exclude it."""
    tokens = view.tokens if view.newest_tokens is None else view.newest_tokens
    masks = np.zeros(len(tokens), np.int64)
    for sensor, image in enumerate(images):
        if isinstance(image, Image) and (field_m := image.encoded.field_of_view_m):
            faced = [find_inner_points(item, tokens["position_m"]) for item in {*field_m} if item]
            masks |= np.logical_not(np.any(faced, axis=0)) << sensor
    return masks


def _select_images(
    view: TrackedView,
    states: list[ViewState],
    lag_steps: Mapping[int, int],
    blind_masks: NDArray[np.int64],
) -> TrackedView:
    """Return view with the tokens of the sensors in lag_steps only, and without duplicates."""
    tokens, sources = view.tokens.copy(), view.sources.copy()
    sensors, is_used = sources["sensor"], tokens["source_row"] != NO_ROW
    token_states = np.array(states)[sensors]
    sources["is_held"] |= is_used & (token_states == ViewState.NO_NEW_IMAGE)
    sources["is_held"] &= token_states <= ViewState.NO_NEW_IMAGE
    sources["lag_steps"] = np.array([lag_steps.get(key, 0) for key in range(len(states))])[sensors]
    is_withheld = token_states != ViewState.NEW_IMAGE
    tokens["source_row"][is_withheld] = NO_ROW
    is_duplicate = find_duplicates(tokens, sources, blind_masks)
    sources["is_held"] |= is_duplicate
    sources["is_duplicate"] = is_duplicate
    is_withheld |= is_duplicate
    tokens["source_row"][is_withheld], tokens["salience"][is_withheld] = NO_ROW, 0
    return view._replace(tokens=tokens, sources=sources)


def _withhold_doubtful_tokens(
    view: TrackedView,
    images: tuple[Image | ViewState, ...],
    frame_ns: int,
    blind_masks: NDArray[np.int64],
) -> None:
    """Remove from view the doubtful tokens of candidates that another sensor holds as likely.

    Fusion cannot tell two cameras of a pole apart, so such a token would deny the other camera's.
    """
    if view.newest_tokens is None:
        return
    tokens, sources = view.newest_tokens.copy(), view.sources.copy()
    is_likely, is_sent = tokens["salience"] >= LIKELY_SALIENCE, view.tokens["source_row"] != NO_ROW
    tokens["source_row"][~(is_sent | sources["is_held"] & is_likely)] = NO_ROW
    ages_ns = [frame_ns - item.capture_ns if isinstance(item, Image) else 0 for item in images]
    age_steps = np.clip(ages_ns, 0, MAX_EVIDENCE_AGE_NS) // AGE_STEP_NS
    sources["lag_steps"] = age_steps[sources["sensor"]]
    is_duplicate = is_sent & ~is_likely & find_duplicates(tokens, sources, blind_masks)
    view.sources["is_held"] |= is_duplicate
    view.tokens["source_row"][is_duplicate], view.tokens["salience"][is_duplicate] = NO_ROW, 0
