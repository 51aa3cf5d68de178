// Authenticated requests to the nodes' HTTP API.

const IDLE_TIMEOUT_MS = 3000;
// A read also goes to the next replica once this long has passed without response headers.
const HEDGE_DELAY_MS = 300;
const SLOW_REPLICA_HOLD_MS = 10_000;
const DATE_RESOLUTION_MS = 1000;

export class HttpError extends Error {
  /** nextFrame is the first frame after the loss, if the requested frame is lost. */
  constructor(status, message, nextFrame) {
    super(message);
    Object.assign(this, { status, nextFrame });
  }
}

/** A response with status 200 whose body ended early. values has the lines that were read. */
export class TruncatedResponseError extends Error {
  constructor(values) {
    super("the response is incomplete");
    this.values = values;
  }
}

/** Return the one of the replicas' errors that tells most about the requested frames. */
function selectReadError(errors) {
  const truncations = errors.filter((error) => error instanceof TruncatedResponseError);
  return truncations.sort((first, second) => second.values.length - first.values.length)[0]
    ?? errors.find((error) => error.nextFrame)
    ?? errors.find((error) => error instanceof HttpError)
    ?? new Error("no replica is reachable");
}

export const sleepFor = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

export class ApiClient {
  /** By base URL, when a read from it last had to be hedged. */
  #slowTimesMs = new Map();
  #clockLeadMs = 0;

  constructor(token) {
    this.token = token;
  }

  /** Return the Unix time, less the amount by which this computer's clock is known to be fast. */
  readTimeMs() {
    return Date.now() - this.#clockLeadMs;
  }

  /** Compare this computer's clock with the Date header of response, which was requested at startMs. */
  compareClock(startMs, response) {
    const leadMs = startMs - Date.parse(response.headers.get("Date"));
    this.#clockLeadMs = leadMs > DATE_RESOLUTION_MS ? leadMs : 0;
  }

  /**
   * Call handleLine with each line of the response body. Rejects after IDLE_TIMEOUT_MS without
   * data, because a paused or partitioned node does not close its connections.
   */
  async readLines(url, handleLine, signal, handleHeaders) {
    const timeout = new AbortController();
    const startTimer = () => setTimeout(
      () => timeout.abort(new Error(`no response within ${IDLE_TIMEOUT_MS} ms`)), IDLE_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const response = await fetch(url, {
        headers: { Authorization: `Bearer ${this.token}` },
        signal: signal ? AbortSignal.any([signal, timeout.signal]) : timeout.signal,
        cache: "no-store",
      });
      handleHeaders?.(response);
      if (!response.ok) {
        const body = await response.json();
        throw new HttpError(response.status, body.error, body.next_frame);
      }
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      let partialLine = "";
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        signal?.throwIfAborted();
        clearTimeout(timer);
        timer = startTimer();
        const lines = chunk.value.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop();
        for (const line of lines) handleLine(line);
      }
      if (partialLine) handleLine(partialLine);
    } finally {
      clearTimeout(timer);
    }
  }

  /** Return the values of a JSON Lines body. A JSON body of the API is a single line. */
  async fetchValues(url, signal, handleHeaders) {
    const values = [];
    let hasSuccessStatus = false;
    try {
      await this.readLines(url, (line) => values.push(JSON.parse(line)), signal, (response) => {
        hasSuccessStatus = response.ok;
        handleHeaders?.(response);
      });
    } catch (error) {
      throw hasSuccessStatus ? new TruncatedResponseError(values) : error;
    }
    return values;
  }

  /** Return the saved results of firstFrame to lastFrame from the first replica that has them. */
  fetchHistory(intersection, firstFrame, lastFrame, signal) {
    return this.fetchFromReplicas(intersection, `history?first_frame=${firstFrame}&last_frame=${lastFrame}`, signal);
  }

  /** Return the values of the intersection's resource from the first replica that has them. */
  async fetchFromReplicas(intersection, resource, signal) {
    const path = `/v1/intersections/${intersection.id}/${resource}`;
    const isSlow = (url) => performance.now() - this.#slowTimesMs.get(url) < SLOW_REPLICA_HOLD_MS;
    // Reverse priority order keeps reads off the replica that fuses.
    const urls = intersection.sector.replicas.map(({ url }) => url).reverse()
      .sort((first, second) => isSlow(first) - isSlow(second));
    const completion = new AbortController();
    const readSignal = AbortSignal.any([signal, completion.signal]);
    let nextTurn = Promise.resolve();
    const reads = urls.map((url) => {
      const turn = nextTurn;
      let startNextRead;
      nextTurn = new Promise((resolve) => { startNextRead = resolve; });
      return turn.then(() => this.#readReplica(url, path, readSignal, startNextRead));
    });
    try {
      return await Promise.any(reads);
    } catch ({ errors }) {
      signal.throwIfAborted();
      throw selectReadError(errors);
    } finally {
      completion.abort();
    }
  }

  /** Return the values of path. Call startNextRead if the replica at url fails or is slow. */
  async #readReplica(url, path, signal, startNextRead) {
    const timer = setTimeout(() => {
      this.#slowTimesMs.set(url, performance.now());
      startNextRead();
    }, HEDGE_DELAY_MS);
    try {
      return await this.fetchValues(`${url}${path}`, signal, () => clearTimeout(timer));
    } catch (error) {
      startNextRead();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }
}
