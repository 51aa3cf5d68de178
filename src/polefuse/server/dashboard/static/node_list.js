// Node health, with the worst node first.

import { MAX_CLOCK_OFFSET_MS } from "./constants.js";
import { fillStatusRow, getElement, updateRows } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { STATES } from "./ranking.js";

// The same limit as in the example alert rules.
const MAX_LAG_FRAMES = 100;

function listProblems(status) {
  const replicas = status.sectors.map((sector) => sector.state.replica);
  const lagFrames = Math.max(0, ...replicas.map((replica) => replica.missing_frame_count));
  const offsetMs = Math.max(0, ...replicas.map((replica) => Math.abs(replica.clock_offset_ns) / 1e6));
  return [
    ...new Set(replicas.flatMap((replica) => [replica.disk_error, replica.unready_reason])),
    lagFrames > MAX_LAG_FRAMES && `lags by ${lagFrames} frames`,
    offsetMs > MAX_CLOCK_OFFSET_MS && `clock offset ${Math.round(offsetMs)} ms`,
  ].filter(Boolean);
}

function listUsage({ newest, oldest }) {
  const primaryCount = newest.sectors.filter((sector) => sector.state.is_owner).length;
  const elapsedS = newest.uptime_seconds - oldest.uptime_seconds;
  return [
    `primary of ${primaryCount}/${newest.sectors.length}`,
    elapsedS && `${((newest.cpu_seconds - oldest.cpu_seconds) / elapsedS).toFixed(2)} cores`,
    `up ${formatDuration(newest.uptime_seconds)}`,
    newest.worker_restart_count && formatCount(newest.worker_restart_count, "worker restart"),
  ].filter(Boolean);
}

function classifyNode(poller) {
  const { connection, newest, node } = poller;
  if (!newest) {
    const state = connection === "connecting" ? "pending" : "offline";
    return { state, label: connection, detail: node.urls[0] };
  }
  const problems = listProblems(newest);
  const detail = [...problems, ...listUsage(poller)].join(" · ");
  if (!newest.is_ready) return { state: "abstain", label: "not ready", detail };
  if (problems.length) return { state: "degraded", label: "degraded", detail };
  return { state: "ok", label: node.drained ? "drained" : "ready", detail };
}

export function renderNodes(pollers) {
  const items = pollers
    .map((poller) => ({ ...poller.node, ...classifyNode(poller) }))
    .sort((first, second) => STATES.indexOf(second.state) - STATES.indexOf(first.state));
  updateRows(getElement("nodes"), "div", items, fillStatusRow);
}
