"""Pole tables for `polefuse site add-intersections`."""


def write_intersection_table(cluster, name, offset_deg):
    sector, path = cluster.site.sectors[0], cluster.path / f"{name}.csv"
    origin = sector.intersections[0]
    rows = (
        f"{sector.name},{name},{name}-{index},{origin.latitude + offset_deg + index / 5000},"
        f"{origin.longitude},{180 * index}\n"
        for index in range(2)
    )
    path.write_text("sector,intersection,pole,latitude,longitude,heading_deg\n" + "".join(rows))
    return path


def add_intersection(cluster, name, offset_deg):
    """Add an intersection with two poles to the first sector, and return its ID."""
    table = write_intersection_table(cluster, name, offset_deg)
    cluster.run_command("site", "add-intersections", table)
    return cluster.site.get_intersection(name).id
