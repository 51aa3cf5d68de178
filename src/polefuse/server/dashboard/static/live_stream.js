// One intersection's live results, merged from all of its replicas.

import { sleepFor } from "./api.js";

const RECONNECT_DELAY_MS = 1000;
const DATA_PREFIX = "data: ";
const ID_PREFIX = "id: ";
// A browser's windows share six connections per node, and status requests need some of them.
const MAX_STREAMING_WINDOW_COUNT = 3;
const POLL_INTERVAL_MS = 200;
const MAX_POLLED_FRAME_COUNT = 10;

async function streamResults(api, intersection, signal, handleResult) {
  let newestFrame = -1;

  // EventSource cannot send an Authorization header, so the events are parsed here.
  async function followReplica({ url }) {
    let eventFrame = -1;
    function handleLine(line) {
      if (line.startsWith(ID_PREFIX)) eventFrame = Number(line.slice(ID_PREFIX.length));
      // A gap event has no ID, so this condition drops it along with the duplicates.
      if (!line.startsWith(DATA_PREFIX) || eventFrame <= newestFrame) return;
      newestFrame = eventFrame;
      handleResult(JSON.parse(line.slice(DATA_PREFIX.length)));
    }
    while (!signal.aborted) {
      // The caller detects failure as an absence of results from every replica.
      await api.readLines(`${url}/v1/intersections/${intersection.id}/results`, handleLine, signal)
        .catch(() => {});
      await sleepFor(RECONNECT_DELAY_MS);
    }
  }

  intersection.sector.replicas.forEach(followReplica);
  if (!signal.aborted) await new Promise((resolve) => signal.addEventListener("abort", resolve));
}

async function pollResults(api, intersection, signal, handleResult, estimateNewestFrame) {
  for (let nextFrame = 0; !signal.aborted; await sleepFor(POLL_INTERVAL_MS)) {
    const lastFrame = estimateNewestFrame();
    if (lastFrame < nextFrame) continue;
    const firstFrame = Math.max(nextFrame, lastFrame - MAX_POLLED_FRAME_COUNT);
    for (const result of await api.fetchHistory(intersection, firstFrame, lastFrame, signal).catch(() => [])) {
      nextFrame = result.frame + 1;
      handleResult(result);
    }
  }
}

/** Call handleResult in increasing frame order, once per frame, until signal aborts. */
export async function subscribeToResults(api, intersection, signal, handleResult, estimateNewestFrame) {
  for (let slot = 0; slot < MAX_STREAMING_WINDOW_COUNT && !signal.aborted; slot++) {
    await navigator.locks.request(`stream-${slot}`, { ifAvailable: true },
      (lock) => lock && streamResults(api, intersection, signal, handleResult));
  }
  await pollResults(api, intersection, signal, handleResult, estimateNewestFrame);
}
