"""Shared helpers for the tests of zones."""

from polefuse.config.site import Node


def build_zoned_nodes(zones, workers=2):
    return [
        Node(index, f"n{index}", f"127.0.0.{index + 1}", workers=workers, zone=zone)
        for index, zone in enumerate(zones)
    ]
