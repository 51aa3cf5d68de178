"""Where a camera that projects the bottom of a 2-D box reports a road user."""

from polefuse.fusion.vehicle_boxes.reference_points import NEAR_CORNER


def find_near_side(point, pole_m, centre_m, axis, size_m):
    """Return the nearest corner, or for NEAR_EDGE its projection on the line of sight."""
    corners_m = [
        centre_m + axis * complex(along * size_m[0], across * size_m[1]) / 2
        for along in (-1, 1)
        for across in (-1, 1)
    ]
    corner_m = min(corners_m, key=lambda item: abs(item - pole_m))
    direction = (centre_m - pole_m) / abs(centre_m - pole_m)
    range_m = ((corner_m - pole_m) / direction).real
    return corner_m if point == NEAR_CORNER else pole_m + range_m * direction
