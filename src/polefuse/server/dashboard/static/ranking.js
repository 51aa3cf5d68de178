// Classifies every intersection and orders them from worst to best.

import { FRAME_PERIOD_MS } from "./constants.js";
import { formatCount, formatDuration, formatIdentifier, formatPercent } from "./format.js";

/** In ascending order of severity. */
export const STATES = ["ok", "degraded", "hazard", "late", "abstain", "offline"];
const HAZARD_HOLD_S = 5;

/** Return the state, its texts, and a weight in [0, 1] that orders equal states. */
function classifyIntersection(intersection, summary, status, abstainFraction) {
  if (!status) {
    return { state: "offline", label: "no data", detail: "no ready replica is reachable", weight: 0 };
  }
  if (status.abstain_reason) {
    const detail = formatIdentifier(status.abstain_reason);
    return { state: "abstain", label: "abstain", detail, weight: abstainFraction };
  }
  if (summary.lateFraction) {
    const detail = `${formatPercent(summary.lateFraction)} of results late`;
    return { state: "late", label: "late", detail, weight: summary.lateFraction };
  }
  const alarmFrame = status.alarm_frame ?? -Infinity;
  const alarmAgeS = (Math.max(0, summary.newestFrame - alarmFrame) * FRAME_PERIOD_MS) / 1000;
  if (alarmAgeS < HAZARD_HOLD_S) {
    const detail = alarmAgeS < 1 ? "alarm now" : `alarm ${formatDuration(alarmAgeS)} ago`;
    return { state: "hazard", label: "hazard", detail, weight: 1 - alarmAgeS / HAZARD_HOLD_S };
  }
  const faultCount = intersection.poles.filter((pole) => summary.poleFaults.has(pole.id)).length;
  if (faultCount || abstainFraction) {
    const detail = [
      abstainFraction && `${formatPercent(abstainFraction)} abstains`,
      faultCount && formatCount(faultCount, "faulty pole"),
    ].filter(Boolean).join(", ");
    const weight = Math.max(abstainFraction, faultCount / intersection.poles.length);
    return { state: "degraded", label: "degraded", detail, weight };
  }
  const detail = alarmAgeS < Infinity ? `last alarm ${formatDuration(alarmAgeS)} ago` : "no recent alarm";
  return { state: "ok", label: "normal", detail, weight: 1 / alarmAgeS };
}

function classifySector(summary) {
  const indexStatuses = (replica) => new Map(replica?.state.intersections.map((item) => [item.id, item]));
  const { newest, oldest } = summary.current ?? {};
  const [statuses, oldStatuses] = [indexStatuses(newest), indexStatuses(oldest)];
  const frameCount = newest ? newest.state.decided_frame_count - oldest.state.decided_frame_count : 0;
  return summary.sector.intersections.map((intersection) => {
    const { id } = intersection;
    const status = statuses.get(id);
    const abstainCount = (status?.abstain_count ?? 0) - (oldStatuses.get(id)?.abstain_count ?? 0);
    const fraction = frameCount ? abstainCount / frameCount : 0;
    const entry = classifyIntersection(intersection, summary, status, fraction);
    return Object.assign(entry, { id, intersection, severity: STATES.indexOf(entry.state) });
  });
}

export function rankIntersections(sectorSummaries) {
  return sectorSummaries.flatMap(classifySector).sort((first, second) =>
    second.severity - first.severity || second.weight - first.weight || first.id - second.id);
}
