// The selected intersection's hazard events.

import { fillStatusRow, getElement, setText, updateRows } from "./dom.js";
import { formatFrameTime, formatIdentifier } from "./format.js";

function describeScan({ isScanning, scanError, firstScannedFrame, lostFrameCount }) {
  if (scanError) return `retrying a read: ${scanError.message}`;
  if (isScanning) return "reading saved frames…";
  const loss = lostFrameCount ? `, ${lostFrameCount} ${lostFrameCount === 1 ? "frame" : "frames"} lost` : "";
  return firstScannedFrame === null ? "" : `since ${formatFrameTime(firstScannedFrame)}${loss}`;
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
