// A cursor over saved frames. It loads the frames around the cursor on demand.

import { FRAME_PERIOD_MS } from "./constants.js";

const CLIP_RADIUS_FRAMES = 50;
const RETRY_INTERVAL_MS = 2000;

export class Playback {
  frame = null;
  /** The loaded clip: results by frame, within firstFrame to lastFrame. */
  results = new Map();
  firstFrame = 0;
  lastFrame = 0;
  error = null;
  #request = null;
  #timer = null;
  #retryTimer = null;

  constructor(feed, handleChange) {
    Object.assign(this, { feed, handleChange });
  }

  get isLoading() {
    return this.#request !== null;
  }

  get isPlaying() {
    return this.#timer !== null;
  }

  seekFrame(frame) {
    this.frame = frame;
    const isRequested = this.isLoading && frame >= this.firstFrame && frame <= this.lastFrame;
    if (!this.results.has(frame) && !isRequested) this.#loadClip(frame);
    this.handleChange();
  }

  setPlaying(isPlaying) {
    clearInterval(this.#timer);
    this.#timer = isPlaying ? setInterval(() => this.isLoading || this.#advanceFrame(), FRAME_PERIOD_MS) : null;
    this.handleChange();
  }

  /** Stop all reads and changes. */
  close() {
    this.#request = null;
    clearTimeout(this.#retryTimer);
    this.setPlaying(false);
  }

  /** The displayed frame stays until the next one has been read. */
  async #advanceFrame() {
    const [displayedFrame, frame] = [this.frame, this.feed.clampFrame(this.feed.skipLostFrames(this.frame + 1))];
    if (!this.results.has(frame)) await this.#loadClip(frame);
    if (this.frame === displayedFrame) this.frame = frame;
    this.handleChange();
  }

  async #loadClip(frame) {
    const [firstFrame, lastFrame] = [frame - CLIP_RADIUS_FRAMES, frame + CLIP_RADIUS_FRAMES];
    const { newestResult } = this.feed;
    Object.assign(this, { firstFrame, lastFrame, error: null });
    if (newestResult?.frame === frame) this.results.set(frame, newestResult);
    clearTimeout(this.#retryTimer);
    // The frames on either side of frame may be undecided, lost or in the future.
    const request = this.feed.fetchAroundLosses(firstFrame, lastFrame)
      .catch(() => this.feed.fetchAroundLosses(firstFrame, frame))
      .catch(() => this.feed.fetchSavedResults(frame, frame));
    this.#request = request;
    const [{ value: results = [], reason: error = null }] = await Promise.allSettled([request]);
    if (this.#request !== request) return;
    this.#request = null;
    this.results = new Map(results.map((result) => [result.frame, result]));
    this.error = error;
    if (error) this.setPlaying(false);
    if (error && !(error.status < 500)) this.#retryTimer = setTimeout(() => this.#loadClip(this.frame), RETRY_INTERVAL_MS);
    this.handleChange();
  }
}
