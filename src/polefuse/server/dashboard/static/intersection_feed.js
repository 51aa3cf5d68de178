// What the page knows about the selected intersection, from its live stream and saved frames.

import { sleepFor, TruncatedResponseError } from "./api.js";
import { FRAME_PERIOD_MS } from "./constants.js";
import { HazardLog } from "./hazard_log.js";
import { subscribeToResults } from "./live_stream.js";
import { RoadLayer } from "./road_layer.js";
import { LIVE_FRAME_COUNT, summarizeResult } from "./timeline.js";

const RANGE_MARGIN_M = 1;
const STALE_TIMEOUT_MS = 1000;
const CONNECT_TIMEOUT_MS = 3000;
const SCAN_FRAME_COUNT = 600;
const RETRY_INTERVAL_MS = 2000;
const BISECTION_INTERVAL_MS = 100;

const countFrames = ([firstFrame, lastFrame]) => lastFrame - firstFrame + 1;
/** Whether a replica has answered, but none could supply the first requested frame. */
const isFrameError = (error) => error.status === 503 || error instanceof TruncatedResponseError;

export class IntersectionFeed {
  newestResult = null;
  /** Timeline entries of the last LIVE_FRAME_COUNT frames, by frame. */
  summaries = new Map();
  hazardLog = new HazardLog();
  roadLayer = new RoadLayer();
  /** Whether the scene shows only the default range of an intersection with a longer one. */
  isZoomedIn = false;
  scanError = null;
  /** The first and last frame whose hazards are read: up to the live ones, and around an older frame. */
  liveRange = null;
  #savedRange = null;
  #scanCount = 0;
  /** By lost frame, the first frame after its loss. */
  #lostFrames = new Map();
  /** The answers about the intersection's poles, each for a range of frames. */
  #layouts = [];
  #isFetchingLayout = false;
  /** The first and last frame of each range that a scan has left to #readDeferredRanges. */
  #deferredRanges = [];
  /** The sector's newest decided frame when performance.now() was 0, extrapolated from its status. */
  #frameOffset = -Infinity;
  #reportedFrame = null;
  /** The newest frame that any reachable replica has decided, even one without a quorum. */
  lastSavedFrame = 0;
  #arrivalMs = performance.now();
  #lifetime = new AbortController();
  #subscription = null;

  /** firstRetainedFrame is a property that the caller keeps current. */
  constructor(api, intersection, firstRetainedFrame, handleChange) {
    Object.assign(this, { api, intersection, firstRetainedFrame, handleChange });
    this.updateSubscription();
    this.updateRange();
  }

  /** Size the scene for the intersection's range_m, from the first replica that answers. */
  async updateRange() {
    for (const { url } of this.intersection.sector.replicas) {
      const lines = [];
      try {
        await this.api.readLines(`${url}/v1/intersections/${this.intersection.id}/map`,
          (line) => lines.push(line), this.#lifetime.signal);
      } catch {
        continue;
      }
      const radiusM = JSON.parse(lines.join("")).polefuse.range_m + RANGE_MARGIN_M;
      if (radiusM !== this.roadLayer.radiusM) this.roadLayer = new RoadLayer(radiusM);
      return;
    }
  }

  get silenceMs() {
    return performance.now() - this.#arrivalMs;
  }

  get isStale() {
    return this.silenceMs > (this.newestResult ? STALE_TIMEOUT_MS : CONNECT_TIMEOUT_MS);
  }

  /** The age of the newest result by this computer's clock or by the nodes' status, if it is too old. */
  get delayMs() {
    if (!this.newestResult) return 0;
    const { frame, capture_time_ms: captureTimeMs } = this.newestResult;
    const ageMs = Math.max(this.api.readTimeMs() - captureTimeMs, (this.#estimateNewestFrame() - frame) * FRAME_PERIOD_MS);
    return ageMs > STALE_TIMEOUT_MS ? ageMs : 0;
  }

  get isScanning() {
    return this.#scanCount > 0;
  }

  /** The first and last frame of the listed hazards, or null. The last is Infinity if it is live. */
  get scannedRange() {
    return this.#savedRange ?? this.liveRange;
  }

  /** The number of frames in scannedRange that the replicas report as lost. */
  get lostFrameCount() {
    return [...this.#lostFrames.keys()].filter((frame) => this.#countScannedFrames([frame, frame])).length;
  }

  /** The number of frames in scannedRange that scans have deferred, and that are not read yet. */
  get deferredFrameCount() {
    return this.#deferredRanges.reduce((sum, range) => sum + this.#countScannedFrames(range), 0);
  }

  get canScanEarlier() {
    return !this.isScanning && this.scannedRange?.[0] > this.firstRetainedFrame;
  }

  listScannedEvents() {
    return this.hazardLog.events.filter((event) => this.#countScannedFrames([event.firstFrame, event.lastFrame]));
  }

  #countScannedFrames([firstFrame, lastFrame]) {
    const range = this.scannedRange;
    return range ? Math.max(0, countFrames([Math.max(firstFrame, range[0]), Math.min(lastFrame, range[1])])) : 0;
  }

  /** Resubscribe, unless the tab is hidden: a browser's tabs share six connections per origin. */
  updateSubscription() {
    this.#subscription?.abort();
    if (document.hidden) return;
    this.#subscription = new AbortController();
    const { signal } = this.#subscription;
    subscribeToResults(this.api, this.intersection, signal, (result) => this.#addLiveResult(result),
      () => this.#estimateNewestFrame());
  }

  /** frame is the newest that the sector's status reports as decided, if any. */
  setDecidedFrame(frame) {
    if (!frame || frame === this.#reportedFrame) return;
    this.#reportedFrame = frame;
    this.#frameOffset = frame - performance.now() / FRAME_PERIOD_MS;
  }

  #estimateNewestFrame() {
    return Math.floor(this.#frameOffset + performance.now() / FRAME_PERIOD_MS);
  }

  close() {
    this.#subscription?.abort();
    this.#lifetime.abort();
  }

  /** Return the saved frame that is nearest to frame. */
  clampFrame(frame) {
    return Math.max(this.firstRetainedFrame, Math.min(frame, this.newestResult?.frame ?? frame));
  }

  /** Return the results of firstFrame to lastFrame that are retained and decided. */
  async fetchSavedResults(firstFrame, lastFrame) {
    const first = Math.max(firstFrame, this.firstRetainedFrame);
    const last = Math.min(lastFrame, this.newestResult?.frame ?? lastFrame);
    if (first > last) return [];
    const results = await this.api.fetchHistory(this.intersection, first, last, this.#lifetime.signal);
    for (const result of results) this.#recordResult(result, null);
    return results;
  }

  /** Return the results of firstFrame to lastFrame, although frames between them are lost. */
  async fetchAroundLosses(firstFrame, lastFrame) {
    const results = [];
    for (let frame = firstFrame; frame <= lastFrame;) frame = await this.#scanPrefix(frame, lastFrame, results);
    return results;
  }

  /** Return frame, or the first frame after it if it is known to be lost. */
  skipLostFrames(frame) {
    return this.#lostFrames.get(frame) ?? frame;
  }

  /** Return the intersection as it was in frame: null if no replica knows, undefined while loading. */
  findLayout(frame) {
    const layout = this.#layouts.find((item) => item.first_frame <= frame && frame < item.stop_frame);
    if (!layout && !this.#isFetchingLayout) this.#fetchLayout(frame);
    return layout?.intersection;
  }

  async #fetchLayout(frame) {
    this.#isFetchingLayout = true;
    try {
      const resource = `layouts/${frame}`;
      this.#layouts.push(...await this.api.fetchFromReplicas(this.intersection, resource, this.#lifetime.signal));
    } catch {
      await sleepFor(RETRY_INTERVAL_MS);
    }
    this.#isFetchingLayout = false;
    if (!this.#lifetime.signal.aborted) this.handleChange();
  }

  /** Make scannedRange contain savedFrame or, if that is undefined, the newest frame. */
  scanAroundFrame(savedFrame) {
    const newestFrame = this.newestResult?.frame ?? this.lastSavedFrame;
    const frame = Math.max(this.firstRetainedFrame, Math.min(savedFrame ?? newestFrame, newestFrame));
    const isConnecting = savedFrame === undefined && !this.newestResult && !this.isStale;
    if (frame > newestFrame || isConnecting || frame >= this.liveRange?.[0]) {
      this.#savedRange = null;
      return;
    }
    if (this.#savedRange && this.#countScannedFrames([frame, frame])) return;
    const firstFrame = Math.max(frame - SCAN_FRAME_COUNT, this.firstRetainedFrame);
    const lastFrame = Math.min(frame + SCAN_FRAME_COUNT, newestFrame);
    if (!this.#savedRange || !this.#countScannedFrames([firstFrame, lastFrame])) {
      this.#savedRange = [firstFrame, firstFrame - 1];
    }
    this.#extendRange(this.#savedRange, firstFrame, lastFrame);
  }

  /** Add the hazards of SCAN_FRAME_COUNT frames before range. */
  scanEarlierFrames(range = this.scannedRange) {
    this.#extendRange(range, Math.max(range[0] - SCAN_FRAME_COUNT, this.firstRetainedFrame), range[1]);
  }

  #extendRange(range, firstFrame, lastFrame) {
    if (firstFrame < range[0]) this.#scanFrames(firstFrame, range[0] - 1);
    if (lastFrame > range[1]) this.#scanFrames(range[1] + 1, lastFrame);
    range[0] = Math.min(range[0], firstFrame);
    range[1] = Math.max(range[1], lastFrame);
  }

  async #scanFrames(firstFrame, lastFrame) {
    this.#scanCount += 1;
    for (let frame = firstFrame; frame <= lastFrame && !this.#lifetime.signal.aborted;) {
      try {
        frame = await this.#scanPrefix(Math.max(frame, this.firstRetainedFrame), lastFrame);
        this.scanError = null;
      } catch (error) {
        this.scanError = isFrameError(error) ? null : error;
        if (!this.scanError) {
          this.#deferredRanges.push([frame, lastFrame]);
          if (this.#deferredRanges.length === 1) this.#readDeferredRanges();
          break;
        }
        await sleepFor(RETRY_INTERVAL_MS);
      }
    }
    this.#scanCount -= 1;
    this.handleChange();
  }

  /** Bisect the longest range until only unavailable frames remain, and retry those in turn. */
  async #readDeferredRanges() {
    const ranges = this.#deferredRanges;
    while (ranges.length && !this.#lifetime.signal.aborted) {
      ranges.sort((first, second) => countFrames(second) - countFrames(first));
      const firstFrame = Math.max(ranges[0][0], this.firstRetainedFrame);
      const lastFrame = ranges[0][1];
      let remainder = [[firstFrame, lastFrame]];
      try {
        remainder = [[await this.#scanPrefix(firstFrame, lastFrame), lastFrame]];
      } catch (error) {
        const isBisected = isFrameError(error) && firstFrame < lastFrame;
        const middleFrame = Math.floor((firstFrame + lastFrame) / 2);
        if (isBisected) remainder = [[middleFrame + 1, lastFrame], [firstFrame, middleFrame]];
        await sleepFor(isBisected ? BISECTION_INTERVAL_MS : RETRY_INTERVAL_MS);
      }
      ranges.shift();
      ranges.push(...remainder.filter((range) => countFrames(range) > 0));
      this.handleChange();
    }
  }

  /** Record at least firstFrame as read or as lost, and return the first frame that remains. Appends to results. */
  async #scanPrefix(firstFrame, lastFrame, results = []) {
    try {
      results.push(...await this.fetchSavedResults(firstFrame, lastFrame));
      return lastFrame + 1;
    } catch (error) {
      if (error.nextFrame > firstFrame) {
        const stopFrame = Math.min(error.nextFrame, lastFrame + 1);
        for (let frame = firstFrame; frame < stopFrame; frame++) this.#lostFrames.set(frame, error.nextFrame);
        return stopFrame;
      }
      if (!(error instanceof TruncatedResponseError)) throw error;
      for (const result of error.values) this.#recordResult(result, null);
      results.push(...error.values);
      if (error.values.length) return error.values.at(-1).frame + 1;
      if (firstFrame === lastFrame) throw error;
      // A browser discards the buffered lines of a truncated body, so request a shorter range.
      return this.#scanPrefix(firstFrame, Math.floor((firstFrame + lastFrame) / 2), results);
    }
  }

  #addLiveResult(result) {
    const skippedCount = result.frame - (this.newestResult?.frame ?? -Infinity) - 1;
    this.newestResult = result;
    this.#arrivalMs = performance.now();
    this.#recordResult(result, this.api.readTimeMs() - result.capture_time_ms);
    for (const frame of this.summaries.keys()) {
      if (frame <= result.frame - LIVE_FRAME_COUNT) this.summaries.delete(frame);
    }
    if (skippedCount > SCAN_FRAME_COUNT) {
      this.liveRange = [result.frame, Infinity];
      this.scanEarlierFrames(this.liveRange);
    } else if (skippedCount > 0) {
      this.#scanFrames(result.frame - skippedCount, result.frame - 1);
    }
    this.handleChange();
  }

  #recordResult(result, latencyMs) {
    this.hazardLog.addResult(result);
    if (this.summaries.has(result.frame)) return;
    this.summaries.set(result.frame, summarizeResult(result, latencyMs));
    this.roadLayer.addResult(result);
  }
}
