// One intersection's map while it is edited, with its undo history.

import { Projection, listLines } from "./map_geometry.js";
import { UnknownOutcomeError, putMap } from "./map_saving.js";

const DEGREE_DECIMALS = 8; // as the nodes store them

const formatDetector = ({ properties: { kind, detector } }) => detector && `${kind.replace("_", " ")} ${Number(detector)}`;
const isClosed = (feature) => feature.geometry.type !== "LineString";

/** Return a text that is equal for a feature as it was typed and as the nodes have stored it. */
function computeFingerprint({ properties: { intersection, ...properties }, geometry }) {
  const normalizeValue = (key, value) => key === "name" ? String(value)
    : String(value).toLowerCase().split(/[\s,;]+/).map((item) => (Number.isNaN(Number(item)) ? item : Number(item)));
  return JSON.stringify([
    Object.keys(properties).sort().map((key) => [key, typeof properties[key] === "object" ? properties[key] : normalizeValue(key, properties[key])]),
    listLines(geometry).map((line) => line.map((position) => position.map((value) => value.toFixed(DEGREE_DECIMALS)))),
  ]);
}

/** Throws the last replica's error if none answers. */
export async function fetchDraft(api, intersection) {
  const errors = [];
  const documents = await Promise.all(intersection.sector.replicas.map(async ({ url }) => {
    const lines = [];
    return api.readLines(`${url}/v1/intersections/${intersection.id}/map`, (line) => lines.push(line))
      .then(() => [JSON.parse(lines.join("\n"))], (error) => void errors.push(error));
  }));
  const [newest] = documents.flatMap((item) => item ?? [])
    .sort((first, second) => second.polefuse.site_revision - first.polefuse.site_revision);
  if (!newest) throw errors[0];
  return new MapDraft(newest, intersection.sector.replicas.map(({ url }) => url));
}

class MapDraft {
  #history = [];
  #savedText;
  /** The features of a save whose outcome is unknown, or null. */
  #unconfirmedText = null;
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

  get isModified() { return this.#unconfirmedText !== null || JSON.stringify(this.features) !== this.#savedText; }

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

  /**
   * Repeat the unsaved changes of an older draft. A feature that both have changed stays in both versions.
   * Return the detectors that both have added.
   */
  mergeChanges(older) {
    const baseFeatures = JSON.parse(older.#savedText);
    const [base, edited, current] = [baseFeatures, older.features, this.features]
      .map((features) => new Set(features.map(computeFingerprint)));
    const isKept = (fingerprint) => !base.has(fingerprint) || edited.has(fingerprint);
    const isNew = (fingerprint) => !base.has(fingerprint) && !current.has(fingerprint);
    this.recordState();
    const kept = this.features.filter((feature) => isKept(computeFingerprint(feature)));
    const added = older.features.filter((feature) => isNew(computeFingerprint(feature)));
    this.features = [...kept, ...added];
    const [earlier, theirs] = [baseFeatures, kept].map((features) => new Set(features.map(formatDetector)));
    return [...new Set(added.map(formatDetector))].filter((name) => name && theirs.has(name) && !earlier.has(name));
  }

  /** Return the answer of PUT, or throw. confirmRemoval gets the zones that phases would lose. */
  async saveFeatures(api, token, confirmRemoval) {
    const text = JSON.stringify(this.features);
    // The tag of that save is needed if it has taken effect.
    if (![null, text].includes(this.#unconfirmedText)) {
      await this.#putText(api, token, this.#unconfirmedText, true).catch((error) => {
        if (![400, 409].includes(error.status)) throw error;
      });
    }
    try {
      return await this.#putText(api, token, text, true);
    } catch (error) {
      if (error.status !== 409 || !confirmRemoval(error.message)) throw error;
      return this.#putText(api, token, text, false);
    }
  }

  async #putText(api, token, text, keepsPhases) {
    const features = JSON.parse(text);
    for (const line of features.filter(isClosed).flatMap(({ geometry }) => listLines(geometry))) line.push(line[0]);
    const path = `/v1/intersections/${this.context.intersection}/map?keep_phases=${keepsPhases}`;
    try {
      const saved = await putMap(api, this.#urls, path, {
        headers: { Authorization: `Bearer ${token}`, "If-Match": `"${this.context.tag}"` },
        body: JSON.stringify({ type: "FeatureCollection", features }),
      });
      this.context.tag = saved.tag;
      this.#savedText = text;
      this.#unconfirmedText = null;
      return saved;
    } catch (error) {
      if (error instanceof UnknownOutcomeError) this.#unconfirmedText = text;
      else if ([400, 409, 412].includes(error.status)) this.#unconfirmedText = null;
      else if (this.#unconfirmedText !== null && ![401, 403].includes(error.status)) throw new UnknownOutcomeError(error.message);
      throw error;
    }
  }
}
