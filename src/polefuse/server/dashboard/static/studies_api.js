// Requests to `polefuse studies`. A query may take longer than the nodes' API allows.

import { HttpError, sleepFor } from "./api.js";

const CSV_FIELD = /("(?:[^"]|"")*"|[^,\n]*)([,\n])/g;
// Excel reads a CSV file as UTF-8 only if it starts with this.
const BYTE_ORDER_MARK = "\uFEFF";
const DOWNLOAD_TIMEOUT_MS = 60_000;
// The server puts an apostrophe before a text that a spreadsheet would not keep as text.
const TEXT_MARKER = /^'(?=\s*(?:[-=+@].*|\d[-\d\s+.,:/%eE]*)$)/s;
const PROBE_INTERVAL_MS = 2000;
const PROBE_TIMEOUT_MS = 10_000;

export const UNAVAILABLE_STATUS = 503;
export const TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;

/** Return an object per row. An empty field is null, and the others stay text. */
export function parseCsv(text) {
  const rows = [[]];
  for (const [, field, separator] of text.matchAll(CSV_FIELD)) {
    rows.at(-1).push(field.startsWith('"') ? field.slice(1, -1).replaceAll('""', '"') : field || null);
    if (separator === "\n") rows.push([]);
  }
  const [names] = rows;
  return rows.slice(1, -1).map((row) => Object.fromEntries(names.map((name, index) => [name, row[index] && row[index].replace(TEXT_MARKER, "")])));
}

export function saveCsv(content, fileName) {
  const href = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, content], { type: "text/csv" }));
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
}

/** Reject once the server stops answering, which a query's duration does not show. Resolves when signal aborts. */
async function monitorServer(signal) {
  for (await sleepFor(PROBE_INTERVAL_MS); !signal.aborted; await sleepFor(PROBE_INTERVAL_MS)) {
    await fetch("/dashboard/icon.svg", { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) });
  }
}

export class StudyClient {
  constructor(token) {
    this.token = token;
  }

  /** Return the body by the method bodyType of Response. A parameter that is an array is repeated, and an empty one is left out. */
  async fetchBody(bodyType, path, parameters, signal) {
    const pairs = Object.entries({ zone: TIME_ZONE, ...parameters })
      .flatMap(([name, values]) => [values].flat().filter((value) => value !== "").map((value) => [name, value]));
    const headers = { Authorization: `Bearer ${this.token}` };
    const completion = new AbortController();
    monitorServer(completion.signal).catch(() => completion.abort());
    try {
      const response = await fetch(`${path}?${new URLSearchParams(pairs)}`,
        { headers, signal: AbortSignal.any([completion.signal, signal ?? []].flat()) });
      if (response.ok) return await response[bodyType]();
      const { error } = await response.json().catch(() => ({ error: `HTTP ${response.status}` }));
      throw new HttpError(response.status, error);
    } catch (error) {
      signal?.throwIfAborted();
      throw error instanceof HttpError ? error : new HttpError(UNAVAILABLE_STATUS, "the studies server does not answer");
    } finally {
      completion.abort();
    }
  }

  fetchJson(path, parameters, signal) {
    return this.fetchBody("json", path, parameters, signal);
  }

  async fetchRows(path, parameters, signal) {
    return parseCsv(await this.fetchBody("text", path, parameters, signal));
  }
}
