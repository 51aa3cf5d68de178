"""The property with which an exported feature names the map that it was read from.

It is a property, since a GIS drops the other members of a file. It is never stored.
"""

from collections.abc import Iterable, Iterator, Mapping
from typing import Final

from polefuse.maps.documents import Feature, compute_map_hash, encode_features

BASE_KEY: Final = "polefuse_base"
UNKNOWN_SITE: Final = 0  # A limited token cannot read the site's first frame.


def add_base_tags(
    features: Mapping[int, list[Feature]], site_first_frame: int
) -> Iterator[Feature]:
    """Yield the stored features, which are by intersection ID, each with BASE_KEY."""
    for key, items in features.items():
        value = f"{site_first_frame}/{key}/{compute_map_hash(encode_features(items))}"
        yield from (Feature(item.properties | {BASE_KEY: value}, item.geometry) for item in items)


def parse_base_tags(values: Iterable[str], site_first_frame: int, intersection: int) -> set[str]:
    """Return the tags in values, except those of features that were copied from elsewhere."""
    prefixes = {f"{frame}/{intersection}" for frame in (site_first_frame, UNKNOWN_SITE)}
    parts = (value.rpartition("/") for value in values)
    return {tag for prefix, _, tag in parts if prefix in prefixes}
