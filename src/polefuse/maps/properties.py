"""The properties of each kind of feature."""

from typing import Annotated, Final, Literal, get_args

from msgspec import Meta

from polefuse.config.site import Name, Record

DetectorKind = Literal["vehicle", "pedestrian"]
ClassName = Literal["car", "truck", "bus", "cyclist", "pedestrian"]
Movement = Literal["left", "through", "right", "u_turn"]
Mode = Literal["presence", "pulse"]
Number = Annotated[int, Meta(ge=1, le=255)]  # of a phase, a detector or a strategy
Bearing = Annotated[float, Meta(ge=0, le=360)]
Speed = Annotated[float, Meta(ge=0, le=100)]
Duration = Annotated[float, Meta(ge=0, le=255)]


class Properties(Record, frozen=True, kw_only=True):
    """What every feature may have. A stop line and an ignored area have nothing else."""

    name: Name | None = None


class ApproachProperties(Properties, frozen=True, kw_only=True):
    """The inbound lanes of one leg. Buses request priority only if it has priority_strategy."""

    phase: Number | None = None
    priority_strategy: Number | None = None


class LaneProperties(Properties, frozen=True, kw_only=True):
    """An inbound lane. Without phase, that of its approach applies."""

    movements: tuple[Movement, ...] = ("through",)
    phase: Number | None = None
    permissive_phase: Number | None = None  # during which it may also go, after yielding


class CrosswalkProperties(Properties, frozen=True, kw_only=True):
    """A crosswalk."""

    phase: Number | None = None


class DetectorProperties(Properties, frozen=True, kw_only=True):
    """Which road users in a zone call a detector, and when. Empty classes select by its kind."""

    detector: Number
    classes: tuple[ClassName, ...] = ()
    heading_deg: Bearing | None = None
    heading_tolerance_deg: Annotated[float, Meta(gt=0, le=180)] = 45.0
    min_speed_m_s: Speed | None = None
    max_speed_m_s: Speed | None = None
    # The time in which a vehicle reaches the stop line at its present speed.
    min_arrival_s: Duration | None = None
    max_arrival_s: Duration | None = None
    mode: Mode = "presence"
    delay_s: Duration = 0.0
    extension_s: Duration = 0.0
    # These two only describe the detector in the event log.
    phase: Number | None = None
    function: Name | None = None

    def __post_init__(self) -> None:
        for quantity in ("speed_m_s", "arrival_s"):
            lower, upper = getattr(self, f"min_{quantity}"), getattr(self, f"max_{quantity}")
            if upper is not None and (lower or 0) >= upper:
                raise ValueError(
                    f"max_{quantity} = {upper:g} must exceed min_{quantity} = {lower or 0:g}"
                )
        if self.mode == "pulse" and self.extension_s:
            raise ValueError('extension_s does not apply to mode = "pulse"')

    @property
    def needs_stop_line(self) -> bool:
        return self.min_arrival_s is not None or self.max_arrival_s is not None


PROPERTY_TYPES: Final[dict[str, type[Properties]]] = {
    "approach": ApproachProperties,
    "lane": LaneProperties,
    "stop_line": Properties,
    "crosswalk": CrosswalkProperties,
    "detector": DetectorProperties,
    "pedestrian_detector": DetectorProperties,
    "ignore": Properties,
}
CHOICES: Final = {
    "movements": get_args(Movement),
    "classes": get_args(ClassName),
    "mode": get_args(Mode),
}
# A file holds these as text with commas, because every editor can show that.
LIST_KEYS: Final = ("movements", "classes")
