// The site file has no road geometry, so the scene's background accumulates observed paths.

import { getColor } from "./canvas.js";
import { PUBLISHED_RADIUS_M } from "./constants.js";

const PIXELS_PER_M = 4;
const MIN_SCORE = 0.7;
const MIN_SPEED_M_S = 0.7;
const FRAME_STRIDE = 2;
const PATH_HALF_DURATION_S = 0.3;
const PATH_OPACITY = 0.2;

export class RoadLayer {
  /** Covers radiusM on each side of the centre, with north at the top. */
  canvas = document.createElement("canvas");
  #context = this.canvas.getContext("2d");

  constructor(radiusM = PUBLISHED_RADIUS_M) {
    this.radiusM = radiusM;
    const centrePx = radiusM * PIXELS_PER_M;
    this.canvas.width = this.canvas.height = 2 * centrePx;
    this.#context.setTransform(PIXELS_PER_M, 0, 0, -PIXELS_PER_M, centrePx, centrePx);
    Object.assign(this.#context, { strokeStyle: getColor("road"), globalAlpha: PATH_OPACITY, lineCap: "round" });
  }

  addResult({ frame, objects }) {
    if (frame % FRAME_STRIDE) return;
    const context = this.#context;
    for (const object of objects) {
      if (object.score < MIN_SCORE || Math.hypot(object.vx_m_s, object.vy_m_s) < MIN_SPEED_M_S) continue;
      const [eastM, northM] = [object.vx_m_s * PATH_HALF_DURATION_S, object.vy_m_s * PATH_HALF_DURATION_S];
      context.lineWidth = 1.8 * object.width_m;
      context.beginPath();
      context.moveTo(object.x_m - eastM, object.y_m - northM);
      context.lineTo(object.x_m + eastM, object.y_m + northM);
      context.stroke();
    }
  }
}
