"""Which candidate each of a pole's tokens describes."""

import numpy as np
from numpy.typing import NDArray

from polefuse.constants import TOKENS_PER_POLE
from polefuse.jit import internal_kernel, kernel
from polefuse.simulation.world.objects import RecordArray
from polefuse.simulation.world.random_numbers import derive_key, draw_uniform
from polefuse.simulation.world.sensors.model import SHUFFLED_ORDER, STABLE_ORDER

NO_CANDIDATE = -1
# A pole keeps following a missed candidate for this many frames, unless it needs the index.
_MAX_MISSED_FRAMES = 5
_SWAP_DISTANCE_M = 2.0
_SWAP_PROBABILITY = 0.05

_TRACK_DTYPE = np.dtype(
    [("key", np.int64), ("last_step", np.int64), ("candidate_index", np.int64)], align=True
)


def create_tracks(pole_count: int) -> RecordArray:
    """Return the [pole, token] state of poles that have seen nothing."""
    tracks = np.zeros((pole_count, TOKENS_PER_POLE), _TRACK_DTYPE)
    tracks["last_step"] = np.iinfo(np.int32).min
    return tracks


@internal_kernel
def _select_most_confident(candidates: RecordArray, is_selected: NDArray[np.bool_]) -> None:
    selected_count = 0
    for index in range(len(candidates)):
        rank = 0
        if len(candidates) > TOKENS_PER_POLE:
            for other in range(len(candidates)):
                rank += candidates[other].confidence > candidates[index].confidence
        is_selected[index] = max(rank, selected_count) < TOKENS_PER_POLE
        selected_count += is_selected[index]


@internal_kernel
def _find_candidate(candidates: RecordArray, key: int) -> int:
    """Return the index of key in the sorted candidates, or NO_CANDIDATE."""
    low, high = 0, len(candidates)
    while low < high:
        middle = (low + high) // 2
        if candidates[middle].key < key:
            low = middle + 1
        else:
            high = middle
    return low if low < len(candidates) and candidates[low].key == key else NO_CANDIDATE


@kernel
def _update_tracks(tracks: RecordArray, candidates: RecordArray, step: int) -> None:
    """Keep followed candidates at their indices, and give new ones the least recently used."""
    needs_index = np.empty(len(candidates), np.bool_)
    _select_most_confident(candidates, needs_index)
    for track in tracks:
        track.candidate_index = NO_CANDIDATE
        if step - track.last_step <= _MAX_MISSED_FRAMES + 1:
            index = _find_candidate(candidates, track.key)
            if index != NO_CANDIDATE and needs_index[index]:
                track.candidate_index, track.last_step = index, step
                needs_index[index] = False
    for index in range(len(candidates)):
        if needs_index[index]:
            oldest = tracks[0]
            for track in tracks:
                if track.last_step < oldest.last_step:
                    oldest = track
            oldest.key = candidates[index].key
            oldest.candidate_index, oldest.last_step = index, step


@internal_kernel
def _swap_close_tracks(tracks: RecordArray, candidates: RecordArray, key: int) -> None:
    for first in range(len(candidates)):
        if candidates[first].has_microphone:
            return  # sounds are sorted last
        for second in range(first):
            offset_x = candidates[first].x_m - candidates[second].x_m
            offset_y = candidates[first].y_m - candidates[second].y_m
            if offset_x**2 + offset_y**2 > _SWAP_DISTANCE_M**2:
                continue
            pair_key = derive_key(key, candidates[first].key)
            if draw_uniform(pair_key, candidates[second].key) < _SWAP_PROBABILITY:
                _swap_tracks(tracks, first, second)


@internal_kernel
def _swap_tracks(tracks: RecordArray, first_candidate: int, second_candidate: int) -> None:
    for first in tracks:
        if first.candidate_index != first_candidate:
            continue
        for second in tracks:
            if second.candidate_index == second_candidate:
                first.key, second.key = second.key, first.key
                first.candidate_index, second.candidate_index = second_candidate, first_candidate
                return


@kernel
def _sort_tracks(tracks: RecordArray, candidates: RecordArray) -> None:
    """Order the candidates by descending confidence, and equal ones, the sounds, by salience."""
    count = len(candidates)
    confidences, saliences = np.empty(count, np.float32), np.empty(count, np.float32)
    for index in range(count):
        candidate = candidates[index]
        confidences[index], saliences[index] = candidate.confidence, candidate.salience
    for track in tracks:
        track.candidate_index = NO_CANDIDATE
    # Counting ranks vectorizes, which a comparison sort does not.
    for index in range(count):
        confidence, salience, rank = confidences[index], saliences[index], 0
        for other in range(count):
            wins_tie = (saliences[other] == salience) & (other < index)
            wins_tie |= saliences[other] > salience
            is_tie = confidences[other] == confidence
            rank += (confidences[other] > confidence) | (is_tie & wins_tie)
        if rank < TOKENS_PER_POLE:
            tracks[rank].candidate_index = index


@internal_kernel
def _shuffle_tracks(tracks: RecordArray, key: int) -> None:
    for index in range(1, TOKENS_PER_POLE):
        track, other = tracks[index], tracks[int((index + 1) * draw_uniform(key, index))]
        track.candidate_index, other.candidate_index = other.candidate_index, track.candidate_index


@kernel
def assign_token_indices(
    tracks: RecordArray, candidates: RecordArray, poles: RecordArray, token_order: int, step: int
) -> None:
    """Set tracks[pole, token].candidate_index to an index into candidates, or NO_CANDIDATE."""
    end = 0
    for pole_row in range(len(poles)):
        start = end
        while end < len(candidates) and candidates[end].pole_row == pole_row:
            end += 1
        pole_tracks, pole_candidates = tracks[pole_row], candidates[start:end]
        key = derive_key(~poles[pole_row].key, step)
        if token_order == STABLE_ORDER:
            _update_tracks(pole_tracks, pole_candidates, step)
            _swap_close_tracks(pole_tracks, pole_candidates, key)
        else:
            _sort_tracks(pole_tracks, pole_candidates)
        if token_order == SHUFFLED_ORDER:
            _shuffle_tracks(pole_tracks, key)
        for track in pole_tracks:
            if track.candidate_index != NO_CANDIDATE:
                track.candidate_index += start
