// The selected intersection's hazard events.

import { fillStatusRow, getElement, setText, updateRows } from "./dom.js";
import { formatFrameTime, formatIdentifier } from "./format.js";

const describeCount = (count, state) => count ? `, ${count} ${count === 1 ? "frame" : "frames"} ${state}` : "";

function describeScan({ isScanning, scanError, firstScannedFrame, lostFrameCount, deferredFrameCount }) {
  if (scanError) return `retrying a read: ${scanError.message}`;
  if (isScanning) return "reading saved frames…";
  const omissions = describeCount(lostFrameCount, "lost") + describeCount(deferredFrameCount, "not read yet");
  return firstScannedFrame === null ? "" : `since ${formatFrameTime(firstScannedFrame)}${omissions}`;
}

export function renderHazards(feed, displayedFrame) {
  setText("scan-range", describeScan(feed));
  getElement("scan-earlier").disabled = !feed.canScanEarlier;
  updateRows(getElement("hazards"), "button", feed.hazardLog.events, (row, event) => {
    const { kind, score, time_to_collision_s: timeToCollisionS } = event.hazard;
    fillStatusRow(row, {
      name: `${formatFrameTime(event.firstFrame)} · ${event.classes.join(" and ")}`,
      detail: `${formatIdentifier(kind)} · ${timeToCollisionS.toFixed(1)} s to collision`,
      state: "hazard",
      label: score.toFixed(2),
    });
    row.setAttribute("aria-current", displayedFrame >= event.firstFrame && displayedFrame <= event.lastFrame);
  });
}
