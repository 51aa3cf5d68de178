// The searchable list of the worst intersections.

import { fillStatusRow, getElement, handleRowClicks, updateRows } from "./dom.js";

const MAX_ROW_COUNT = 50;
const FOCUS_HOLD_MS = 3000;

export class RankingList {
  #list = getElement("ranking");
  #search = getElement("search");
  #ranking = [];
  #selectedId = null;
  #focusTimeMs = -Infinity;

  constructor(selectIntersection) {
    handleRowClicks(this.#list, selectIntersection);
    this.#list.addEventListener("keyup", ({ key }) => {
      if (key === "Tab") this.#focusTimeMs = performance.now();
    });
    this.#search.addEventListener("input", () => this.#renderRows(this.#findMatches()));
    this.#search.addEventListener("keydown", ({ key }) => {
      const [firstMatch] = key === "Enter" ? this.#findMatches() : [];
      if (firstMatch) selectIntersection(firstMatch.id);
    });
  }

  showRanking(ranking, selectedId) {
    this.#ranking = ranking;
    this.#selectedId = selectedId;
    // The order is frozen under the mouse and while Tab moves the focus, so that both hit the intended row.
    const isFrozen = performance.now() - this.#focusTimeMs < FOCUS_HOLD_MS ||
      (matchMedia("(hover: hover)").matches && this.#list.querySelector(":hover"));
    this.#renderRows(isFrozen ? this.#findDisplayedEntries() : this.#findMatches());
  }

  #findDisplayedEntries() {
    const entries = new Map(this.#ranking.map((entry) => [entry.id, entry]));
    return [...this.#list.children].flatMap((row) => entries.get(Number(row.dataset.id)) ?? []);
  }

  #findMatches() {
    const query = this.#search.value.trim().toLowerCase();
    if (!query) return this.#ranking.slice(0, MAX_ROW_COUNT);
    const exactMatches = this.#ranking.filter(({ id, intersection }) =>
      String(id) === query || intersection.name.toLowerCase() === query);
    const partialMatches = this.#ranking.filter(({ intersection }) =>
      `${intersection.name}\n${intersection.sector.name}`.toLowerCase().includes(query));
    return [...new Set([...exactMatches, ...partialMatches])].slice(0, MAX_ROW_COUNT);
  }

  #renderRows(entries) {
    updateRows(this.#list, "button", entries, (row, { id, intersection, state, label, detail }) => {
      const { name, sector } = intersection;
      fillStatusRow(row, { name, state, label, detail: `${detail} · ${sector.name}` });
      row.setAttribute("aria-current", id === this.#selectedId);
    });
  }
}
