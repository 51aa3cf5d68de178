// The part of the scene in which a result may lack road users.

import { getColor, traceCircle } from "./canvas.js";

const WHOLE_AREA = [[-250, -250, 250, 250]];
const HATCH_SPACING_PX = 9;

/** An incomplete result that an older version saved has no area, so all of it counts. */
function getUnobservedArea({ unobserved_area_m: area, is_incomplete: isIncomplete }) {
  const rectangles = isIncomplete ? WHOLE_AREA : [];
  return area ?? { vehicles: rectangles, pedestrians: rectangles };
}

/** slope is 1 or -1, so that an area that hides both kinds of road user is cross-hatched. */
function drawHatching(context, rectangles, radiusM, scale, slope, opacity) {
  if (!rectangles.length) return;
  const radius = radiusM * scale;
  context.save();
  traceCircle(context, 0, 0, radius);
  context.clip();
  context.beginPath();
  for (const [west, south, east, north] of rectangles) {
    context.rect(west * scale, -north * scale, (east - west) * scale, (north - south) * scale);
  }
  context.clip();
  context.beginPath();
  for (let x = -2 * radius; x < 2 * radius; x += HATCH_SPACING_PX) {
    context.moveTo(x - slope * radius, -radius);
    context.lineTo(x + slope * radius, radius);
  }
  Object.assign(context, { strokeStyle: getColor("abstain"), globalAlpha: opacity, lineWidth: 1 });
  context.stroke();
  context.restore();
}

export function drawUnobservedArea(context, result, radiusM, scale) {
  const { vehicles, pedestrians } = getUnobservedArea(result);
  drawHatching(context, pedestrians, radiusM, scale, -1, 0.22);
  drawHatching(context, vehicles, radiusM, scale, 1, 0.5);
}

/** Return, by pole ID, why result lacks or doubts that pole. */
export function mapImpairments(result) {
  return new Map((result.impaired_poles ?? []).map(({ pole, reason }) => [pole, reason]));
}
