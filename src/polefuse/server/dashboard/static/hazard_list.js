// The selected intersection's hazard events.

import { fillStatusRow, getElement, setText, updateRows } from "./dom.js";
import { formatFrameTime, formatIdentifier } from "./format.js";

const describeCount = (count, state) => count ? `, ${count} ${count === 1 ? "frame" : "frames"} ${state}` : "";

function describeScan({ isScanning, scanError, scannedRange, lostFrameCount, deferredFrameCount }) {
  if (scanError) return `retrying a read: ${scanError.message}`;
  if (isScanning) return "reading saved frames…";
  if (!scannedRange) return "";
  const [firstFrame, lastFrame] = scannedRange;
  const omissions = describeCount(lostFrameCount, "lost") + describeCount(deferredFrameCount, "not read yet");
  if (lastFrame === Infinity) return `since ${formatFrameTime(firstFrame)}${omissions}`;
  return `${formatFrameTime(firstFrame)} to ${formatFrameTime(lastFrame)}${omissions}`;
}

/** The list is unbounded and rendered for every frame, so an unchanged row is not rebuilt. */
function fillEventRow(row, { firstFrame, classes, hazard }) {
  const { kind, score, time_to_collision_s: timeToCollisionS } = hazard;
  const version = `${firstFrame} ${score}`;
  if (row.dataset.version === version) return;
  row.dataset.version = version;
  fillStatusRow(row, {
    name: `${formatFrameTime(firstFrame)} · ${classes.join(" and ")}`,
    detail: `${formatIdentifier(kind)} · ${timeToCollisionS.toFixed(1)} s to collision`,
    state: "hazard",
    label: score.toFixed(2),
  });
}

export function renderHazards(feed, displayedFrame) {
  setText("scan-range", describeScan(feed));
  // A disabled button would lose the focus.
  getElement("scan-earlier").ariaDisabled = !feed.canScanEarlier;
  updateRows(getElement("hazards"), "button", feed.listScannedEvents(), (row, event) => {
    fillEventRow(row, event);
    row.setAttribute("aria-current", displayedFrame >= event.firstFrame && displayedFrame <= event.lastFrame);
  });
}
