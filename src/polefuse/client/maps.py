"""Reading the site's map from the nodes."""

import msgspec

from polefuse.client.connection import Connection, RequestError, ServiceUnavailableError
from polefuse.config.topology import SectorTopology
from polefuse.maps.documents import IntersectionDocument
from polefuse.maps.geometry import IntersectionMap, build_intersection_map


async def fetch_site_map(connection: Connection, shard: SectorTopology | None = None) -> bytes:
    """Return the GeoJSON of all intersections that the token may read, or of those in shard."""
    urls, path = list(connection.known_urls), "/v1/map"
    if shard:
        urls, path = [item.url for item in shard.replicas[::-1]], f"{path}?shard={shard.shard_id}"
    # A large site's map is too large to request from several nodes at once.
    errors: list[Exception] = []
    for url in urls:
        try:
            return await connection.fetch_hedged([url], path)
        except (RequestError, ServiceUnavailableError) as error:
            errors.append(error)
    raise max(errors, key=lambda error: isinstance(error, RequestError))


async def fetch_intersection_document(
    connection: Connection, intersection: int
) -> IntersectionDocument:
    """Return the features of intersection, with its centre."""
    urls = await connection.find_replicas(intersection)
    body = await connection.fetch_hedged(urls, f"/v1/intersections/{intersection}/map")
    return msgspec.json.decode(body, type=IntersectionDocument)


async def fetch_intersection_map(connection: Connection, intersection: int) -> IntersectionMap:
    """Return the map of intersection in the coordinates of its results."""
    document = await fetch_intersection_document(connection, intersection)
    centre = document.polefuse
    return build_intersection_map(document.features, centre.latitude, centre.longitude)
