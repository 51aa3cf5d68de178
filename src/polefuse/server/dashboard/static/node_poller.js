// Polls one node's status, and keeps the samples from which rates are computed.

import { sleepFor } from "./api.js";

const WINDOW_MS = 10_000;
// A node's last status is no longer shown once it has left a request unanswered for this long.
const RESPONSE_TIMEOUT_MS = 900;

const formatBudgets = (status) => status.sectors.map((sector) => sector.state.budget_bytes).join();

export class NodePoller {
  /** One of "connecting", "connected", "stale", "unreachable" and "unauthorized". */
  connection = "connecting";
  #samples = [];
  #workerIndex = 0;

  constructor(api, node) {
    this.api = api;
    this.node = node;
  }

  get url() {
    return this.node.urls[this.#workerIndex % this.node.urls.length];
  }

  /** The newest and the oldest status in the window; undefined unless connected. */
  get newest() {
    return this.connection === "connected" ? this.#samples.at(-1).status : undefined;
  }

  get oldest() {
    return this.#samples[0]?.status;
  }

  async pollUntilAborted(intervalMs, signal, handleConnectionChange) {
    while (!signal.aborted) {
      const setConnection = (connection) => {
        if (this.connection !== connection) handleConnectionChange();
        this.connection = connection;
      };
      const timer = setTimeout(() => this.newest && setConnection("stale"), RESPONSE_TIMEOUT_MS);
      const fetchSample = () => this.#fetchSample(() => clearTimeout(timer));
      try {
        // The second attempt goes to the next worker: one failed worker is not a failed node.
        await fetchSample().catch(fetchSample);
        setConnection("connected");
      } catch (error) {
        this.#samples = [];
        setConnection(error.status === 401 ? "unauthorized" : "unreachable");
      }
      await sleepFor(intervalMs);
    }
  }

  async #fetchSample(handleHeaders) {
    try {
      const [status] = await this.api.fetchValues(`${this.url}/v1/status`, null, handleHeaders);
      const timeMs = performance.now();
      const isComparable = (sample) =>
        timeMs - sample.timeMs <= WINDOW_MS &&
        sample.status.uptime_seconds < status.uptime_seconds &&
        formatBudgets(sample.status) === formatBudgets(status) &&
        sample.status.worker_restart_count === status.worker_restart_count;
      this.#samples = [...this.#samples.filter(isComparable), { timeMs, status }];
    } catch (error) {
      this.#workerIndex += 1;
      throw error;
    }
  }
}
