// The tokens that one result fused: a row per pole, with a cell per token index.

import { getColor } from "./canvas.js";
import { TOKENS_PER_POLE } from "./constants.js";
import { createElement, getElement, updateRows } from "./dom.js";
import { formatCount, formatIdentifier, formatPoleLetter } from "./format.js";
import { sumValues } from "./latency.js";
import { mapImpairments } from "./unobserved_area.js";

const CELL_WIDTH_PX = 10;
const FULL_OPACITY_RATE_BYTES = 64;
const MIN_OPACITY = 0.4;

function drawTokenCells(canvas, { indices, rates }) {
  canvas.width = TOKENS_PER_POLE * CELL_WIDTH_PX;
  canvas.height = 1;
  const context = canvas.getContext("2d");
  const [fusedColor, absentColor] = [getColor("ok"), getColor("line")];
  for (let index = 0; index < TOKENS_PER_POLE; index++) {
    const rate = rates[indices.indexOf(index)];
    const level = rate ? Math.min(1, Math.log2(rate) / Math.log2(FULL_OPACITY_RATE_BYTES)) : 0.6;
    context.globalAlpha = MIN_OPACITY + (1 - MIN_OPACITY) * level;
    context.fillStyle = rate ? fusedColor : absentColor;
    context.fillRect(index * CELL_WIDTH_PX, 0, CELL_WIDTH_PX - 2, 1);
  }
}

/** Return the intersection's own poles, then the neighbours' poles that contributed. */
function listPoles(site, intersection, result) {
  const own = intersection.poles.map(({ id, name }, index) =>
    ({ id, label: `${formatPoleLetter(index)} · ${name}`, isOwn: true }));
  const neighbours = result.tokens
    .filter(({ pole }) => !own.some(({ id }) => id === pole))
    .map(({ pole: id }) => {
      const pole = site.poles.get(id);
      // The site no longer tells to which intersection a removed pole belonged.
      const label = pole ? `${pole.name}, ${pole.intersection.name}` : `Pole ID ${id} (removed)`;
      return { id, label, isOwn: !pole };
    });
  return [...own, ...neighbours];
}

/** faults maps a pole ID to the name of its current fault. The result's own reason comes first. */
export function renderPoles(site, intersection, result, faults) {
  const poles = result ? listPoles(site, intersection, result) : [];
  updateRows(getElement("poles"), "div", poles, (row, { id, label, isOwn }) => {
    if (!row.hasChildNodes()) {
      row.append(createElement("span", "name"), createElement("small"), createElement("canvas"));
    }
    const [name, detail, canvas] = row.children;
    const tokens = result.tokens.find(({ pole }) => pole === id) ?? { indices: [], rates: [] };
    const names = new Set([mapImpairments(result).get(id), faults.get(id)].filter(Boolean));
    const fault = [...names].map((name) => `${formatIdentifier(name)} · `).join("");
    row.className = isOwn ? "pole-row" : "pole-row neighbour";
    row.dataset.state = fault ? "abstain" : "none";
    name.textContent = label;
    detail.textContent = `${fault}${formatCount(tokens.indices.length, "token")} · ${sumValues(tokens.rates)} B`;
    drawTokenCells(canvas, tokens);
  });
}
