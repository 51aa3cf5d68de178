// One intersection's volumes over time, and its turning diagram.

import { createDrawScheduler, drawLine, drawText, getColor, prepareCanvas } from "./canvas.js";
import { createElement, getElement, setText } from "./dom.js";
import { formatIdentifier, formatPercent } from "./format.js";
import { sumValues } from "./latency.js";

const MARGIN_PX = { left: 46, top: 10, bottom: 34 };
const MAX_BAR_WIDTH_PX = 60;
const TURN_NAMES = ["left", "through", "right", "u_turn"];
// By leg: the direction in which each of TURN_NAMES leaves, with north at the top.
const ARROWS = new Map([["north", "→↓←↑"], ["east", "↓←↑→"], ["south", "←↑→↓"], ["west", "↑→↓←"]]);
const binFormat = new Intl.DateTimeFormat(undefined, {
  month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", hourCycle: "h23",
});

const isCrossing = (row) => row.movement === "crosswalk";
const sumVolumes = (rows) => sumValues(rows.map((row) => Number(row.volume)));
/** A dash stands for an unobserved volume, which is not a zero. */
const formatVolume = (rows, isObserved) => isObserved || sumVolumes(rows) ? sumVolumes(rows).toLocaleString() : "–";

export class VolumeChart {
  #bins = [];
  #canvas = getElement("volume-chart");
  #requestDraw = createDrawScheduler(this.#canvas, () => this.#drawChart());

  /** rows are those of `polefuse counts`, in bins of the length that label names. */
  showRows(rows, label) {
    this.#bins = [...Map.groupBy(rows, (row) => row.bin_start)].map(([start, items]) => ({
      start,
      vehicles: sumVolumes(items.filter((row) => !isCrossing(row))),
      pedestrians: sumVolumes(items.filter(isCrossing)),
      observedShare: Math.min(...items.map((row) => row.observed_share)),
    }));
    setText("volume-summary", rows.length ? `per ${label}` : "");
    this.#requestDraw();
  }

  #drawChart() {
    const { context, width, height } = prepareCanvas(this.#canvas);
    const bins = this.#bins;
    if (!bins.length) return;
    const maximum = Math.max(1, ...bins.map((bin) => bin.vehicles + bin.pedestrians));
    const axisY = height - MARGIN_PX.bottom;
    const step = Math.min(MAX_BAR_WIDTH_PX, (width - MARGIN_PX.left - 8) / bins.length);
    const barWidth = step > 4 ? step - 1 : step;
    const scale = (axisY - MARGIN_PX.top) / maximum;
    for (const value of [0, maximum]) {
      drawLine(context, [MARGIN_PX.left, axisY - value * scale], [width, axisY - value * scale], "line");
      drawText(context, value.toLocaleString(), MARGIN_PX.left - 6, axisY - value * scale, "muted", "right");
    }
    const labelStride = Math.ceil(100 / step);
    bins.forEach(({ start, vehicles, pedestrians, observedShare }, index) => {
      const x = MARGIN_PX.left + index * step;
      for (const [color, y, barHeight] of [
        ["accent", axisY, -vehicles * scale],
        ["degraded", axisY - vehicles * scale, -pedestrians * scale],
        ["abstain", axisY + 2, observedShare < 1 ? 2 + 10 * (1 - observedShare) : 0],
      ]) {
        context.fillStyle = getColor(color);
        context.fillRect(x, y, barWidth, barHeight);
      }
      if (index % labelStride === 0) drawText(context, binFormat.format(new Date(start)), x, height - 10, "muted", "left");
    });
  }
}

function createLeg(name, side, ...children) {
  const element = createElement("div", "leg", createElement("span", "name", name), ...children);
  element.dataset.side = side;
  element.title = name;
  return element;
}

/** rows are the totals of `polefuse counts` by leg and movement. Legs that a map names have no side, and get rows of their own. */
export function renderTurningDiagram(rows) {
  const vehicleRows = rows.filter((row) => !isCrossing(row));
  const observedShare = Number((vehicleRows[0] ?? rows[0])?.observed_share);
  const hasNamedLegs = vehicleRows.some(({ leg }) => leg !== "all" && !ARROWS.has(leg));
  const legs = [...Map.groupBy(rows.filter(({ leg }) => leg !== "all"), (row) => row.leg)].map(([leg, items]) => {
    // The vehicles of a side that has only crossings may be counted under an approach's name.
    const hasTurns = !items.every(isCrossing) || (ARROWS.has(leg) && !hasNamedLegs);
    const turns = (hasTurns ? TURN_NAMES : []).flatMap((movement, index) => {
      const selected = items.filter((row) => row.movement === movement);
      const label = ARROWS.get(leg)?.[index] ?? formatIdentifier(movement);
      const element = createElement("span", "", `${label} ${formatVolume(selected, observedShare)}`);
      element.title = formatIdentifier(movement);
      element.dataset.movement = movement;
      return selected.length || movement !== "u_turn" ? [element] : [];
    });
    const crossings = items.filter(isCrossing);
    const crosswalk = crossings.length ? [createElement("span", "crosswalk", `${formatVolume(crossings, true)} on foot`)] : [];
    return createLeg(leg, ARROWS.has(leg) ? leg : "", createElement("div", "movements", ...turns), ...crosswalk);
  });
  const total = createElement("strong", "", formatVolume(vehicleRows, observedShare));
  const centre = createLeg("", "centre", total, `${formatPercent(observedShare)} observed`);
  getElement("turning-diagram").replaceChildren(...rows.length ? [centre, ...legs] : []);
}
