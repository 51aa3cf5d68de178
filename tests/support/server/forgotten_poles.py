"""Shared helpers for the tests of forgotten poles."""

from msgspec.structs import replace


def add_pole(cluster, name):
    sector = cluster.site.sectors[0]
    first, *others = sector.intersections
    pole = replace(first.poles[0], id=max(sector.used_pole_ids) + 1, name=name, key_salt="")
    sector = replace(sector, intersections=(replace(first, poles=(*first.poles, pole)), *others))
    cluster.directory.save_site(replace(cluster.site, sectors=(sector,)))
    cluster.run_command("site", "apply")
    return pole.id
