// The map editor's geometry. A point is [metres east, metres north] of the intersection's centre.

const EQUATORIAL_RADIUS_M = 6_378_137;
const ECCENTRICITY_SQUARED = 6.69437999014e-3;
const RADIANS_PER_DEGREE = Math.PI / 180;
// These equal the adapter's defaults.
const MIN_SCORE = 0.3;
const MIN_MOVING_SPEED_M_S = 1;
const DEFAULT_TOLERANCE_DEG = 45;
const DEFAULT_CLASSES = { detector: "car truck bus cyclist", pedestrian_detector: "pedestrian" };

const wrapDegrees = (angleDeg) => angleDeg - 360 * Math.round(angleDeg / 360);

/** Converts GeoJSON positions as the nodes do. A spherical Earth would be off by 0.5 m at 200 m. */
export class Projection {
  constructor({ latitude, longitude }) {
    const scale = 1 - ECCENTRICITY_SQUARED * Math.sin(latitude * RADIANS_PER_DEGREE) ** 2;
    const degreeM = (EQUATORIAL_RADIUS_M * RADIANS_PER_DEGREE) / Math.sqrt(scale);
    const eastDegreeM = degreeM * Math.cos(latitude * RADIANS_PER_DEGREE);
    const northDegreeM = (degreeM * (1 - ECCENTRICITY_SQUARED)) / scale;
    this.project = ([x, y]) => [wrapDegrees(x - longitude) * eastDegreeM, (y - latitude) * northDegreeM];
    this.unproject = ([x, y]) => [wrapDegrees(longitude + x / eastDegreeM), latitude + y / northDegreeM];
  }
}

/** Return the arrays of positions in geometry, which are its own and not copies. */
export function listLines({ type, coordinates }) {
  return { LineString: [coordinates], Polygon: coordinates }[type] ?? coordinates.flat();
}

export function listCorners({ x_m: x, y_m: y, heading_rad: heading, length_m: length, width_m: width }) {
  const [cosine, sine] = [Math.cos(heading) / 2, Math.sin(heading) / 2];
  return [[1, 1], [-1, 1], [-1, -1], [1, -1]].map(([along, across]) =>
    [x + along * length * cosine - across * width * sine, y + along * length * sine + across * width * cosine]);
}

const listEdges = (rings) => rings.flatMap((ring) => ring.map((point, index) => [ring.at(index - 1), point]));
const isLeftOf = ([start, end], [x, y]) => (end[0] - start[0]) * (y - start[1]) > (end[1] - start[1]) * (x - start[0]);
const isStraddled = (edge, [start, end]) => isLeftOf(edge, start) !== isLeftOf(edge, end);

function containsPoint(rings, point) {
  const crossings = listEdges(rings).filter((edge) =>
    (edge[0][1] > point[1]) !== (edge[1][1] > point[1]) && isLeftOf(edge, point) === edge[1][1] > edge[0][1]);
  return crossings.length % 2 === 1;
}

function overlapsObject(rings, object) {
  const footprint = [listCorners(object)];
  return containsPoint(rings, footprint[0][0]) || rings.some(([point]) => containsPoint(footprint, point))
    || listEdges(footprint).some((side) =>
      listEdges(rings).some((edge) => isStraddled(side, edge) && isStraddled(edge, side)));
}

function isSelected(properties, object) {
  const classes = String(properties.classes ?? DEFAULT_CLASSES[properties.kind]).toLowerCase().split(/[\s,;]+/);
  const speedMS = Math.hypot(object.vx_m_s, object.vy_m_s);
  const errorDeg = wrapDegrees(Math.atan2(object.vx_m_s, object.vy_m_s) / RADIANS_PER_DEGREE - properties.heading_deg);
  // A comparison with an absent property is false.
  return [object.class, object.alternative_class].some((name) => classes.includes(name))
    && !(speedMS < properties.min_speed_m_s || speedMS > properties.max_speed_m_s)
    && !(speedMS >= MIN_MOVING_SPEED_M_S && Math.abs(errorDeg) > (properties.heading_tolerance_deg ?? DEFAULT_TOLERANCE_DEG));
}

export const selectObjects = (result) => result?.objects.filter(({ score }) => score >= MIN_SCORE) ?? [];

/** Return for each of features whether it is a zone with a road user of its class, speed and direction. */
export function listOccupancy(features, projection, objects) {
  const shapes = features.map(({ geometry }) => listLines(geometry).map((line) => line.map(projection.project)));
  const ignored = shapes.filter((_, index) => features[index].properties.kind === "ignore");
  const counted = objects.filter(({ x_m: x, y_m: y }) => !ignored.some((rings) => containsPoint(rings, [x, y])));
  return features.map(({ properties }, index) => properties.kind in DEFAULT_CLASSES
    && counted.some((object) => isSelected(properties, object) && overlapsObject(shapes[index], object)));
}
