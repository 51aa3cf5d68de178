// Node health, with the worst node first.

import { MAX_CLOCK_OFFSET_MS, MAX_ROUND_TRIP_MS } from "./constants.js";
import { fillStatusRow, getElement, updateRows } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { STATES } from "./ranking.js";

// The same limit as in the example alert rules.
const MAX_LAG_FRAMES = 100;

/** Replace the IDs in a replica's reason, whose order differs between sectors, by sorted names. */
const formatNodeIds = (reason, nodeNames) => reason?.replace(/(?<=nodes |unreachable: )\[([\d, ]+)\]/g,
  (_, ids) => ids.split(", ").map((id) => nodeNames.get(Number(id)) ?? id).sort().join(", "));

export function listProblems(status, nodeNames = new Map()) {
  const replicas = status.sectors.map((sector) => sector.state.replica);
  const lagFrames = Math.max(0, ...replicas.map((replica) => replica.missing_frame_count));
  const offsetMs = Math.max(0, ...replicas.map((replica) => Math.abs(replica.clock_offset_ns) / 1e6));
  const peers = replicas.flatMap((replica) => replica.peers.map((peer) => ({
    clockGapMs: peer.is_reachable && peer.clock_offset_ns !== null
      ? Math.abs(peer.clock_offset_ns - replica.clock_offset_ns) / 1e6
      : 0,
    roundTripMs: peer.round_trip_ns / 1e6,
    isClockCorrect: Math.max(Math.abs(peer.clock_offset_ns) / 1e6, offsetMs) <= MAX_CLOCK_OFFSET_MS,
  })));
  // A clock that is too far from the median is reported on its own node only.
  const gapMs = Math.max(0, ...peers.filter((peer) => peer.isClockCorrect).map((peer) => peer.clockGapMs));
  const roundTripMs = Math.max(0, ...peers.map((peer) => peer.roundTripMs));
  return [
    ...new Set(status.workers.flatMap((worker) => worker.problems)),
    status.credentials.error,
    ...new Set(replicas.flatMap((replica) => [replica.disk_error, formatNodeIds(replica.unready_reason, nodeNames)])),
    lagFrames > MAX_LAG_FRAMES && `lags by ${lagFrames} frames`,
    offsetMs > MAX_CLOCK_OFFSET_MS && `clock offset ${Math.round(offsetMs)} ms`,
    gapMs > MAX_CLOCK_OFFSET_MS && `clock is ${Math.round(gapMs)} ms from a peer's`,
    roundTripMs > MAX_ROUND_TRIP_MS && `round trip of ${Math.round(roundTripMs)} ms to a peer`,
    status.workers.some((worker) => worker.stream_only_nodes.length) && "no UDP to a peer",
  ].filter(Boolean);
}

function listUsage({ node, newest, oldest }, primaryNodes) {
  const primaryCount = newest.sectors.filter(({ id, state }) =>
    primaryNodes.get(id) === node.id && state.replica.is_ready).length;
  const elapsedS = newest.uptime_seconds - oldest.uptime_seconds;
  return [
    `primary of ${primaryCount}/${newest.sectors.length}`,
    elapsedS && `${((newest.cpu_seconds - oldest.cpu_seconds) / elapsedS).toFixed(2)} cores`,
    `up ${formatDuration(newest.uptime_seconds)}`,
    newest.worker_restart_count && formatCount(newest.worker_restart_count, "worker restart"),
  ].filter(Boolean);
}

function classifyNode(poller, primaryNodes, nodeNames) {
  const { connection, newest, node } = poller;
  if (!newest) {
    const state = connection === "connecting" ? "pending" : "offline";
    return { state, label: connection, detail: node.urls[0] };
  }
  const problems = listProblems(newest, nodeNames);
  const detail = [...problems, ...listUsage(poller, primaryNodes)].join(" · ");
  if (!newest.is_ready) return { state: "abstain", label: "not ready", detail };
  if (problems.length) return { state: "degraded", label: "degraded", detail };
  return { state: "ok", label: node.drained ? "drained" : "ready", detail };
}

export function renderNodes(pollers, sectorSummaries) {
  const primaryNodes = new Map(sectorSummaries.map(({ id, primaryNode }) => [id, primaryNode]));
  const nodeNames = new Map(pollers.map(({ node }) => [node.id, node.name]));
  const items = pollers
    .map((poller) => ({ ...poller.node, ...classifyNode(poller, primaryNodes, nodeNames) }))
    .sort((first, second) => STATES.indexOf(second.state) - STATES.indexOf(first.state));
  updateRows(getElement("nodes"), "div", items, fillStatusRow);
}
