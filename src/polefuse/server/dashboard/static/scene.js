// One result from above, with north at the top. scale is in pixels per metre throughout.

import { drawLine, drawText, getColor, prepareCanvas, traceCircle } from "./canvas.js";
import { CLASS_NAMES, PUBLISHED_RADIUS_M, TOKENS_PER_POLE } from "./constants.js";
import { createElement, getElement } from "./dom.js";
import { formatIdentifier, formatPoleLetter } from "./format.js";
import { isAlarmHazard } from "./hazard_log.js";
import { projectPosition } from "./site.js";
import { drawUnobservedArea, mapImpairments } from "./unobserved_area.js";

export const CONFIDENT_SCORE = 0.5;
const MIN_DRAWN_HAZARD_SCORE = 0.2;
const RING_SPACING_M = 20;
const WIDE_RING_SPACING_M = 50;
const VELOCITY_HORIZON_S = 0.7;
const ELLIPSE_SIGMA_COUNT = 2;
const MIN_OBJECT_SIZE_PX = 7;

/** Return the pixel position of object after timeS at its current velocity. */
const projectObject = (object, scale, timeS = 0) =>
  [(object.x_m + object.vx_m_s * timeS) * scale, -(object.y_m + object.vy_m_s * timeS) * scale];

function drawBackground(context, roadLayer, radiusM, scale) {
  const [radius, layerRadius] = [radiusM * scale, roadLayer.radiusM * scale];
  const spacingM = radiusM > 5 * RING_SPACING_M ? WIDE_RING_SPACING_M : RING_SPACING_M;
  context.save();
  traceCircle(context, 0, 0, radius);
  context.fillStyle = getColor("panel");
  context.fill();
  context.clip();
  context.drawImage(roadLayer.canvas, -layerRadius, -layerRadius, 2 * layerRadius, 2 * layerRadius);
  context.restore();
  context.strokeStyle = getColor("line");
  for (let ringM = spacingM; ringM <= radiusM; ringM += spacingM) {
    traceCircle(context, 0, 0, ringM * scale);
    context.stroke();
    const offset = ringM * scale * Math.SQRT1_2 + 6;
    drawText(context, `${ringM} m`, offset, offset, "muted", "left");
  }
}

/** The arc around a pole is the fraction of its tokens that result fused. */
function drawPoles(context, intersection, result, scale) {
  const impairments = mapImpairments(result);
  intersection.poles.forEach((pole, index) => {
    const [eastM, northM] = projectPosition(pole, intersection);
    const [x, y] = [eastM * scale, -northM * scale];
    const tokenCount = result.tokens.find((item) => item.pole === pole.id)?.indices.length ?? 0;
    context.lineWidth = 3;
    context.fillStyle = getColor("page");
    context.strokeStyle = getColor(impairments.has(pole.id) ? "abstain" : "road");
    traceCircle(context, x, y, 10);
    context.fill();
    context.stroke();
    context.strokeStyle = getColor("ok");
    context.beginPath();
    context.arc(x, y, 10, -Math.PI / 2, 2 * Math.PI * (tokenCount / TOKENS_PER_POLE - 0.25));
    context.stroke();
    drawText(context, formatPoleLetter(index), x, y + 0.5, tokenCount ? "text" : "muted");
  });
}

function traceUncertainty(context, [xx, xy, yy], scale) {
  const [mean, spread] = [(xx + yy) / 2, Math.hypot((xx - yy) / 2, xy)];
  const computeRadius = (variance) => ELLIPSE_SIGMA_COUNT * scale * Math.sqrt(Math.max(0, variance));
  const rotation = -Math.atan2(2 * xy, xx - yy) / 2;
  context.beginPath();
  context.ellipse(0, 0, computeRadius(mean + spread), computeRadius(mean - spread), rotation, 0, 2 * Math.PI);
}

function drawObject(context, object, scale) {
  const isConfident = object.score >= CONFIDENT_SCORE;
  const position = projectObject(object, scale);
  const [length, width] = [object.length_m, object.width_m]
    .map((sizeM) => Math.max(MIN_OBJECT_SIZE_PX, sizeM * scale));
  context.save();
  context.lineWidth = 1.25;
  if (isConfident) drawLine(context, position, projectObject(object, scale, VELOCITY_HORIZON_S), object.class);
  context.fillStyle = context.strokeStyle = getColor(object.class);
  context.translate(...position);
  if (isConfident) {
    context.globalAlpha = 0.16;
    traceUncertainty(context, object.covariance_m2, scale);
    context.fill();
  }
  context.rotate(-object.heading_rad);
  context.globalAlpha = Math.min(1, 0.1 + object.score);
  const [front, rear] = object.class === "pedestrian" ? [width, width] : [0.4 * width, 0.12 * width];
  context.beginPath();
  context.roundRect(-length / 2, -width / 2, length, width, [rear, front, front, rear]);
  if (isConfident) context.fill();
  else context.stroke();
  context.restore();
  if (isConfident && (object.duplicate_of !== undefined || object.alternative_class)) {
    drawText(context, "?", position[0] + 8, position[1] - 9, object.alternative_class ?? object.class);
  }
}

function drawAlarmLabel(context, hazard, x, y) {
  const text = `${formatIdentifier(hazard.kind)} · ${hazard.time_to_collision_s.toFixed(1)} s`;
  context.save();
  context.font = `bold ${context.font}`;
  const width = context.measureText(text).width + 16;
  context.fillStyle = getColor("hazard");
  context.beginPath();
  context.roundRect(x - width / 2, y - 10, width, 20, 10);
  context.fill();
  drawText(context, text, x, y + 0.5, "page");
  context.restore();
}

function drawHazard(context, hazard, objects, scale) {
  const pair = objects.filter(({ id }) => id === hazard.a_id || id === hazard.b_id);
  if (pair.length < 2 || hazard.score < MIN_DRAWN_HAZARD_SCORE) return;
  const isAlarm = isAlarmHazard(hazard);
  const positions = pair.map((object) => projectObject(object, scale));
  context.lineWidth = isAlarm ? 2 : 1;
  drawLine(context, ...positions, "hazard", isAlarm ? [] : [3, 4]);
  if (!isAlarm) return;
  const radii = pair.map((object) => (object.length_m * scale) / 2 + 7);
  positions.forEach((position, index) => {
    traceCircle(context, ...position, radii[index]);
    context.stroke();
  });
  const topY = Math.min(...positions.map(([, y], index) => y - radii[index]));
  const bottomY = Math.max(...positions.map(([, y], index) => y + radii[index]));
  const labelY = topY - 26 > -PUBLISHED_RADIUS_M * scale ? topY - 16 : bottomY + 16;
  drawAlarmLabel(context, hazard, (positions[0][0] + positions[1][0]) / 2, labelY);
}

export function renderClassLegend() {
  getElement("class-legend").replaceChildren(...CLASS_NAMES.map((name) => {
    const item = createElement("span", "", name);
    item.style.setProperty("--state", getColor(name));
    return item;
  }));
}

/** Without a result the canvas stays blank, because a background alone would be an empty road. */
export function drawScene(canvas, { intersection, roadLayer, isZoomedIn }, result) {
  const { context, width, height } = prepareCanvas(canvas);
  if (!result) return;
  drawText(context, "↑ N", width - 14, 18, "muted", "right");
  if (roadLayer.radiusM > PUBLISHED_RADIUS_M) {
    drawText(context, `Click to zoom ${isZoomedIn ? "out" : "in"}`, width - 14, 36, "muted", "right");
  }
  const radiusM = isZoomedIn ? PUBLISHED_RADIUS_M : roadLayer.radiusM;
  const scale = Math.min(width, height) / (2.04 * radiusM);
  context.translate(width / 2, height / 2);
  drawBackground(context, roadLayer, radiusM, scale);
  drawUnobservedArea(context, result, radiusM, scale);
  drawPoles(context, intersection, result, scale);
  for (const object of result.objects) drawObject(context, object, scale);
  for (const hazard of result.hazards) drawHazard(context, hazard, result.objects, scale);
}
