// One intersection from above: where its conflicts happened, or the replay of one.

import { createDrawScheduler, getColor, traceCircle } from "./canvas.js";
import { FRAME_PERIOD_MS, PUBLISHED_RADIUS_M } from "./constants.js";
import { getElement, setText } from "./dom.js";
import { formatTimestamp } from "./format.js";
import { RoadLayer } from "./road_layer.js";
import { drawScene, renderClassLegend } from "./scene.js";

const CLICK_RADIUS_M = 3;
const ALARM_FRAME_COUNT = 10;
const NO_COVARIANCE = [0, 0, 0];

export class StudyReplay {
  #conflicts = [];
  #conflict = null;
  #clip = [];
  #roadLayer = new RoadLayer();
  #timer = null;
  #canvas = getElement("scene");
  #slider = getElement("replay-position");
  #requestDraw = createDrawScheduler(this.#canvas, () => this.#drawFrame());

  /** selectConflict gets the ID of a conflict, or null to close the replay. */
  constructor(selectConflict) {
    renderClassLegend();
    this.#slider.addEventListener("input", () => this.#setPlaying(false));
    getElement("toggle-playback").addEventListener("click", () => this.#setPlaying(!this.#timer));
    getElement("close-replay").addEventListener("click", () => selectConflict(null));
    this.#canvas.addEventListener("click", ({ offsetX, offsetY }) => {
      const { clientWidth: width, clientHeight: height } = this.#canvas;
      const [xM, yM] = [offsetX - width / 2, height / 2 - offsetY].map((value) => value / this.#computeScale());
      const measureDistance = (item) => Math.hypot(item.x_m - xM, item.y_m - yM);
      const [nearest] = this.#conflicts.toSorted((first, second) => measureDistance(first) - measureDistance(second));
      if (!this.#conflict && nearest && measureDistance(nearest) < CLICK_RADIUS_M) selectConflict(nearest.id);
    });
  }

  /** Show the positions of conflicts, which are worst first, on the roads that clip has traced. */
  showConflicts(conflicts, clip) {
    if (conflicts !== this.#conflicts) this.#roadLayer = new RoadLayer();
    this.#conflicts = conflicts;
    this.showClip(null, clip);
  }

  /** Play the frames of clip around conflict, unless that is null. */
  showClip(conflict, clip) {
    [this.#conflict, this.#clip] = [conflict, clip];
    for (const item of clip) if (item.objects) this.#roadLayer.addResult(item);
    this.#slider.value = 0;
    for (const id of ["toggle-playback", "replay-position", "close-replay"]) getElement(id).disabled = !conflict;
    this.#setPlaying(Boolean(conflict) && clip.some(({ objects }) => objects));
  }

  #setPlaying(isPlaying) {
    clearInterval(this.#timer);
    const advanceFrame = () => {
      this.#slider.value = (this.#slider.valueAsNumber + 1) % this.#clip.length;
      this.#requestDraw();
    };
    this.#timer = isPlaying ? setInterval(advanceFrame, FRAME_PERIOD_MS) : null;
    setText("toggle-playback", isPlaying ? "Pause" : "Play");
    this.#requestDraw();
  }

  #computeScale() {
    return Math.min(this.#canvas.clientWidth, this.#canvas.clientHeight) / (2.04 * PUBLISHED_RADIUS_M);
  }

  #buildResult({ frame, objects }) {
    const conflict = this.#conflict;
    const hazard = {
      a_id: Number(conflict.a_id),
      b_id: Number(conflict.b_id),
      kind: conflict.kind,
      score: 1,
      time_to_collision_s: Number(conflict.min_time_to_collision_s),
      is_alarm: Math.abs(frame - conflict.frame) <= ALARM_FRAME_COUNT,
    };
    return { objects: objects.map((item) => ({ ...item, covariance_m2: NO_COVARIANCE })), hazards: [hazard], tokens: [] };
  }

  #drawFrame() {
    const feed = { intersection: { poles: [] }, roadLayer: this.#roadLayer };
    const item = this.#conflict && this.#clip[this.#slider.valueAsNumber];
    setText("frame-time", item ? `${formatTimestamp(item.frame * FRAME_PERIOD_MS)} · frame ${item.frame}` : "");
    const notice = !item?.objects ? "The archive has no tracks of this frame." : "Road users may be missing from this frame.";
    setText("scene-notice", !item || (item.objects && item.is_observed) ? "" : notice);
    getElement("class-legend").hidden = !item;
    if (item) return drawScene(this.#canvas, feed, item.objects && this.#buildResult(item));
    drawScene(this.#canvas, feed, { objects: [], hazards: [], tokens: [] });
    const [context, scale] = [this.#canvas.getContext("2d"), this.#computeScale()];
    context.globalAlpha = 0.7;
    for (const { x_m: xM, y_m: yM, severity, kind } of this.#conflicts) {
      traceCircle(context, xM * scale, -yM * scale, 3 + 2.5 * Math.sqrt(severity));
      context.fillStyle = getColor(["pedestrian", "cyclist"].includes(kind) ? kind : "hazard");
      context.fill();
    }
  }
}
