// One bar per frame: latency while live, and the highest hazard score in saved frames.

import { drawLine, drawText, getColor, prepareCanvas } from "./canvas.js";
import { ALARM_THRESHOLD, DEADLINE_MS } from "./constants.js";
import { formatFrameTime } from "./format.js";
import { listAlarms } from "./hazard_log.js";

export const LIVE_FRAME_COUNT = 300;
const TITLE_HEIGHT_PX = 20;
const STATE_STRIP_HEIGHT_PX = 8;
const LATENCY_AXIS = {
  field: "latencyMs",
  title: `Capture to this browser · dashed: ${DEADLINE_MS} ms deadline`,
  limit: DEADLINE_MS,
  maximum: 1.15 * DEADLINE_MS,
};
const SCORE_AXIS = {
  field: "score",
  title: `Highest hazard score · dashed: ${ALARM_THRESHOLD}`,
  limit: ALARM_THRESHOLD,
  maximum: 1,
};

/** latencyMs is null for a result that was read from the history. */
export function summarizeResult(result, latencyMs) {
  const score = Math.max(0, ...result.hazards.map((hazard) => hazard.score));
  if (result.status === "abstain") return { state: "abstain", score, latencyMs };
  return { state: listAlarms(result).length ? "hazard" : "ok", score, latencyMs };
}

export function buildLiveTimeline({ newestResult, summaries }) {
  if (!newestResult) return null;
  const lastFrame = newestResult.frame;
  return { axis: LATENCY_AXIS, firstFrame: lastFrame - LIVE_FRAME_COUNT + 1, lastFrame, summaries };
}

export function buildSavedTimeline({ firstFrame, lastFrame, frame, results }) {
  const summaries = new Map([...results].map(([key, result]) => [key, summarizeResult(result, null)]));
  return { axis: SCORE_AXIS, firstFrame, lastFrame, summaries, cursorFrame: frame };
}

/** Return the frame at fraction of the timeline's width. */
export function findFrame({ firstFrame, lastFrame }, fraction) {
  const frame = firstFrame + Math.floor(fraction * (lastFrame - firstFrame + 1));
  return Math.max(firstFrame, Math.min(lastFrame, frame));
}

export function drawTimeline(canvas, timeline) {
  const { context, width, height } = prepareCanvas(canvas);
  if (!timeline) return;
  const { axis, firstFrame, lastFrame, summaries, cursorFrame } = timeline;
  const axisY = height - STATE_STRIP_HEIGHT_PX - 2;
  const computeX = (frame) => Math.round((width * (frame - firstFrame)) / (lastFrame - firstFrame + 1));
  const computeY = (value) => axisY - (axisY - TITLE_HEIGHT_PX) * Math.min(1, value / axis.maximum);
  for (const [frame, summary] of summaries) {
    const [x, value] = [computeX(frame), summary[axis.field]];
    const barWidth = computeX(frame + 1) - x;
    context.globalAlpha = summary.state === "ok" ? 0.55 : 1;
    context.fillStyle = getColor(summary.state);
    context.fillRect(x, height - STATE_STRIP_HEIGHT_PX, barWidth, STATE_STRIP_HEIGHT_PX);
    context.globalAlpha = value > axis.limit ? 0.9 : 0.45;
    context.fillStyle = getColor(value > axis.limit ? "hazard" : "accent");
    if (value > 0) context.fillRect(x, computeY(value), barWidth, axisY - computeY(value));
  }
  context.globalAlpha = 1;
  drawLine(context, [0, computeY(axis.limit)], [width, computeY(axis.limit)], "hazard", [4, 4]);
  const range = `${formatFrameTime(firstFrame)} – ${formatFrameTime(lastFrame)}`;
  const titles = [axis.title, axis.title.split(" · ")[0]];
  const title = titles.find((text) => context.measureText(`${text}   ${range}`).width < width - 16);
  drawText(context, title ?? "", 8, 11, "muted", "left");
  drawText(context, range, width - 8, 11, "muted", "right");
  if (cursorFrame === undefined) return;
  const cursorX = computeX(cursorFrame + 0.5);
  context.lineWidth = 2;
  drawLine(context, [cursorX, TITLE_HEIGHT_PX], [cursorX, height], "text");
}
