"""Presents a small cluster to a page as a large site, by repeating its first sector."""

import math

SECTOR_SIDE = 5
SECTOR_SIZE = SECTOR_SIDE**2
SPACING_DEG = 1e-3


def expand_topology(topology, sector_count):
    sector = topology["sectors"][0]
    template = sector["intersections"][0]

    def build_intersection(sector_id, index):
        sector_row, sector_column = divmod(sector_id, math.isqrt(sector_count))
        row, column = divmod(index, SECTOR_SIDE)
        return template | {
            "id": sector_id * SECTOR_SIZE + index,
            "name": f"Intersection {sector_id * SECTOR_SIZE + index}",
            "latitude": template["latitude"] + SPACING_DEG * (6 * sector_row + row),
            "longitude": template["longitude"] + SPACING_DEG * (6 * sector_column + column),
        }

    def build_sector(sector_id):
        intersections = [build_intersection(sector_id, index) for index in range(SECTOR_SIZE)]
        return sector | {
            "id": sector_id,
            "name": f"Sector {sector_id}",
            "intersections": intersections,
        }

    return topology | {"sectors": list(map(build_sector, range(sector_count)))}


def expand_status(status, sector_count, abstaining_ids, alarm_ids):
    sector = status["sectors"][0]
    state = sector["state"]

    def build_intersection(key):
        return state["intersections"][0] | {
            "id": key,
            "abstain_count": 0,
            "abstain_reason": "no_evidence" if key in abstaining_ids else None,
            "alarm_frame": state["replica"]["newest_decided_frame"] if key in alarm_ids else None,
        }

    def build_sector(sector_id):
        keys = range(sector_id * SECTOR_SIZE, (sector_id + 1) * SECTOR_SIZE)
        intersections = list(map(build_intersection, keys))
        return sector | {"id": sector_id, "state": state | {"intersections": intersections}}

    return status | {"sectors": list(map(build_sector, range(sector_count)))}


def route_large_site(page, sector_count, abstaining_ids=(), alarm_ids=()):
    """Expand the cluster's /v1/site and /v1/status responses before page receives them."""

    def route_path(path, expand_body, *arguments):
        def handle_route(route):
            response = route.fetch()
            body = expand_body(response.json(), sector_count, *arguments)
            route.fulfill(json=body, headers={"Access-Control-Allow-Origin": "*"})

        page.route(f"**{path}", handle_route)

    route_path("/v1/site", expand_topology)
    route_path("/v1/status", expand_status, abstaining_ids, alarm_ids)
