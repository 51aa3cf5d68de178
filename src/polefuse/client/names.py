"""Finding an intersection by its name or its ID."""

import re
from collections import defaultdict
from collections.abc import Mapping
from http import HTTPStatus

from polefuse.client.client import Client
from polefuse.client.connection import RequestError
from polefuse.config.site import Intersection, find_by_name_or_id
from polefuse.errors import InputError


class IntersectionNames:
    """names is by intersection ID. With is_limited, it has only those that a token may read."""

    def __init__(self, names: Mapping[int, str], is_limited: bool = False) -> None:
        self._is_limited = is_limited
        self.ids, self._names = sorted(names), set(names.values())
        self._matches = defaultdict[str, list[Intersection]](list)
        for key, name in names.items():
            for text in {name, str(key), f"id:{key}"}:
                self._matches[text].append(Intersection(key, name, 0.0, 0.0, ()))

    def find_id(self, name_or_id: str) -> int:
        """Return the ID of the one intersection that has name_or_id, or raise InputError."""
        number = re.fullmatch(r"(?:id:)?([0-9]{1,18})", name_or_id)
        # A removed intersection is not listed, and its results stay readable by ID.
        if number and name_or_id not in self._names:
            return int(number[1])
        if self._is_limited and name_or_id not in self._matches:
            raise InputError(f"unknown intersection {name_or_id!r}, or the token may not read it")
        return find_by_name_or_id("intersection", self._matches.get(name_or_id, []), name_or_id).id


async def fetch_intersection_names(client: Client) -> IntersectionNames:
    """Return the names of the intersections that the client's token may read."""
    try:
        sectors = (await client.get_topology()).sectors
    except RequestError as error:
        if error.http_status != HTTPStatus.FORBIDDEN:
            raise
        return IntersectionNames(error.intersection_names, is_limited=True)
    return IntersectionNames({item.id: item.name for s in sectors for item in s.intersections})
