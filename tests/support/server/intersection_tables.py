"""Pole tables for `polefuse site add-intersections`."""


def write_intersection_table(cluster, name, offset_deg, former_id="", sector_name=None):
    sector, path = cluster.site.sectors[0], cluster.path / f"{name}.csv"
    origin = sector.intersections[0]
    rows = (
        f"{sector_name or sector.name},{name},{name}-{index},"
        f"{origin.latitude + offset_deg + index / 5000},{origin.longitude},{180 * index},"
        f"{former_id}\n"
        for index in range(2)
    )
    header = "sector,intersection,pole,latitude,longitude,heading_deg,former_intersection_id\n"
    path.write_text(header + "".join(rows))
    return path


def add_intersection(cluster, name, offset_deg, former_id="", sector_name=None):
    """Add an intersection with two poles, by default to the first sector, and return its ID."""
    table = write_intersection_table(cluster, name, offset_deg, former_id, sector_name)
    cluster.run_command("site", "add-intersections", table)
    return cluster.site.get_intersection(name).id
