"""Labelled tokens from a seed that no bundle was fitted on."""

import functools

from polefuse.simulation.nonlinear_encoder import NonlinearEncoder
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.labelled_tokens import record_labelled_tokens
from polefuse.training.labels import concatenate_labelled_tokens


@functools.cache
def record_tokens(seed=7, is_nonlinear=False, frame_stride=10, profile="standard"):
    tables = {"site": {"intersections": 25}, "sensors": {"profile": profile}}
    tables["traffic"] = {"behaviour": "rough" if profile == "field" else "calm"}
    scenario = parse_scenario({"seed": seed, "duration_s": 10} | tables)
    encoder = NonlinearEncoder() if is_nonlinear else None
    return record_labelled_tokens(scenario, frame_stride, encoder)


def record_both_worlds():
    return concatenate_labelled_tokens([record_tokens(), record_tokens(profile="field")])


def get_used_tokens(token_count):
    labels = record_tokens()
    return labels.tokens[labels.modalities.any(axis=1)][:token_count]
