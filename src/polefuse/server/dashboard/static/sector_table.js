// Granted, arrived and late bytes per sector, with the worst sector first.

import { FRAME_PERIOD_MS } from "./constants.js";
import { createElement, getElement, updateRows } from "./dom.js";
import { formatPercent } from "./format.js";
import { formatQuantile } from "./latency.js";

const SERIES = ["granted", "arrived", "late"];
// Coarse steps keep noise from reordering the rows.
const SEVERITY_STEP = 0.1;
const MBIT_S_PER_FRAME_BYTE = 8 / FRAME_PERIOD_MS / 1000;

function classifySector({ current, lateFraction, uplink }) {
  if (!current) return { state: "offline", severity: 3 };
  if (lateFraction) return { state: "late", severity: 2 };
  const fraction = uplink?.granted ? Math.max(uplink.used / uplink.budget, uplink.late / uplink.granted) : 0;
  return { state: "ok", severity: Math.floor(Math.min(fraction, 1) / SEVERITY_STEP) * SEVERITY_STEP };
}

function createBars(uplink) {
  return createElement("span", "bars", ...SERIES.map((name) => {
    const bar = createElement("span", name);
    const bytes = uplink?.[name === "granted" ? "used" : name];
    bar.style.width = `${uplink ? Math.min(100, (100 * bytes) / uplink.budget) : 0}%`;
    return bar;
  }));
}

export function renderSectors(summaries, selectedSectorId) {
  const items = summaries
    .map((summary) => ({ ...summary, ...classifySector(summary) }))
    .sort((first, second) => second.severity - first.severity);
  updateRows(getElement("sectors"), "button", items, (row, item) => {
    const { sector, state, uplink, latencyCounts } = item;
    row.className = "sector-row";
    row.dataset.state = state;
    row.setAttribute("aria-current", sector.id === selectedSectorId);
    row.replaceChildren(
      createElement("span", "name", sector.name),
      createBars(uplink),
      createElement("data", "used", uplink ? formatPercent(uplink.used / uplink.budget) : "–"),
      ...["budget", ...SERIES].map((name) =>
        createElement("data", name, uplink ? (uplink[name] * MBIT_S_PER_FRAME_BYTE).toFixed(2) : "–")),
      createElement("span", "", item.current ? formatQuantile(latencyCounts, 0.99) : "no data"),
    );
  });
}
