// Sends a map to the replicas in turn. Repeating a PUT with the same If-Match changes nothing.

import { HttpError } from "./api.js";

const PROBE_INTERVAL_MS = 500;
// A node with one of these answers has judged the request, and any other node would agree.
const FINAL_STATUSES = [400, 401, 403, 404, 409, 412, 413];

/** A node may have saved the map, or may still save it. */
export class UnknownOutcomeError extends Error {}

const probeNode = (api, url, signal) => api.readLines(`${url}/healthz`, () => {}, signal);

/** A save has no fixed timeout, since it runs at the lowest priority. Its node must keep answering. */
async function sendWhileAlive(api, url, path, request) {
  const completion = new AbortController();
  const { signal } = completion;
  const watchNode = async () => {
    while (!signal.aborted) {
      await new Promise((resolve) => { setTimeout(resolve, PROBE_INTERVAL_MS); });
      await probeNode(api, url, signal);
    }
  };
  watchNode().catch((error) => completion.abort(error));
  try {
    const response = await fetch(`${url}${path}`, { ...request, method: "PUT", signal });
    return { status: response.status, body: await response.json() };
  } finally {
    completion.abort();
  }
}

/** Return the first answer with status 200. Any error but UnknownOutcomeError means "not saved". */
export async function putMap(api, urls, path, request) {
  // An invalid token throws here, where it is not taken for a lost answer.
  request = { ...request, headers: new Headers(request.headers) };
  const remaining = new Set(urls);
  let mayTakeEffect = false;
  let message = "no node answers";
  while (remaining.size) {
    const url = await Promise.any([...remaining].map((item) => probeNode(api, item).then(() => item))).catch(() => null);
    if (!url) break;
    remaining.delete(url);
    const answer = await sendWhileAlive(api, url, path, request).catch(() => null);
    if (answer?.status === 200) return answer.body;
    if (FINAL_STATUSES.includes(answer?.status)) throw new HttpError(answer.status, answer.body.error);
    mayTakeEffect ||= !answer || Boolean(answer.body.may_take_effect);
    message = answer?.body.error ?? "a node has stopped answering";
  }
  throw mayTakeEffect ? new UnknownOutcomeError(message) : new Error(message);
}
