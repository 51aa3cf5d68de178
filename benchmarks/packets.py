"""Counts the packets that the servers send and receive per result, in a real run with TLS.

python -m benchmarks.packets [--mtu BYTES] [--revision REVISION] [--set KEY=VALUE]...

The run has a network namespace of its own, whose loopback device carries single packets of at most
the MTU. A packet between two servers counts twice. This needs root, unshare and ip.
"""

import argparse
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.loopback_tls import build_environment
from benchmarks.server_cpu import SETTINGS, SETTLING_S, locate_source, start_run
from polefuse.constants import FRAMES_PER_SECOND, IP_UDP_HEADER_BYTES
from polefuse.server.transport.blocks import PACKET_HEADER
from polefuse.wire.crypto import FULL_TAG_BYTES
from polefuse.wire.downlink import GRANT_TYPE

SAMPLE_S = 12  # a whole period of the snapshots for standbys
IPV4_TYPE = 0x0800
SO_RCVBUFFORCE = 33
IP_HEADER_BYTES, TCP_DATA_OFFSET_INDEX = 20, 32
UPLOAD_TYPE_BIT = 0x80
# The total length, the protocol, and the two ports of a packet without IP options.
HEADERS = struct.Struct("!2xH5xB10xHH")


def list_server_ports(cluster: dict) -> set[tuple[int, int]]:
    """Return the protocol and the local port of each socket of the cluster's nodes."""
    protocols = {socket.SOCK_STREAM: socket.IPPROTO_TCP, socket.SOCK_DGRAM: socket.IPPROTO_UDP}
    supervisors = [psutil.Process(node["pid"]) for node in cluster["nodes"]]
    workers = [worker for process in supervisors for worker in process.children()]
    connections = [item for worker in workers for item in worker.net_connections()]
    return {(protocols[item.type], item.laddr.port) for item in connections}


def classify_packet(packet: bytes, is_sent: bool, is_received: bool) -> str:
    """Return the kind of an IP packet that a server sends, receives, or both."""
    size, protocol, *_ = HEADERS.unpack_from(packet)
    if protocol == socket.IPPROTO_TCP:
        is_empty = size == IP_HEADER_BYTES + 4 * (packet[TCP_DATA_OFFSET_INDEX] >> 4)
        ends = "Between servers, TCP" if is_sent and is_received else "Subscribers"
        return f"{ends}: {'acknowledgements' if is_empty else 'data'}"
    if is_sent and is_received:
        *_, content_bytes, index = PACKET_HEADER.unpack_from(packet, IP_UDP_HEADER_BYTES)
        shard_bytes = size - IP_UDP_HEADER_BYTES - PACKET_HEADER.size
        is_parity = index * shard_bytes >= content_bytes + FULL_TAG_BYTES
        return f"Between servers: {'parity' if is_parity else 'data'}"
    first_byte = packet[IP_UDP_HEADER_BYTES]
    if is_sent:
        return f"To poles: {'grants' if first_byte == GRANT_TYPE else 'hello replies'}"
    return f"From poles: {'uploads' if first_byte & UPLOAD_TYPE_BIT else 'hellos'}"


def count_packets(server_ports: set[tuple[int, int]]) -> tuple[Counter, Counter]:
    """Return the packets and the bytes of SAMPLE_S, by kind."""
    packet_counts, byte_counts = Counter(), Counter()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4_TYPE)) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        end_s = time.monotonic() + SAMPLE_S
        while time.monotonic() < end_s:
            packet = capture.recv(IP_UDP_HEADER_BYTES + PACKET_HEADER.size)
            if len(packet) < HEADERS.size:  # a fragment of the load generator's own traffic
                continue
            size, protocol, *ports = HEADERS.unpack_from(packet)
            is_sent, is_received = ((protocol, port) in server_ports for port in ports)
            if end_count := is_sent + is_received:
                kind = classify_packet(packet, is_sent, is_received)
                packet_counts[kind] += end_count
                byte_counts[kind] += size * end_count
    return packet_counts, byte_counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mtu", type=int, default=1500)
    parser.add_argument("--settling-s", type=float, default=SETTLING_S, help="before the count")
    parser.add_argument("--revision", help="instead of the working tree")
    parser.add_argument("--set", action="append", default=[], dest="settings")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.in_namespace:
        command = [sys.executable, "-m", __spec__.name, "--in-namespace", *sys.argv[1:]]
        os.execvp("unshare", ["unshare", "--net", *command])
    subprocess.run(f"ip link set lo up mtu {options.mtu} gso_max_segs 1".split(), check=True)
    with tempfile.TemporaryDirectory() as name:
        directory, output = Path(name), Path(name, "run")
        source = options.revision and locate_source(options.revision, directory)
        duration_s = options.settling_s + SAMPLE_S + 2
        has_batched = not source or (source / "polefuse/simulation/batched").is_dir()
        settings = [*SETTINGS, *["generator=batched"] * has_batched, f"duration_s={duration_s}"]
        settings += options.settings
        with start_run(build_environment(directory, source), settings, "--output", output) as run:
            while not (output / "cluster.json").exists():
                if run.poll() is not None:
                    return run.returncode
                time.sleep(0.1)
            time.sleep(options.settling_s)
            cluster = json.loads((output / "cluster.json").read_text())
            packet_counts, byte_counts = count_packets(list_server_ports(cluster))
        report = json.loads((output / "report.json").read_text())
    result_count = SAMPLE_S * FRAMES_PER_SECOND * report["intersection_count"]
    packet_counts["Total"], byte_counts["Total"] = packet_counts.total(), byte_counts.total()
    print("| Per result | Packets | Bytes |\n|---|--:|--:|")
    for kind, count in sorted(packet_counts.items()):
        print(f"| {kind} | {count / result_count:.2f} | {byte_counts[kind] / result_count:.0f} |")
    print(f"Exit status of the run: {run.returncode}")
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
