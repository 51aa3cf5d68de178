"""Plays sectors with the planner in the loop, and records every token that an upload could hold."""

import dataclasses
from collections.abc import Iterator

import numpy as np

from benchmarks.accuracy.recordings import Recording, concatenate_frames
from benchmarks.accuracy.replay import Replay
from polefuse.codec.bundle import load_bundle
from polefuse.planner.modes import PlanMode
from polefuse.planner.value import ASPECT_COUNT, NOT_GRANTED
from polefuse.simulation.scenario import WARM_UP_FRAMES
from polefuse.simulation.scenario_file import parse_scenario
from polefuse.simulation.world.sector_world import SectorWorld

FIRST_SEED = 1_300_000
INTERSECTION_COUNT = 16
# Bundle, Mbit/s for 25 intersections, and plan mode. Each sector is played at SITES_PER_SECTOR.
SITES = (
    *(
        ("compact", budget, PlanMode.NORMAL)
        for budget in (0.16, 0.22, 0.25, 0.35, 0.5, 0.8, 1.3, 2)
    ),
    *(("dense", budget, PlanMode.NORMAL) for budget in (3, 14, 20)),
    ("compact", 20, PlanMode.ECONOMY),
)
SITES_PER_SECTOR = 3


class Episode(Replay):
    """A replay that keeps the inputs of fusion and of both networks.

    Attributes:
        batches: By frame, the arguments of fuse_frame.
        tokens: By frame, a table of the tokens with a position at the poles whose upload arrived.
    """

    def __init__(self, scenario, recording, object_ids, mode):
        """object_ids is [frame, pole, encoder row], and negative for a false candidate."""
        super().__init__(scenario, recording, load_bundle(scenario.model.bundle))
        self.mode, self.batches, self.tokens = mode, [], []
        self._object_ids, self._allocations, self._pole_tables = object_ids, {}, {}

    def plan_frame(self, frame, reserved_bytes):
        plan = super().plan_frame(frame, reserved_bytes)
        if not plan.is_repeatable.any():
            self._allocations[frame] = self.policy.allocation, self.policy.slot_features
        return plan

    def select_tokens(self, frame, pole, grant):
        if len(grant.hint):
            self._pole_tables[pole] = self._describe_pole(frame, pole, grant)
        return super().select_tokens(frame, pole, grant)

    def fuse_batch(self, plan, batch):
        coverage, frame = self.planner.compute_coverage(plan, batch), batch.frame
        self.batches.append((*batch[:4], coverage))
        poles = np.flatnonzero(batch.is_complete & (plan.hint_lengths > 0))
        if len(poles) and frame >= WARM_UP_FRAMES:
            parts = [self._pole_tables[pole] for pole in poles]
            table = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
            is_sent = np.zeros(plan.token_rates.shape, np.bool_)
            is_sent[batch.pole_rows, batch.token_indices] = True
            table["is_sent"] = is_sent[table["pole"], table["index"]]
            if frame in self._allocations:
                table |= self._describe_slots(frame, table, is_sent)
            self.tokens.append(table)
        return super().fuse_batch(plan, batch)

    def _describe_pole(self, frame, pole, grant):
        view = self.images[frame][pole].view
        indices, features = self.selectors[pole].describe_view(frame, view, grant.hint)
        indices, features = indices[features[0] > 0], features.T[features[0] > 0]
        tokens = view.tokens[indices]
        object_ids = self._object_ids[frame, pole, tokens["source_row"]]
        false_keys = -2 - (pole << 32 | indices << 16 | tokens["track_id"])
        return {
            "frame": np.full(len(indices), frame),
            "pole": np.full(len(indices), pole),
            "index": indices,
            "rate": np.maximum(grant.token_rates[indices], grant.wildcard_rate),
            "key": np.where(object_ids >= 0, object_ids, false_keys),
            "token_features": features.astype(np.float16),
        }

    def _describe_slots(self, frame, table, is_sent):
        (senders, _, targets, candidates), slot_features = self._allocations.pop(frame)
        counts = senders["end_candidate"] - senders["first_candidate"]
        poles, information = np.arange(len(senders)).repeat(counts), candidates["information"]
        rows = np.full(is_sent.shape, -1)
        rows[poles, candidates["token_index"]] = np.arange(len(candidates))
        rows = rows[table["pole"], table["index"]]
        arrived = is_sent[poles, candidates["token_index"], None] * information
        totals, target_rows = np.zeros((len(targets), ASPECT_COUNT)), candidates["target"]
        np.add.at(totals, target_rows, arrived)
        shares = candidates["detection_probability"] * senders["arrival_probability"][poles]
        planned = (shares * (candidates["rate_index"] != NOT_GRANTED))[:, None] * information
        return {
            "slot_features": slot_features.T[target_rows[rows]].astype(np.float16),
            "information": information[rows],
            # From the slot's other tokens in this frame.
            "arrived_information": (totals[target_rows] - arrived)[rows].astype(np.float32),
            "planned_information": (targets["information"][target_rows] - planned)[rows],
        }


def play_episodes(index: int) -> Iterator[Episode]:
    """Yield the played episodes of sector number index."""
    generator = np.random.default_rng(FIRST_SEED + index)
    site = {
        "intersections": INTERSECTION_COUNT,
        "block_length_m": float(generator.choice([75, 100, 100, 100, 100, 150])),
    }
    cut = {"kind": "cut_poles", "pattern": "random", "fraction": 0.25, "at_s": 0}
    is_field = generator.random() < 0.85
    keys = {
        "seed": FIRST_SEED + index,
        "duration_s": 35,
        "traffic": {
            "mean_objects": generator.uniform(14, 26),
            "hazards_per_minute": 3,
            "condition": str(generator.choice(["clear", "rain", "night"], p=[0.7, 0.15, 0.15])),
            "behaviour": "rough" if is_field else "calm",
        },
        "sensors": {"profile": "field" if is_field else "standard"},
        "events": [cut] if generator.random() < 0.2 else [],
    }
    world = SectorWorld(scenario := parse_scenario(keys | {"site": site}), 0)
    frames = [world.advance_frame() for _ in range(WARM_UP_FRAMES + scenario.recorded_frame_count)]
    _, tokens, salience, locations, objects, hazards, sensors, *_ = zip(*frames, strict=True)
    truth = map(concatenate_frames, (objects, hazards))
    recording = Recording(
        world.layout, np.array(salience), np.array(locations), *truth, np.array(tokens)
    )
    object_ids = [
        item.sources["object_id"][item.candidates["source_index"]][item.candidate_indices]
        for item in sensors
    ]
    images: list[list] = []
    for position in generator.choice(len(SITES), SITES_PER_SECTOR, replace=False):
        bundle, budget_mbit_s, mode = SITES[position]
        site["budget_mbit_s"] = budget_mbit_s * INTERSECTION_COUNT / 25
        scenario = parse_scenario(keys | {"site": site, "model": {"bundle": bundle}})
        episode = Episode(scenario, recording, np.array(object_ids), mode)
        episode.images = [
            [dataclasses.replace(item, is_sent=False) for item in row] for row in images
        ]
        episode.run_frames()
        images = episode.images
        yield episode
