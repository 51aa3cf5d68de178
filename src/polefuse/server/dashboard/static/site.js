// Indexes the body of GET /v1/site, and gives intersections and poles metric positions.

const METRES_PER_DEGREE = 111_195;

/** Return [metres east, metres north] of position from origin, on a spherical Earth. */
export function projectPosition(position, origin) {
  const eastDeg = ((position.longitude - origin.longitude + 540) % 360) - 180;
  return [
    eastDeg * METRES_PER_DEGREE * Math.cos((origin.latitude * Math.PI) / 180),
    (position.latitude - origin.latitude) * METRES_PER_DEGREE,
  ];
}

/** Return topology with the maps intersections and poles, both by ID. */
export function indexSite(topology) {
  const origin = topology.sectors.find((sector) => sector.intersections.length).intersections[0];
  const intersections = new Map();
  const poles = new Map();
  for (const sector of topology.sectors) {
    for (const intersection of sector.intersections) {
      const [xM, yM] = projectPosition(intersection, origin);
      intersections.set(intersection.id, Object.assign(intersection, { sector, xM, yM }));
      for (const pole of intersection.poles) poles.set(pole.id, { ...pole, intersection });
    }
  }
  return { ...topology, intersections, poles };
}

export const listHosts = (site) => site.nodes.map((node) => new URL(node.urls[0]).hostname);
