"""A result as the JSON form of an SAE J3224 Sensor Data Sharing Message."""

import cmath
import itertools
import math
from datetime import UTC, datetime
from enum import StrEnum
from typing import Any, Final

from polefuse.adapters.ambiguity import list_possible_classes, select_objects
from polefuse.config.topology import Centre
from polefuse.results.schema import DetectedObject, Result

_MESSAGE_ID: Final = 41
_VULNERABLE_CLASSES: Final = frozenset(("cyclist", "pedestrian"))
# BasicVehicleClass: a passenger vehicle, a truck and a transit vehicle, each of unknown type.
_VEHICLE_CLASS_CODES: Final = {"car": 10, "truck": 25, "bus": 50}
_MAX_WIDTH_CM: Final = 1023
_MAX_LENGTH_CM: Final = 4095
_RADIUS_STEP_M: Final = 0.1
_MAX_RADIUS_STEPS: Final = 200
_MESSAGE_COUNT_MODULUS: Final = 128
_OBJECT_ID_MODULUS: Final = 2**16
MAX_OBJECT_COUNT: Final = 256
_COORDINATE_STEPS_PER_DEGREE: Final = 10**7
_OFFSET_STEP_M: Final = 0.1
_SPEED_STEP_M_S: Final = 0.02
_MAX_SPEED_STEPS: Final = 8190  # 8191 means unavailable
# Below this speed, the direction of the velocity is noise, and the body's orientation is sent.
_MIN_MOVING_SPEED_M_S: Final = 0.2
_HEADING_STEP_COUNT: Final = 28_800  # of 0.0125 degrees, clockwise from north
_UNAVAILABLE_ACCURACY: Final = {"semiMajor": 255, "semiMinor": 255, "orientation": 65535}
# The 95% radius of a circular Gaussian, in standard deviations.
_CONFIDENCE_SIGMAS: Final = 2.45
_CONFIDENCE_BY_RADIUS_M: Final = {
    0.1: "a10cm",
    0.2: "a20cm",
    0.5: "a50cm",
    1: "a1m",
    2: "a2m",
    5: "a5m",
    10: "a10m",
    20: "a20m",
    math.inf: "unavailable",
}


class MessageFormat(StrEnum):
    JER = "jer"  # the JSON encoding rules (ITU-T X.697) applied to SAE J2735
    ODE = "ode"  # USDOT's Operational Data Environment, which also names the message's type


def _classify_position_confidence(item: DetectedObject) -> str:
    xx, xy, yy = item.covariance_m2
    radius_m = _CONFIDENCE_SIGMAS * math.sqrt((xx + yy) / 2 + math.hypot((xx - yy) / 2, xy))
    return next(name for limit_m, name in _CONFIDENCE_BY_RADIUS_M.items() if radius_m <= limit_m)


def _convert_object(item: DetectedObject, object_id: int) -> dict[str, Any]:
    # The speed has no sign, so the heading must be the direction of motion.
    speed_m_s, heading_rad = cmath.polar(complex(item.vx_m_s, item.vy_m_s))
    if speed_m_s < _MIN_MOVING_SPEED_M_S:
        speed_m_s, heading_rad = 0, item.heading_rad
    heading_turns = 0.25 - heading_rad / math.tau
    speed_steps = round(speed_m_s / _SPEED_STEP_M_S)
    return {
        "objType": "vehicle"
        if _VULNERABLE_CLASSES.isdisjoint(list_possible_classes(item))
        else "vru",
        "objTypeCfd": max(1, round(100 * item.score)),  # 0 means unknown
        "objectID": object_id,
        "measurementTime": 0,
        "timeConfidence": "unavailable",
        # The standard's axes are north, east, down.
        "pos": {
            "offsetX": round(item.y_m / _OFFSET_STEP_M),
            "offsetY": round(item.x_m / _OFFSET_STEP_M),
        },
        "posConfidence": {"pos": _classify_position_confidence(item), "elevation": "unavailable"},
        "speed": min(speed_steps, _MAX_SPEED_STEPS),
        "speedConfidence": "unavailable",
        "heading": round(heading_turns * _HEADING_STEP_COUNT) % _HEADING_STEP_COUNT,
        "headingConf": "unavailable",
    }


def _convert_class_and_size(item: DetectedObject) -> dict[str, Any]:
    classes = [name for name in list_possible_classes(item) if name in _VULNERABLE_CLASSES]
    if classes:
        # The size of an object that only may be or hide such a road user says nothing about it.
        details: dict[str, Any] = {
            "basicType": "aPEDALCYCLIST" if classes[0] == "cyclist" else "aPEDESTRIAN"
        }
        if item.class_name in _VULNERABLE_CLASSES:
            radius_steps = round(max(item.length_m, item.width_m) / 2 / _RADIUS_STEP_M)
            details["radius"] = min(radius_steps, _MAX_RADIUS_STEPS)
        return {"detVRU": details}
    size = {
        "width": min(round(100 * item.width_m), _MAX_WIDTH_CM),
        "length": min(round(100 * item.length_m), _MAX_LENGTH_CM),
    }
    return {"detVeh": {"size": size, "vehicleClass": _VEHICLE_CLASS_CODES[item.class_name]}}


def _convert_time(unix_ms: int) -> dict[str, int]:
    time = datetime.fromtimestamp(unix_ms // 1000, UTC)
    fields = {name: getattr(time, name) for name in ("year", "month", "day", "hour", "minute")}
    return fields | {"second": unix_ms % 60_000, "offset": 0}  # DSecond counts milliseconds


class SdsmEncoder:
    """Encodes one intersection's results, giving each object a stable 16-bit ID."""

    def __init__(self, min_score: float, message_format: MessageFormat = MessageFormat.JER) -> None:
        self._message_format = message_format
        self._min_score = min_score
        self._message_counter = itertools.count()
        self._object_counter = itertools.count()
        self._short_ids: dict[int, int] = {}

    def build_message(self, result: Result, centre: Centre) -> dict[str, Any] | None:
        """Return the MessageFrame of result, or None: the standard requires at least one object."""
        self._assign_short_ids(result)
        objects = sorted(select_objects(result, self._min_score), key=lambda item: -item.score)
        if not (objects := objects[:MAX_OBJECT_COUNT]):
            return None
        message = {
            "msgCnt": next(self._message_counter) % _MESSAGE_COUNT_MODULUS,
            "sourceID": f"{result.intersection:08X}",
            "equipmentType": "rsu",
            "sDSMTimeStamp": _convert_time(result.capture_time_ms),
            "refPos": {
                "lat": round(centre.latitude * _COORDINATE_STEPS_PER_DEGREE),
                "long": round(centre.longitude * _COORDINATE_STEPS_PER_DEGREE),
            },
            "refPosXYConf": _UNAVAILABLE_ACCURACY,
            "objects": [
                {
                    "detObjCommon": _convert_object(item, self._short_ids[item.id]),
                    "detObjOptData": _convert_class_and_size(item),
                }
                for item in objects
            ],
        }
        if self._message_format == MessageFormat.ODE:
            message = {"SensorDataSharingMessage": message}
        return {"messageId": _MESSAGE_ID, "value": message}

    def _assign_short_ids(self, result: Result) -> None:
        if result.status != "result":
            return
        short_ids = {
            item.id: self._short_ids[item.id]
            for item in result.objects
            if item.id in self._short_ids
        }
        for item in result.objects:
            while item.id not in short_ids:
                candidate = next(self._object_counter) % _OBJECT_ID_MODULUS
                if candidate not in short_ids.values():
                    short_ids[item.id] = candidate
        self._short_ids = short_ids
