// One intersection's live results, merged from all of its replicas.

import { sleepFor } from "./api.js";

const RECONNECT_DELAY_MS = 1000;
const DATA_PREFIX = "data: ";
const ID_PREFIX = "id: ";
// A browser's windows share six connections per node, and status requests need some of them.
const MAX_STREAMING_WINDOW_COUNT = 3;
const POLL_INTERVAL_MS = 200;
const MAX_POLLED_FRAME_COUNT = 10;

/** Resolves once this window holds a stream slot, which it keeps until it is hidden. */
let streamSlot = null;

function requestStreamSlot() {
  const [waiting, hiding] = [new AbortController(), new AbortController()];
  const release = new Promise((resolve) => hiding.signal.addEventListener("abort", resolve));
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden) return;
    streamSlot = null;
    waiting.abort();
    hiding.abort();
  }, { signal: hiding.signal });
  return new Promise((resolve) => {
    const holdSlot = () => {
      if (waiting.signal.aborted) return null;
      waiting.abort();
      resolve();
      return release;
    };
    for (let slot = 0; slot < MAX_STREAMING_WINDOW_COUNT; slot++) {
      // The requests for the other slots are aborted, and therefore reject.
      navigator.locks.request(`stream-${slot}`, { signal: waiting.signal }, holdSlot).catch(() => {});
    }
  });
}

function streamResults(api, intersection, signal, handleResult, newestFrame) {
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
}

async function pollResults(api, intersection, signal, handleResult, estimateNewestFrame) {
  await sleepFor(POLL_INTERVAL_MS);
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

/** Call handleResult in increasing frame order, once per frame, until signal aborts. Polls without a slot. */
export async function subscribeToResults(api, intersection, signal, handleResult, estimateNewestFrame) {
  const polling = new AbortController();
  let newestFrame = -1;
  pollResults(api, intersection, AbortSignal.any([signal, polling.signal]), (result) => {
    newestFrame = result.frame;
    handleResult(result);
  }, estimateNewestFrame);
  await (streamSlot ??= requestStreamSlot());
  polling.abort();
  streamResults(api, intersection, signal, handleResult, newestFrame);
}
