// Combines the statuses of a sector's replicas into rates over the pollers' window.

import { computeOnTimeFraction, sumHistograms, sumValues } from "./latency.js";

const POLE_FAULTS = [
  "silent", "blind", "frozen", "misaligned", "stale", "inconsistent", "wrong_bundle",
];

/** Return, by sector ID, the newest and oldest status of each reachable replica. */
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
function computeUplink(replicas, current) {
  const sumIncrease = (name) => sumValues(
    replicas.map(({ newest, oldest }) => newest.state.counters[name] - oldest.state.counters[name]));
  const frameCount = sumIncrease("proposed_frame_count");
  if (frameCount <= 0) return null;
  return {
    granted: current.newest.state.granted_bytes,  // with hellos, as `polefuse status` counts it
    arrived: sumIncrease("arrived_bytes") / frameCount,
    late: sumIncrease("late_bytes") / frameCount,
    budget: current.newest.state.budget_bytes,
  };
}

/** Subscribers take the first copy of a result, so the most punctual replica counts. */
function computeLateFraction(histograms) {
  const fractions = histograms.map(computeOnTimeFraction).filter((fraction) => fraction !== null);
  return fractions.length ? 1 - Math.max(...fractions) : 0;
}

function collectPoleFaults(replicas) {
  return new Map(POLE_FAULTS.flatMap((fault) =>
    replicas.flatMap(({ newest }) => newest.state[`${fault}_poles`].map((id) => [id, fault]))));
}

function summarizeSector(sector, replicas) {
  const getFrame = (replica) => replica.newest.state.replica.newest_decided_frame;
  // A replica without a quorum still reports its last outcome, which is not current.
  const [current] = replicas
    .filter(({ newest }) => newest.state.replica.is_ready)
    .sort((first, second) => getFrame(second) - getFrame(first));
  const sources = current ? replicas : [];
  const histograms = sources.map(({ newest, oldest }) =>
    newest.serving.latency_counts.map((count, bucket) => count - oldest.serving.latency_counts[bucket]));
  return {
    id: sector.id,
    sector,
    current,
    newestFrame: current && getFrame(current),
    firstRetainedFrame: current?.newest.state.replica.first_retained_frame,
    uplink: computeUplink(sources, current),
    lateFraction: computeLateFraction(histograms),
    poleFaults: collectPoleFaults(replicas),
    latencyCounts: sumHistograms(histograms),
  };
}

export function summarizeSectors(site, pollers) {
  const replicas = collectReplicas(pollers);
  return site.sectors.map((sector) => summarizeSector(sector, replicas.get(sector.id) ?? []));
}
