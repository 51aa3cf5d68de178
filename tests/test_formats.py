"""A format cannot change without its version.

formats.json records a fingerprint of each version of each format. After incrementing a version, run
`python -m tests.test_formats` to record the new one. To change a version that was never released,
delete its entry first. tests/compatibility has the released ones.
"""

import hashlib
import json
from pathlib import Path

import msgspec
import pytest
import safetensors.numpy
from msgspec import inspect

from polefuse.archive import layout
from polefuse.balancing.reports import WorkerReport
from polefuse.codec import bundle
from polefuse.config.configuration import Configuration
from polefuse.config.pole_file import PoleFile
from polefuse.config.votes import Vote
from polefuse.constants import (
    LEGACY_POLE_PROTOCOL_VERSION,
    PEER_PROTOCOL_VERSION,
    POLE_PROTOCOL_VERSION,
)
from polefuse.maps import documents
from polefuse.maps.properties import PROPERTY_TYPES
from polefuse.node_api.versions import VERSION_HEADERS, describe_incompatibility
from polefuse.replication import messages
from polefuse.results import rows
from polefuse.results.packing import pack_outcome
from polefuse.results.row_records import ROW_STREAM_TYPE
from polefuse.results.row_stream import split_outcome
from polefuse.sector import frame_plan
from polefuse.sector.coverage.handover import MapMessage
from polefuse.sector.relay import RelayMessage
from polefuse.sector.settings import SectorSettings
from polefuse.sector.snapshots import SnapshotMessage
from polefuse.server.configuration.gossip import GossipMessage
from polefuse.simulation.memory_disk import MemoryDisk
from polefuse.storage import framing
from polefuse.storage import requests as storage_requests
from polefuse.storage.executor import Storage
from polefuse.storage.replica_directory import ReplicaLocation
from polefuse.storage.values import HistoryEntry
from polefuse.wire import downlink
from polefuse.wire.address_proof import Challenge, compute_address_proof, seal_challenge
from polefuse.wire.grant import pack_grants
from polefuse.wire.hello import seal_hello
from polefuse.wire.plan import allocate_plan
from tests.support.outcomes import build_outcome
from tests.support.wire.bodies import NO_NAMED_TOKENS, pack_bodies
from tests.support.wire.datagrams import HELLO, KEY, UPLOAD_DATAGRAM

RECORD_PATH = Path(__file__).with_name("formats.json")


def describe_types(*types):
    """Return the fields, their order and types, and the tags of msgspec types."""

    def describe_node(node):
        if isinstance(node, tuple):
            return list(map(describe_node, node))
        if not isinstance(node, inspect.Type | inspect.Field):
            return node
        names = sorted(set(node.__struct_fields__) & STRUCTURAL_ATTRIBUTES)
        return [type(node).__name__, *(describe_node(getattr(node, name)) for name in names)]

    return describe_node(inspect.multi_type_info(types))


STRUCTURAL_ATTRIBUTES = {"array_like", "encode_name", "fields", "tag", "type", "types", "values"}
STRUCTURAL_ATTRIBUTES |= {"item_type", "item_types", "key_type", "value_type"}


def sample_pole_protocol():
    plan = allocate_plan(1)
    for value, column in enumerate(plan, 1):
        column[...] = value
    return [
        seal_hello(KEY, HELLO, 2, proof := compute_address_proof(KEY, 2, b"address")),
        seal_challenge(KEY, 2, Challenge(1, proof)),
        UPLOAD_DATAGRAM,
        pack_bodies([5, 1, 40], NO_NAMED_TOKENS, (3, 8), b"summary"),
        pack_grants(plan, [0]),
        downlink.DownlinkSealer(1).seal_datagram(KEY, downlink.GRANT_TYPE, 2, 3, 4, b"body"),
        describe_types(downlink.GrantRecord, downlink.HelloReply),
    ]


def sample_storage():
    disk = MemoryDisk()
    Storage(disk, ReplicaLocation(9, 1, 2)).execute_requests(
        [
            storage_requests.LoadVotes(),
            storage_requests.WriteVotes([storage_requests.SealRecord(3)], is_checkpoint=True),
            storage_requests.WriteHistory(
                [HistoryEntry(4, 5, b"result"), HistoryEntry(5, 9, b"outage")]
            ),
        ]
    )
    return [sorted(disk.take_snapshot().items()), describe_types(storage_requests.LogRecord)]


def sample_bundle():
    directory = bundle.get_bundle_directory("compact")
    content = (directory / bundle.TENSORS_NAME).read_bytes()
    tensors = safetensors.numpy.load(content).items()
    manifest = json.loads((directory / bundle.MANIFEST_NAME).read_text())
    return [sorted(manifest), sorted((name, item.dtype.str, item.ndim) for name, item in tensors)]


def sample_archive():
    tables = {600: ["tracks"]}
    paths = [
        layout.Unit(864_000, frame_count, 3).get_path(table)
        for frame_count, names in layout.UNIT_TABLES.items()
        for table in [*names, *tables.get(frame_count, ())]
    ]
    columns = {
        name: [(item.name, str(item.type)) for item in schema]
        for name, schema in layout.SCHEMAS.items()
    }
    return [paths, columns, describe_types(layout.Manifest)]


def sample_outcome():
    return pack_outcome(build_outcome(intersection_count=2))


def sample_row_stream():
    return sorted(split_outcome(sample_outcome(), 7).extract_contents().items())


# Pole protocols 4 to 7 kept the plaintext of uploads. A later one requires a new peer protocol.
RELAYED_POLE_VERSION = (
    LEGACY_POLE_PROTOCOL_VERSION if POLE_PROTOCOL_VERSION <= 7 else POLE_PROTOCOL_VERSION
)
FORMATS = {
    f"pole protocol {POLE_PROTOCOL_VERSION}": sample_pole_protocol,
    f"peer protocol {PEER_PROTOCOL_VERSION}": lambda: [
        describe_types(messages.Message, RelayMessage, SectorSettings, Configuration, Vote),
        describe_types(GossipMessage, WorkerReport, MapMessage, SnapshotMessage),
        # Replicas exchange plans and outcomes, and relay the plaintext of what poles send.
        [frame_plan.FORMAT_VERSION, rows.FORMAT_VERSION, RELAYED_POLE_VERSION],
    ],
    f"plan {frame_plan.FORMAT_VERSION}": lambda: describe_types(
        frame_plan.FramePlan, frame_plan.Boot
    ),
    f"storage {framing.STORAGE_FORMAT_VERSION}": sample_storage,
    f"outcome {rows.FORMAT_VERSION}": sample_outcome,
    f"bundle {bundle.FORMAT_VERSION}": sample_bundle,
    f"map {documents.FORMAT_VERSION}": lambda: describe_types(
        documents.SectorMap, documents.Feature, *PROPERTY_TYPES.values()
    ),
    f"archive {layout.FORMAT_VERSION}": sample_archive,
    "pole file 1": lambda: describe_types(PoleFile),
    ROW_STREAM_TYPE: sample_row_stream,
}


def compute_fingerprint(sample):
    return hashlib.sha256(msgspec.msgpack.encode(sample)).hexdigest()[:16]


@pytest.mark.parametrize("name", FORMATS)
def test_format_is_the_one_recorded_for_its_version(name):
    assert compute_fingerprint(FORMATS[name]()) == json.loads(RECORD_PATH.read_text()).get(name), (
        __doc__
    )


def test_fingerprint_covers_the_order_and_the_types_of_nested_fields():
    variants = [[("a", int), ("b", str)], [("b", str), ("a", int)], [("a", int), ("b", bytes)]]
    types = [list[msgspec.defstruct("Message", fields)] for fields in variants]
    assert len({compute_fingerprint(describe_types(item)) for item in types}) == 3


def test_incompatible_node_is_described_with_both_versions():
    assert describe_incompatibility({"Server": "polefuse", **VERSION_HEADERS}) is None
    problem = describe_incompatibility({"Server": "polefuse"})
    assert "0.1.0 with peer protocol 1" in problem
    assert problem.endswith(f"with peer protocol {PEER_PROTOCOL_VERSION}")


if __name__ == "__main__":
    fingerprints = {name: compute_fingerprint(sample()) for name, sample in FORMATS.items()}
    fingerprints |= json.loads(RECORD_PATH.read_text())
    RECORD_PATH.write_text(json.dumps(fingerprints, indent=2, sort_keys=True) + "\n")
