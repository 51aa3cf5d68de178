"""The clients of releases 0.1.0 and 0.2.0 must decode every answer outside /v1/admin."""

import msgspec

from polefuse.config.pole_edits import replace_poles
from polefuse.config.site_edits import set_range
from polefuse.config.topology import build_topology
from polefuse.server.api.openapi import _OPERATIONS
from tests.support.server.configuration_rounds import SITE

# The structs in which those clients reject an unknown field. Never add a field here.
RELEASED_FIELDS = {
    "Intersection": {"id", "name", "latitude", "longitude", "poles"},
    "Pole": {"id", "name", "latitude", "longitude", "heading_deg"},
}


def test_no_answer_has_a_field_that_a_released_client_rejects():
    types = [item.response_type for item in _OPERATIONS if not item.path.startswith("/v1/admin/")]
    _, schemas = msgspec.json.schema_components(types)
    fields = {
        name: set(schema["properties"])
        for name, schema in schemas.items()
        if name in RELEASED_FIELDS or schema.get("additionalProperties") is False
    }
    fields["Pole"] -= {"key_salt", "latency_ms"}  # The next tests show that none is encoded.
    fields["Intersection"] -= {"range_m", "approaches_m"}
    assert fields == RELEASED_FIELDS


def test_topology_omits_the_key_salt_and_the_latency_of_a_pole():
    pole = msgspec.structs.replace(SITE.sectors[0].poles[0], key_salt="salt", latency_ms=200)
    topology = build_topology(replace_poles(SITE, [pole]))
    intersection = msgspec.to_builtins(topology)["sectors"][0]["intersections"][0]
    assert intersection["poles"][0].keys() == RELEASED_FIELDS["Pole"]
    assert topology == build_topology(SITE)


def test_topology_omits_the_range_of_an_intersection():
    topology = build_topology(set_range(SITE, 150, ["id:0"]))
    intersection = msgspec.to_builtins(topology)["sectors"][0]["intersections"][0]
    assert intersection.keys() == RELEASED_FIELDS["Intersection"]
