// Requests to `polefuse studies`. A query may take longer than the nodes' API allows.

import { HttpError } from "./api.js";

const CSV_FIELD = /("(?:[^"]|"")*"|[^,\n]*)([,\n])/g;
// Excel reads a CSV file as UTF-8 only if it starts with this.
const BYTE_ORDER_MARK = "\uFEFF";
const DOWNLOAD_TIMEOUT_MS = 60_000;

export const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** Return an object per row. An empty field is null, and the others stay text. */
function parseCsv(text) {
  const rows = [[]];
  for (const [, field, separator] of text.matchAll(CSV_FIELD)) {
    rows.at(-1).push(field.startsWith('"') ? field.slice(1, -1).replaceAll('""', '"') : field || null);
    if (separator === "\n") rows.push([]);
  }
  const [names] = rows;
  return rows.slice(1, -1).map((row) => Object.fromEntries(names.map((name, index) => [name, row[index]])));
}

export class StudyClient {
  constructor(token) {
    this.token = token;
  }

  /** A parameter that is an array is repeated, and an empty one is left out. */
  async #fetchResponse(path, parameters, signal) {
    const pairs = Object.entries({ zone: TIME_ZONE, ...parameters })
      .flatMap(([name, values]) => [values].flat().filter((value) => value !== "").map((value) => [name, value]));
    const headers = { Authorization: `Bearer ${this.token}` };
    const response = await fetch(`${path}?${new URLSearchParams(pairs)}`, { headers, signal });
    if (response.ok) return response;
    const { error } = await response.json().catch(() => ({ error: `HTTP ${response.status}` }));
    throw new HttpError(response.status, error);
  }

  async fetchJson(path, parameters, signal) {
    return (await this.#fetchResponse(path, parameters, signal)).json();
  }

  async fetchRows(path, parameters, signal) {
    return parseCsv(await (await this.#fetchResponse(path, parameters, signal)).text());
  }

  async downloadCsv(path, parameters, fileName) {
    const content = await (await this.#fetchResponse(path, parameters)).blob();
    const href = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, content], { type: "text/csv" }));
    Object.assign(document.createElement("a"), { href, download: fileName }).click();
    setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
  }
}
