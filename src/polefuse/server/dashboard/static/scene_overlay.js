// The opaque notice that replaces the scene whenever there is no result to draw.

import { getElement, setText } from "./dom.js";
import { formatDuration, formatIdentifier } from "./format.js";

const WARNING = "The road may not be empty.";
const ABSTAIN_CAUSES = {
  no_evidence: "No recent upload from this intersection's poles.",
  failover: "A standby replica took over without enough tokens.",
  overload: "The server could not fuse this frame before its deadline.",
  outage: "The sector's replicas had no quorum.",
};

function describeAbstain({ status, abstain_reason: reason }) {
  if (status !== "abstain") return null;
  const cause = ABSTAIN_CAUSES[reason] ?? `Reason: ${formatIdentifier(reason)}.`;
  return { state: "abstain", title: "ABSTAIN", detail: `${cause} ${WARNING}` };
}

/** Return the notice for the live view, or null if feed has a current result. */
export function describeLiveNotice(feed) {
  if (feed.isStale) {
    const detail = `No replica has sent a result for ${formatDuration(feed.silenceMs / 1000)}. ${WARNING}`;
    return { state: "offline", title: "CONNECTION LOST", detail };
  }
  if (!feed.newestResult) return { state: "pending", title: "Connecting…", detail: "" };
  return describeAbstain(feed.newestResult);
}

/** Return the notice for the frame at the cursor of playback, or null if it has a result. */
export function describeSavedNotice({ results, frame, isLoading, error, feed }) {
  if (results.has(frame)) return describeAbstain(results.get(frame));
  if (isLoading) return { state: "pending", title: "Loading…", detail: "" };
  const cause = feed.skipLostFrames(frame) > frame ? "it is lost or has expired" : "it is outside the saved range";
  const detail = `Cannot read frame ${frame}: ${error?.message ?? cause}.`;
  return { state: "offline", title: "FRAME UNAVAILABLE", detail };
}

export function renderOverlay(notice) {
  const overlay = getElement("overlay");
  overlay.hidden = !notice;
  if (!notice) return;
  overlay.dataset.state = notice.state;
  setText("overlay-title", notice.title);
  setText("overlay-detail", notice.detail);
}
