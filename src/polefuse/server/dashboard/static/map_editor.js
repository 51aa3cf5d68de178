// Entry point of the map editor: connects the draft, the drawing, the side panel and live results.

import { FRAME_PERIOD_MS, MAP_PROPERTIES } from "./constants.js";
import { createElement, getElement, handleRowClicks, setText, updateRows } from "./dom.js";
import { readFragment, updateFragment } from "./fragment.js";
import { subscribeToResults } from "./live_stream.js";
import { fetchDraft } from "./map_draft.js";
import { MapDrawing } from "./map_drawing.js";
import { selectObjects } from "./map_geometry.js";
import { UnknownOutcomeError } from "./map_saving.js";
import { signIn, validateToken } from "./sign_in.js";
import { indexSite } from "./site.js";

const RESULT_TIMEOUT_MS = 1000;
const POLL_LAG_MS = 500;
const DRAWING_HINT = "Click each point. Double-click the last one, or press Enter, to finish. Escape cancels.";
const EDITING_HINT = "Click a feature to select it. Drag a point to move it, and a midpoint to add one. Right-click deletes a point. "
  + "Scroll to zoom. Results cover the circle, and grey dots show where traffic has moved.";
const formatKind = (kind) => kind.replace("_", " ");

const { api, topology } = await signIn();
const site = indexSite(topology);
const drawing = new MapDrawing(renderEditor);
let draft = null;
let displayedFeature = null;
let subscription = new AbortController();
let resultTimer = 0;
let isSaving = false;

const hasUnsavedWork = () => draft?.isModified || drawing.hasOutline;

function showMessage(text, state) {
  setText("save-state", text);
  getElement("save-state").dataset.state = state;
}

function createPropertyField(feature, key) {
  const input = Object.assign(createElement("input"), { name: key, value: feature.properties[key] ?? "" });
  // A capturing listener runs before the one that changes the feature.
  input.addEventListener("focus", () => input.addEventListener("input", () => draft.recordState(), { once: true, capture: true }));
  input.addEventListener("input", () => {
    if (input.value.trim()) feature.properties[key] = input.value.trim();
    else delete feature.properties[key];
    renderEditor();
  });
  return createElement("label", "", key, input);
}

function renderEditor() {
  if (!draft) return;
  drawing.drawFeatures();
  const rows = draft.features.map(({ properties }, id) => ({ id, properties }));
  updateRows(getElement("feature-list"), "button", rows, (row, { id, properties: { kind, detector, name } }) => {
    row.textContent = [`${id + 1}.`, formatKind(kind), detector, name].join(" ");
    row.dataset.kind = kind;
    row.setAttribute("aria-current", id === draft.selectedIndex);
  });
  const feature = draft.selectedFeature;
  if (feature !== displayedFeature) {
    const keys = MAP_PROPERTIES[feature?.properties.kind] ?? [];
    getElement("properties").replaceChildren(...keys.map((key) => createPropertyField(feature, key)));
    displayedFeature = feature;
  }
  for (const button of getElement("tools").children) button.setAttribute("aria-pressed", button.dataset.kind === drawing.kind);
  getElement("delete-feature").hidden = !feature;
  getElement("undo").disabled = !draft.canUndo && !drawing.hasOutline;
  getElement("save-map").disabled = isSaving || !hasUnsavedWork();
  if (hasUnsavedWork() && getElement("save-state").dataset.state === "ok") showMessage("The latest changes are not saved.", "");
  setText("hint", drawing.kind ? DRAWING_HINT : EDITING_HINT);
}

function showResult(result) {
  clearTimeout(resultTimer);
  if (result) resultTimer = setTimeout(showResult, RESULT_TIMEOUT_MS);
  const problem = result ? { abstain: "The intersection abstains, so its traffic is unknown." }[result.status] : "No results arrive.";
  setText("traffic-state", problem ?? (result.is_incomplete ? "A pole is impaired, so road users may be missing." : ""));
  drawing.showObjects(selectObjects(result));
}

function followResults() {
  subscription.abort();
  subscription = new AbortController();
  showResult(null);
  if (document.hidden || !draft) return;
  const estimateNewestFrame = () => Math.floor((api.readTimeMs() - POLL_LAG_MS) / FRAME_PERIOD_MS);
  subscribeToResults(api, site.intersections.get(draft.context.intersection), subscription.signal, showResult, estimateNewestFrame);
}

async function openIntersection(id) {
  const selector = getElement("editor-intersection");
  selector.disabled = true;
  try {
    const fetched = await fetchDraft(api, site.intersections.get(id));
    // The question follows the request, during which the user can still draw.
    if (hasUnsavedWork() && !confirm("Discard the changes that are not saved?")) return;
    drawing.setDraft(draft = fetched);
    showMessage("", "");
    followResults();
  } catch (error) {
    showMessage(`The map could not be read: ${error.message}`, "hazard");
  } finally {
    Object.assign(selector, { disabled: false, value: draft?.context.intersection ?? id });
    updateFragment({ intersection: selector.value, frame: null });
    getElement("dashboard-link").hash = location.hash;
  }
}

/** Open the intersection that the address names. */
async function applyFragment() {
  const { intersection: id } = readFragment();
  if (site.intersections.has(id)) return openIntersection(id);
  if (!draft) await openIntersection(site.intersections.keys().next().value);
  if (draft && id !== null) showMessage(`Intersection ${id} is unknown, so this is intersection ${draft.context.intersection}.`, "hazard");
}

/** Continue on the newest map, with the draft's changes. The user reviews that before it is saved. */
async function mergeNewestMap() {
  const newest = await fetchDraft(api, site.intersections.get(draft.context.intersection));
  drawing.finishFeature();
  const warnings = newest.mergeChanges(draft)
    .map((name) => `You have both added ${name}, so renumber yours unless they share a call. `);
  drawing.setDraft(draft = newest);
  showMessage("Not saved: the map has changed since it was read. This is the newest map with your changes. "
    + warnings.join("") + "A feature that was changed twice is listed twice. Check it, and press Save again.", "hazard");
}

function setSaving(value) {
  isSaving = value;
  for (const id of ["editor-intersection", "reload-map"]) getElement(id).disabled = value;
  renderEditor();
}

function describeSaveError(error) {
  if (error instanceof UnknownOutcomeError) return `The map may or may not be saved: ${error.message}. Press Save again.`;
  return [401, 403].includes(error.status) ? "Saving needs an admin token." : `Saving failed: ${error.message}`;
}

async function saveMap(event) {
  event.preventDefault();
  drawing.finishFeature();
  if (drawing.hasOutline) return showMessage("Not saved: the outline has too few points. Add more, or press Escape.", "hazard");
  showMessage("Saving…", "");
  setSaving(true);
  try {
    const token = getElement("admin-token").value.trim() || api.token;
    validateToken(token);
    const saved = await draft.saveFeatures(api, token, (message) => confirm(`Save although ${message}?`));
    showMessage(`Saved as revision ${saved.site_revision} of the site.`, "ok");
  } catch (error) {
    const number = error.status === 400 && error.message.match(/feature (\d+)/)?.[1];
    if (number) draft.selectedIndex = number - 1;
    showMessage(describeSaveError(error), "hazard");
    // If the map cannot be read, that message and the draft stay.
    if (error.status === 412) await mergeNewestMap().catch(() => {});
  }
  setSaving(false);
}

function changeDraft(change) {
  change();
  renderEditor();
}

for (const kind of Object.keys(MAP_PROPERTIES)) {
  const button = createElement("button", "", formatKind(kind));
  button.dataset.kind = kind;
  button.addEventListener("click", () => {
    button.blur(); // Enter finishes the feature, and must not press the button again.
    if (draft) drawing.selectTool(drawing.kind === kind ? null : kind);
  });
  getElement("tools").append(button);
}
const selector = getElement("editor-intersection");
for (const { id, name } of site.intersections.values()) selector.add(new Option(`${name} (${id})`, id));
selector.addEventListener("change", () => openIntersection(Number(selector.value)));
getElement("reload-map").addEventListener("click", () => openIntersection(Number(selector.value)));
handleRowClicks(getElement("feature-list"), (index) => changeDraft(() => { draft.selectedIndex = index; }));
getElement("undo").addEventListener("click", () => drawing.undoStep());
getElement("delete-feature").addEventListener("click", () => changeDraft(() => draft.deleteFeature()));
getElement("save").addEventListener("submit", saveMap);
addEventListener("keydown", ({ key }) => {
  if (key === "Enter") drawing.finishFeature();
  else if (key === "Escape" && draft) drawing.selectTool(null);
});
addEventListener("beforeunload", (event) => hasUnsavedWork() && event.preventDefault());
addEventListener("hashchange", () => isSaving || applyFragment());
document.addEventListener("visibilitychange", followResults);
getElement("editor").hidden = false;
await applyFragment();
