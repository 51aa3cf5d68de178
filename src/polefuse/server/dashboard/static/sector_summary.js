// Combines the statuses of a sector's replicas into rates over the pollers' window.

import { computeOnTimeFraction, sumHistograms, sumValues } from "./latency.js";

const POLE_FAULTS = [
  "doubtful", "silent", "blind", "frozen", "misaligned", "stale", "inconsistent", "wrong_bundle",
];

/** Return, by shard ID, the newest and oldest status of each reachable replica. */
function collectReplicas(pollers) {
  const replicas = new Map();
  for (const poller of pollers.filter((item) => item.newest)) {
    const oldestById = new Map(poller.oldest.sectors.map((status) => [status.id, status]));
    for (const newest of poller.newest.sectors) {
      let oldest = oldestById.get(newest.id) ?? newest;
      if (oldest.state.decided_frame_count > newest.state.decided_frame_count) oldest = newest;
      replicas.set(newest.id, [...(replicas.get(newest.id) ?? []), { newest, oldest }]);
    }
  }
  return replicas;
}

/** Return the wire bytes per frame, or null if no reachable replica proposed a frame. */
function computeUplink({ id: sectorId, intersections }, replicas, current) {
  const getShard = ({ state }) => state;
  const getUplink = ({ state }) =>
    (state.uplinks.length > 1 ? state.uplinks.find(({ sector }) => sector === sectorId) : state);
  const sumIncrease = (name, getSource = getUplink) => sumValues(replicas.map(({ newest, oldest }) =>
    (getSource(newest)?.counters[name] - getSource(oldest)?.counters[name]) || 0));
  const frameCount = sumIncrease("proposed_frame_count", getShard);
  if (frameCount <= 0 || !intersections.length || !getUplink(current.newest)) return null;
  return {
    used: getUplink(current.newest).granted_bytes,  // with hellos, as `polefuse status` counts it
    granted: sumIncrease("granted_bytes") / frameCount,
    arrived: sumIncrease("arrived_bytes") / frameCount,
    late: sumIncrease("late_bytes") / frameCount,
    budget: getUplink(current.newest).budget_bytes,
  };
}

/** Subscribers take the first copy of a result, so the most punctual replica counts. */
function computeLateFraction(histograms) {
  const fractions = histograms.map(computeOnTimeFraction).filter((fraction) => fraction !== null);
  return fractions.length ? 1 - Math.max(...fractions) : 0;
}

function collectPoleFaults(sector, replicas) {
  const states = replicas.map(({ newest }) => newest.state);
  const faults = new Map(POLE_FAULTS.flatMap((fault) =>
    states.flatMap((state) => state[`${fault}_poles`].map((id) => [id, fault]))));
  // The claim of another protocol is not authenticated, so it counts only for a silent pole.
  for (const id of states.flatMap((state) => Object.keys(state.incompatible_poles).map(Number))) {
    if (faults.get(id) === "silent") faults.set(id, "incompatible");
  }
  const poleIds = new Set(sector.intersections.flatMap(({ poles }) => poles.map(({ id }) => id)));
  return new Map([...faults].filter(([id]) => poleIds.has(id)));
}

function summarizeSector(sector, replicas) {
  const getFrame = (replica) => replica.newest.state.replica.newest_decided_frame;
  // A replica without a quorum still reports its last outcome and silent poles, which are not current.
  const readyReplicas = replicas.filter(({ newest }) => newest.state.replica.is_ready);
  const [current] = readyReplicas.toSorted((first, second) => getFrame(second) - getFrame(first));
  const sources = current ? replicas : [];
  const histograms = sources.map(({ newest, oldest }) =>
    newest.serving.latency_counts.map((count, bucket) => count - oldest.serving.latency_counts[bucket]));
  return {
    id: sector.id,
    sector,
    current,
    newestFrame: current && getFrame(current),
    lastSavedFrame: Math.max(0, ...replicas.map(getFrame)),
    firstRetainedFrame: (current ?? replicas[0])?.newest.state.replica.first_retained_frame,
    // The statuses are of different instants, so two of them can each claim the sector.
    primaryNode: current?.newest.state.replica.owner_node,
    uplink: computeUplink(sector, sources, current),
    lateFraction: computeLateFraction(histograms),
    poleFaults: collectPoleFaults(sector, readyReplicas),
    latencyCounts: sumHistograms(histograms),
  };
}

export function summarizeSectors(site, pollers) {
  const replicas = collectReplicas(pollers);
  return site.sectors.map((sector) => summarizeSector(sector, replicas.get(sector.shard ?? sector.id) ?? []));
}
