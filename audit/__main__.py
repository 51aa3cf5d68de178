"""Records real clients of a site, and checks the recording. Exit status 1 means a violation."""

import argparse
import gc
import resource
import sys
from pathlib import Path

import uvloop

from audit.history import load_history
from audit.local_run import audit_scenario
from audit.recorder import DEFAULT_REREAD_INTERVAL_S, RecorderOptions, record_site
from audit.site_changes import load_commands
from audit.verdict import audit_history, report_verdict
from polefuse.client.event_stream import load_packed_format


def parse_shard(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise argparse.ArgumentTypeError(f"expected I/N with 0 <= I < N, got {text!r}")
    return index, count


def parse_period(text: str) -> tuple[float, float]:
    start_s, end_s = map(float, text.split(":"))
    return start_s, end_s


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="play a scenario on this machine, and audit it")
    run.add_argument("scenario", type=Path)
    run.add_argument("--output", type=Path, required=True, help="a new directory")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    record = commands.add_parser("record", help="record a running site")
    record.add_argument("recording", type=Path)
    record.add_argument("--site", type=Path, required=True)
    record.add_argument("--duration-s", type=float, required=True)
    record.add_argument("--start-time", type=float, help="Unix time of the first audited frame")
    record.add_argument("--shard", type=parse_shard, default=(0, 1), metavar="I/N")
    record.add_argument(
        "--clock-offset-ms", type=float, help="nodes' clock minus this machine's; default: measured"
    )
    record.add_argument("--adapters", action="store_true", help="also run both adapters")
    record.add_argument("--commands", type=Path, help='a file of "SECONDS SHELL_COMMAND" lines')
    record.add_argument("--reread-interval-s", type=float, default=DEFAULT_REREAD_INTERVAL_S)
    for command in (run, record):
        command.add_argument("--sample", type=int, help="intersections per sector; default: all")
    check = commands.add_parser("check", help="check a recording")
    check.add_argument("recording", type=Path)
    check.add_argument("--run", type=Path, help="output directory of `polefuse simulate load`")
    check.add_argument(
        "--outage",
        type=parse_period,
        action="append",
        default=[],
        metavar="FROM:TO",
        help="seconds from the first audited frame during which several nodes were faulty",
    )
    check.add_argument("--slow-sensors", action="store_true", help="sensors run below 10 Hz")
    return parser


def main() -> int:
    arguments = build_parser().parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    load_packed_format()  # Loading its kernels later would delay the recorder.
    gc.freeze()  # A collection that traverses the imported modules would delay the recorder.
    if arguments.command == "run":
        verdict = audit_scenario(
            arguments.scenario, arguments.output, arguments.sample, arguments.set
        )
        return report_verdict(*verdict, arguments.output / "verdict.json")
    if arguments.command == "check":
        gc.disable()  # The recording is acyclic, and has millions of objects.
        history = load_history(arguments.recording)
        history.outages_s, history.has_slow_sensors = arguments.outage, arguments.slow_sensors
        verdict = audit_history(history, arguments.run)
        return report_verdict(*verdict, arguments.recording.with_suffix(".verdict.json"))
    options = RecorderOptions(
        arguments.site,
        arguments.recording,
        arguments.duration_s,
        arguments.start_time,
        arguments.sample,
        arguments.shard,
        arguments.clock_offset_ms,
        arguments.adapters,
        load_commands(arguments.commands) if arguments.commands else [],
        arguments.reread_interval_s,
    )
    uvloop.run(record_site(options))
    return 0


if __name__ == "__main__":
    sys.exit(main())
