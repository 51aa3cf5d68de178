"""Changes one choice of the simulated world at a time: `python -m experiments.world_sensitivity`.

Every token is fused, without planner or radio, and nothing is fitted again.
"""

from functools import partial

from experiments.offline_fusion import (
    REPORTING_SEEDS,
    create_world,
    generate_uploads,
    score_transcoder,
)
from polefuse.codec.bundle import load_bundle
from polefuse.codec.decoding import read_measurements
from polefuse.evaluation.scoring import compute_accuracy, sum_counts
from polefuse.simulation.world.sensors.model import SENSOR_PROFILES, SHUFFLED_ORDER, SensorModel
from polefuse.simulation.world.traffic.model import TRAFFIC_BEHAVIOURS, TrafficModel

# The arguments of create_world.
VARIANTS: dict[str, dict] = {
    "none": {},
    "turns are not defensive": {"traffic_model": TrafficModel(has_defensive_turns=False)},
    "rough traffic": {"traffic_model": TRAFFIC_BEHAVIOURS["rough"]},
    "false candidates move": {"sensor_model": SensorModel(moving_false_candidate_share=0.6)},
    "indices are permuted": {"sensor_model": SensorModel(token_order=SHUFFLED_ORDER)},
    "field sensors": {"sensor_model": SENSOR_PROFILES["field"]},
}


def main() -> None:
    bundle = load_bundle("compact")
    transcode = partial(read_measurements, bundle)
    print("Change | accuracy | mAP | hazard AP")
    for name, arguments in VARIANTS.items():
        worlds = (create_world(seed, **arguments) for seed in REPORTING_SEEDS)
        counts = [
            score_transcoder(world.layout, list(generate_uploads(world)), bundle, transcode)
            for world in worlds
        ]
        score = compute_accuracy(sum_counts(counts))
        print(f"{name} | {score.accuracy:.1f} | {score.mean_ap:.1f} | {score.hazard_ap:.1f}")


if __name__ == "__main__":
    main()
