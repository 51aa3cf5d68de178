// The intersections of a study on a map. A worse one is larger and redder.

import { createDrawScheduler, drawText, getColor, prepareCanvas, traceCircle } from "./canvas.js";
import { getElement } from "./dom.js";
import { computeBounds, MapViewport } from "./map_viewport.js";

const MIN_RADIUS_PX = 2;
const MAX_RADIUS_PX = 13;
const CLICK_RADIUS_PX = 20;
const NUMBERED_COUNT = 5;

export class StudyMap {
  #ranks = [];
  #selectedId = null;
  #canvas = getElement("map");
  #requestDraw = createDrawScheduler(this.#canvas, () => this.#drawMap());
  #viewport;

  constructor(selectIntersection) {
    this.#viewport = new MapViewport(this.#canvas, this.#requestDraw, ({ offsetX, offsetY }) => {
      let [nearest, minDistance] = [null, CLICK_RADIUS_PX];
      for (const rank of this.#ranks) {
        const [x, y] = this.#viewport.projectPoint(rank);
        const distance = Math.hypot(x - offsetX, y - offsetY);
        if (distance < minDistance) [nearest, minDistance] = [rank, distance];
      }
      if (nearest) selectIntersection(nearest.id);
    });
    getElement("fit-map").addEventListener("click", () => {
      this.#viewport.resetView();
      this.#requestDraw();
    });
  }

  /** ranks are worst first. Each has an id, xM, yM, isObserved, and a value that may be null. */
  showRanks(ranks, selectedId) {
    [this.#ranks, this.#selectedId] = [ranks, selectedId];
    this.#requestDraw();
  }

  #drawMap() {
    const { context, width, height } = prepareCanvas(this.#canvas);
    if (!this.#ranks.length) return;
    this.#viewport.updateTransform(computeBounds(this.#ranks.filter(({ xM }) => Number.isFinite(xM))), width, height);
    const maxRadius = Math.min(MAX_RADIUS_PX, Math.max(2 * MIN_RADIUS_PX, 45 * this.#viewport.pixelsPerM));
    for (const [index, rank] of [...this.#ranks.entries()].reverse()) {
      const [x, y] = this.#viewport.projectPoint(rank);
      const share = rank.value / this.#ranks[0].value || 0;
      const isNumbered = index < NUMBERED_COUNT && share > 0;
      const radius = Math.max(isNumbered ? 8 : 0, MIN_RADIUS_PX + (maxRadius - MIN_RADIUS_PX) * Math.sqrt(share));
      traceCircle(context, x, y, radius);
      context.globalAlpha = isNumbered || !share ? 1 : 0.3 + 0.5 * share;
      context.fillStyle = getColor(share ? "hazard" : rank.isObserved ? "ok" : "offline");
      context.fill();
      context.globalAlpha = 1;
      if (isNumbered) drawText(context, index + 1, x, y + 0.5, "page");
      if (rank.id !== this.#selectedId) continue;
      traceCircle(context, x, y, radius + 4);
      Object.assign(context, { strokeStyle: getColor("text"), lineWidth: 2 });
      context.stroke();
    }
  }
}
