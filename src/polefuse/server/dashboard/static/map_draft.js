// One intersection's map while it is edited, with its undo history.

import { HttpError } from "./api.js";
import { Projection, listLines } from "./map_geometry.js";

const isClosed = (feature) => feature.geometry.type !== "LineString";

/** Throws the last replica's error if none answers. */
export async function fetchDraft(api, intersection) {
  const errors = [];
  const documents = await Promise.all(intersection.sector.replicas.map(async ({ url }) => {
    const lines = [];
    return api.readLines(`${url}/v1/intersections/${intersection.id}/map`, (line) => lines.push(line))
      .then(() => [{ url, ...JSON.parse(lines.join("\n")) }], (error) => void errors.push(error));
  }));
  const [newest] = documents.flatMap((item) => item ?? [])
    .sort((first, second) => second.polefuse.site_revision - first.polefuse.site_revision);
  if (!newest) throw errors[0];
  return new MapDraft(newest, documents.flatMap((item) => item?.[0].url ?? []));
}

class MapDraft {
  #history = [];
  #savedText;
  #urls;

  constructor({ polefuse: context, features }, urls) {
    Object.assign(this, { context, features, projection: new Projection(context), selectedIndex: -1 });
    // While editing, a ring does not repeat its first position.
    for (const line of features.filter(isClosed).flatMap(({ geometry }) => listLines(geometry))) {
      if (String(line[0]) === String(line.at(-1))) line.pop();
    }
    this.#savedText = JSON.stringify(features);
    this.#urls = urls;
  }

  get selectedFeature() { return this.features[this.selectedIndex]; }

  get isModified() { return JSON.stringify(this.features) !== this.#savedText; }

  get canUndo() { return this.#history.length > 0; }

  /** Call this before each change. */
  recordState() {
    this.#history.push(structuredClone({ features: this.features, selectedIndex: this.selectedIndex }));
  }

  undoChange() {
    Object.assign(this, this.#history.pop());
  }

  /** Add and select a feature. A zone gets the lowest free detector number of its kind. */
  addFeature(kind, points) {
    this.recordState();
    const positions = points.map(this.projection.unproject);
    const properties = { kind };
    if (kind.endsWith("detector")) {
      const used = this.features.filter((item) => item.properties.kind === kind).map((item) => Number(item.properties.detector));
      for (properties.detector = 1; used.includes(properties.detector);) properties.detector++;
    }
    const geometry = kind === "stop_line"
      ? { type: "LineString", coordinates: positions } : { type: "Polygon", coordinates: [positions] };
    this.selectedIndex = this.features.push({ type: "Feature", properties, geometry }) - 1;
  }

  deleteFeature() {
    this.recordState();
    this.features.splice(this.selectedIndex, 1);
    this.selectedIndex = -1;
  }

  /** Return the answer of PUT, or throw. A node that is unreachable is tried last the next time. */
  async saveFeatures(token) {
    const savedText = JSON.stringify(this.features);
    const features = JSON.parse(savedText);
    for (const line of features.filter(isClosed).flatMap(({ geometry }) => listLines(geometry))) line.push(line[0]);
    const response = await fetch(`${this.#urls[0]}/v1/intersections/${this.context.intersection}/map`, {
      method: "PUT",
      headers: { Authorization: `Bearer ${token}`, "If-Match": `"${this.context.tag}"` },
      body: JSON.stringify({ type: "FeatureCollection", features }),
    }).catch((error) => {
      this.#urls.push(this.#urls.shift());
      throw error;
    });
    const body = await response.json();
    if (!response.ok) throw new HttpError(response.status, body.error);
    this.context.tag = body.tag;
    this.#savedText = savedText;
    return body;
  }
}
