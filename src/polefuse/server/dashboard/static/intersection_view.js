// The selected intersection: switches between live and saved frames, and renders its panels.

import { createDrawScheduler } from "./canvas.js";
import { createElement, getElement, setText } from "./dom.js";
import { formatDuration, formatTimestamp } from "./format.js";
import { updateFragment } from "./fragment.js";
import { renderHazards } from "./hazard_list.js";
import { listAlarms } from "./hazard_log.js";
import { IntersectionFeed } from "./intersection_feed.js";
import { Playback } from "./playback.js";
import { renderPoles } from "./pole_list.js";
import { CONFIDENT_SCORE, drawScene, renderClassLegend } from "./scene.js";
import { describeLiveNotice, describeSavedNotice, renderOverlay } from "./scene_overlay.js";
import { buildLiveTimeline, buildSavedTimeline, drawTimeline, findFrame } from "./timeline.js";

const STALENESS_CHECK_INTERVAL_MS = 200;

function listFrameFacts(result) {
  const confidentCount = result.objects.filter(({ score }) => score >= CONFIDENT_SCORE).length;
  return [
    ["Objects", result.is_incomplete ? `${confidentCount}, incomplete` : confidentCount],
    ["Uncertain", result.objects.length - confidentCount],
    ["Alarms", listAlarms(result).length],
    ["Evidence age", result.evidence_age_ms === null ? "–" : `${result.evidence_age_ms} ms`],
  ];
}

export class IntersectionView {
  feed = null;
  #site = null;
  #playback = null;
  #timeline = null;
  #poleFaults = new Map();
  #requestRender = createDrawScheduler(getElement("scene"), () => this.#renderPanels());

  constructor(api) {
    this.api = api;
    renderClassLegend();
    getElement("scene").addEventListener("click", () => {
      this.feed.isZoomedIn = !this.feed.isZoomedIn;
      this.#requestRender();
    });
    setInterval(() => this.feed.isStale && this.#requestRender(), STALENESS_CHECK_INTERVAL_MS);
  }

  get isLive() {
    return this.#playback === null;
  }

  /** Show intersection at the time that is displayed: live, or the same saved frame. */
  showIntersection(site, intersection) {
    this.#site = site;
    setText("intersection-name", intersection.name);
    if (this.feed?.intersection.id === intersection.id) {
      this.feed.intersection = intersection;
      this.feed.updateSubscription();
      this.feed.updateRange();
      return;
    }
    this.feed?.close();
    this.feed = new IntersectionFeed(this.api, intersection, site.first_frame, this.#requestRender);
    const frame = this.#playback?.frame;
    this.showLive();
    this.showFrame(frame);
  }

  setSectorSummary({ poleFaults, firstRetainedFrame, newestFrame, lastSavedFrame }) {
    this.feed.lastSavedFrame = Math.max(this.feed.lastSavedFrame, lastSavedFrame);
    this.feed.setDecidedFrame(newestFrame);
    this.#poleFaults = poleFaults;
    this.feed.firstRetainedFrame = Math.max(this.feed.firstRetainedFrame, firstRetainedFrame ?? 0);
    this.#requestRender();
  }

  showLive() {
    this.#playback?.close();
    this.#playback = null;
    this.#updateAddress();
    this.#requestRender();
  }

  showFrame(frame) {
    if (!Number.isFinite(frame)) return;
    this.#playback ??= new Playback(this.feed, () => {
      if (this.#playback?.isPlaying) this.#updateAddress();
      this.#requestRender();
    });
    this.#playback.setPlaying(false);
    this.#playback.seekFrame(frame);
    this.#updateAddress();
  }

  showHazard(eventId) {
    this.showFrame(this.feed.hazardLog.events.find(({ id }) => id === eventId)?.peakFrame);
  }

  seekTimeline(fraction) {
    if (this.#timeline) this.showFrame(this.feed.clampFrame(findFrame(this.#timeline, fraction)));
  }

  stepFrames(frameCount) {
    const frame = this.#playback?.frame ?? this.feed.newestResult?.frame;
    if (frame !== undefined) this.showFrame(this.feed.clampFrame(frame + frameCount));
  }

  togglePlayback() {
    if (this.isLive || this.#playback.isPlaying) this.stepFrames(0);
    else this.#playback.setPlaying(true);
  }

  #updateAddress() {
    updateFragment({ intersection: this.feed.intersection.id, frame: this.#playback?.frame ?? null });
  }

  #renderPanels() {
    const [feed, playback] = [this.feed, this.#playback];
    feed.scanAroundFrame(playback?.frame);
    const outcome = playback ? playback.results.get(playback.frame) : feed.newestResult;
    const notice = playback ? describeSavedNotice(playback) : describeLiveNotice(feed);
    const result = notice ? null : outcome;
    this.#timeline = playback ? buildSavedTimeline(playback) : buildLiveTimeline(feed);
    renderOverlay(notice);
    const layout = playback && outcome ? feed.findLayout(outcome.frame) : undefined;
    const intersection = layout ?? feed.intersection;
    getElement("layout-notice").hidden = layout !== null;
    drawScene(getElement("scene"), { intersection, roadLayer: feed.roadLayer, isZoomedIn: feed.isZoomedIn }, result);
    drawTimeline(getElement("timeline"), this.#timeline);
    renderPoles(this.#site, intersection, notice?.state === "abstain" ? outcome : result, playback ? new Map() : this.#poleFaults);
    renderHazards(feed, outcome?.frame);
    getElement("frame-facts").replaceChildren(...(result ? listFrameFacts(result) : []).flatMap(
      ([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));
    setText("frame-time", outcome ? `${formatTimestamp(outcome.capture_time_ms)} · frame ${outcome.frame}` : "");
    this.#renderMode(notice);
  }

  #renderMode(notice) {
    const { delayMs, isStale } = this.feed;
    const liveState = delayMs && !isStale ? "late" : notice?.state ?? "ok";
    const state = this.isLive ? liveState : "saved";
    const late = `DELAYED ${formatDuration(delayMs / 1000)}`;
    getElement("mode").dataset.state = state;
    setText("mode", { saved: "SAVED", offline: "NO DATA", pending: "CONNECTING", late }[state] ?? "LIVE");
    getElement("scene-frame").classList.toggle("saved", !this.isLive);
    getElement("show-live").ariaDisabled = getElement("next-frame").disabled = this.isLive;
    setText("toggle-playback", this.isLive || this.#playback.isPlaying ? "Pause" : "Play");
  }
}
