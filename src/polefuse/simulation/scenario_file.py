"""Loading and validation of scenario files and --set overrides."""

import difflib
import re
from collections.abc import Iterator, Sequence
from math import inf
from pathlib import Path
from typing import Any, get_args

import msgspec

from polefuse.codec.bundle import BUILT_IN_NAMES
from polefuse.config.files import decode_toml
from polefuse.constants import FRAMES_PER_SECOND
from polefuse.errors import InputError
from polefuse.simulation.replay.scenario import adapt_to_recording
from polefuse.simulation.scenario import (
    DegradePoles,
    Event,
    KillNode,
    KillZone,
    Scenario,
    SiteEvent,
    SkewClock,
)

BUILT_IN_DIRECTORY = Path(__file__).parent / "scenarios"
DEFAULT_SCENARIO_NAME = "quickstart"
MAX_SCENARIO_FILE_BYTES = 1 << 20

_EVENT_TYPES = {str(kind.__struct_config__.tag): kind for kind in get_args(Event)}
_DEGRADATION_KEY_MODES = {"angle_deg": "misaligned", "offset_m": "misaligned", "delay_ms": "stale"}
_VALIDATION_MESSAGE = re.compile(r"(?P<problem>.*?)(?: - at `\$\.?(?P<key>.*)`)?", re.DOTALL)
_FIELD_PROBLEM = re.compile(r"Object (contains unknown|missing required) field `(.*)`", re.DOTALL)

Document = dict[str, Any]


def list_built_in_names() -> list[str]:
    return sorted(path.stem for path in BUILT_IN_DIRECTORY.glob("*.toml"))


def load_scenario(source: str | Path | None = None, overrides: Sequence[str] = ()) -> Scenario:
    """Load source, a TOML path or a built-in name, and apply the KEY=VALUE overrides.

    Relative paths are resolved against the file's directory, or against the working directory
    when an override supplies them.
    """
    path = _find_scenario_path(DEFAULT_SCENARIO_NAME if source is None else str(source))
    is_replay = any(override.startswith("sensors.recording") for override in overrides)
    document = {} if source is None and is_replay else _read_document(path)
    _resolve_paths(document, path.absolute().parent)
    for override in overrides:
        _apply_override(document, override)
    _resolve_paths(document, Path.cwd())
    return parse_scenario(document)


def parse_scenario(document: Document) -> Scenario:
    """Validate document, a decoded scenario file. InputError names the invalid key."""
    try:
        scenario = msgspec.convert(document, Scenario)
    except msgspec.ValidationError as error:
        raise InputError(_describe_validation_error(document, str(error))) from None
    if (latency_ms := scenario.sensors.latency_ms) and latency_ms[0] > latency_ms[1]:
        raise InputError(f"sensors.latency_ms = {list(latency_ms)}: expected [minimum, maximum]")
    sensors = scenario.sensors
    has_delayed_images = sensors.recording or (sensors.frame_rate_hz or inf) < FRAMES_PER_SECOND
    if scenario.generator == "batched" and has_delayed_images:
        raise InputError(
            'generator = "batched": needs a new image in every frame, so it supports neither '
            f"sensors.recording nor sensors.frame_rate_hz below {FRAMES_PER_SECOND}"
        )
    if scenario.sensors.recording is not None:
        scenario = adapt_to_recording(scenario, document)
    for index, event in enumerate(scenario.events):
        _validate_event(scenario, event, f"events[{index}]")
    events = [item for event in scenario.events for item in _expand_event(scenario, event)]
    return msgspec.structs.replace(scenario, events=tuple(events))


def _expand_event(scenario: Scenario, event: Event) -> list[Event]:
    if not isinstance(event, KillZone):
        return [event]
    return [
        KillNode(at_s=event.at_s, duration_s=event.duration_s, node=node, disk=event.disk)
        for node in range(scenario.cluster.nodes)
        if scenario.cluster.get_zone(node) == event.zone
    ]


def _find_scenario_path(source: str) -> Path:
    path = Path(source)
    if source in list_built_in_names() and not path.is_file():
        return BUILT_IN_DIRECTORY / f"{source}.toml"
    return path


def _read_document(path: Path) -> Document:
    try:
        with path.open("rb") as file:
            content = file.read(MAX_SCENARIO_FILE_BYTES + 1)
    except OSError as error:
        names = ", ".join(list_built_in_names())
        raise InputError(f"{path}: {error.strerror} (built-in scenarios: {names})") from None
    if len(content) > MAX_SCENARIO_FILE_BYTES:
        raise InputError(f"{path}: exceeds the limit of {MAX_SCENARIO_FILE_BYTES} bytes")
    try:
        return decode_toml(content.decode("utf-8-sig"), dict)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: not valid UTF-8 TOML: {error}") from None


def _resolve_paths(document: Document, base_directory: Path) -> None:
    for table, key in _iterate_path_keys(document):
        value = table.get(key) if isinstance(table, dict) else None
        if isinstance(value, str) and value and (key != "bundle" or value not in BUILT_IN_NAMES):
            table[key] = str(base_directory / value)


def _iterate_path_keys(document: Document) -> Iterator[tuple[Any, str]]:
    yield document.get("model"), "bundle"
    yield document.get("traffic"), "trajectories"
    yield document.get("sensors"), "recording"
    yield document.get("radio"), "delay_trace"
    if isinstance(events := document.get("events"), list):
        for event in events:
            yield event, "delay_trace"
            yield event, "bundle"


def _apply_override(document: Document, override: str) -> None:
    dotted_key, separator, text = (part.strip() for part in override.partition("="))
    if not separator or not dotted_key:
        raise InputError(f"--set {override!r}: expected KEY=VALUE, such as site.budget_mbit_s=0.5")
    *parent_keys, last_key = dotted_key.replace("[", ".").replace("]", "").split(".")
    try:
        parent: Any = document
        for key in parent_keys:
            parent = parent[int(key)] if isinstance(parent, list) else parent.setdefault(key, {})
        parent[int(last_key) if isinstance(parent, list) else last_key] = _parse_value(text)
    except (AttributeError, IndexError, TypeError, ValueError):
        raise InputError(f"--set {dotted_key!r}: unknown key") from None


def _parse_value(text: str) -> Any:
    """Return text as a TOML value, or as a string if it is not one."""
    try:
        return decode_toml(f"value = {text}", dict)["value"]
    except (ValueError, RecursionError):
        return text


def _describe_validation_error(document: Document, message: str) -> str:
    parts = _VALIDATION_MESSAGE.fullmatch(message)
    assert parts is not None
    key = parts["key"] or ""
    value, schema = _look_up_key(document, key)
    if field_problem := _FIELD_PROBLEM.fullmatch(parts["problem"]):
        name = repr(field_problem[2])[1:-1]
        field_key = f"{key}.{name}".removeprefix(".")
        if field_problem[1] == "missing required":
            return f"{field_key}: required key is missing"
        names = [field.encode_name for field in msgspec.structs.fields(schema)]
        candidates = difflib.get_close_matches(name, names, n=1)
        hint = f"did you mean {candidates[0]}?" if candidates else f"keys: {', '.join(names)}"
        return f"{field_key}: unknown key ({hint})"
    problem = parts["problem"].replace("`", "").replace(" | null", "").replace("object", "table")
    if key.endswith(".kind"):
        problem = f"expected one of {', '.join(_EVENT_TYPES)}"
    elif key.endswith(".node"):
        problem = 'expected a node index, "primary:SECTOR" or "standby:SECTOR"'
    elif problem.startswith("Invalid enum"):
        choices = get_args(schema)
        if type(None) in choices:
            choices = get_args(choices[0])
        problem = f"expected one of {', '.join(choices)}"
    return f"{key} = {value!r:.60}: {problem[0].lower()}{problem[1:]}"


def _look_up_key(document: Document, key: str) -> tuple[Any, Any]:
    """Return the value and the declared type at key, such as "events[0].node"."""
    value: Any = document
    schema: Any = Scenario
    for part in re.findall(r"\w+", key):
        if part.isdigit():
            value = value[int(part)]
            kind = str(value.get("kind")) if isinstance(value, dict) else ""
            schema = _EVENT_TYPES.get(kind, Scenario)
        else:
            value = value[part]
            field_types = {
                field.encode_name: field.type for field in msgspec.structs.fields(schema)
            }
            schema = field_types.get(part)
    return value, schema


def _validate_event(scenario: Scenario, event: Event, key: str) -> None:
    last_sector = scenario.sector_count - 1
    sector = getattr(event, "sector", None)
    if sector is not None and sector > last_sector:
        raise InputError(f"{key}.sector = {sector}: expected a sector from 0 to {last_sector}")
    last_node = scenario.cluster.nodes - 1
    for name in ("node", "by"):
        node = getattr(event, name, None)
        if isinstance(node, int) and node > last_node:
            raise InputError(f"{key}.{name} = {node}: expected a node from 0 to {last_node}")
        if isinstance(node, str) and int(node.partition(":")[2]) > last_sector:
            raise InputError(f"{key}.{name} = {node!r}: expected a sector from 0 to {last_sector}")
    if isinstance(event, KillZone) and event.zone > (last_zone := scenario.cluster.zones - 1):
        raise InputError(f"{key}.zone = {event.zone}: expected a zone from 0 to {last_zone}")
    if isinstance(event, SiteEvent) and event.duration_s is not None:
        raise InputError(f"{key}.duration_s: {event.kind} is permanent and takes no duration")
    if isinstance(event, DegradePoles):
        for name, mode in _DEGRADATION_KEY_MODES.items():
            if event.mode != mode and getattr(event, name) != getattr(DegradePoles(), name):
                raise InputError(f"{key}.{name}: requires mode = {mode!r}, not {event.mode!r}")
    if isinstance(event, SkewClock) and (event.node is None) == (event.pole_fraction is None):
        raise InputError(f"{key}: skew_clock requires exactly one of node and pole_fraction")
