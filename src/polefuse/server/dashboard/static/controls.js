// Binds the buttons, the timeline and the keyboard to an IntersectionView.

import { FRAME_PERIOD_MS } from "./constants.js";
import { getElement, handleRowClicks, revealPanel } from "./dom.js";

const SHIFT_STEP_FRAMES = 10;

function handleKey(view, event) {
  if (event.target.matches("input") || event.altKey || event.ctrlKey || event.metaKey) return;
  const frameCount = event.shiftKey ? SHIFT_STEP_FRAMES : 1;
  if (event.key === "ArrowLeft") view.stepFrames(-frameCount);
  else if (event.key === "ArrowRight") view.stepFrames(frameCount);
  else if (event.key.toLowerCase() === "l") view.showLive();
  else if (event.key === " " && !event.target.matches("button:not(#hazards > *), summary")) view.togglePlayback();
  else return;
  event.preventDefault();
}

export function bindControls(view) {
  const clickHandlers = {
    "previous-frame": () => view.stepFrames(-1),
    "next-frame": () => view.stepFrames(1),
    "toggle-playback": () => view.togglePlayback(),
    "show-live": () => view.showLive(),
    "edit-map": () => location.assign(`/dashboard/map_editor.html#intersection=${view.feed.intersection.id}`),
    "scan-earlier": () => view.feed.canScanEarlier && view.feed.scanEarlierFrames(),
  };
  for (const [id, handler] of Object.entries(clickHandlers)) getElement(id).addEventListener("click", handler);
  handleRowClicks(getElement("hazards"), (id) => {
    view.showHazard(id);
    revealPanel("intersection");
  });
  getElement("seek").addEventListener("submit", (event) => {
    event.preventDefault();
    view.showFrame(Math.floor(new Date(getElement("seek-time").value) / FRAME_PERIOD_MS));
  });

  const timeline = getElement("timeline");
  const seekPointer = (event) => view.seekTimeline(event.offsetX / timeline.clientWidth);
  timeline.addEventListener("pointerdown", (event) => {
    // Leaving the live view changes the timeline's range, so that press does not start a drag.
    if (!view.isLive) timeline.setPointerCapture(event.pointerId);
    seekPointer(event);
  });
  timeline.addEventListener("pointermove", (event) => {
    if (timeline.hasPointerCapture(event.pointerId)) seekPointer(event);
  });
  document.addEventListener("keydown", (event) => handleKey(view, event));
  document.addEventListener("visibilitychange", () => view.feed.updateSubscription());
}
