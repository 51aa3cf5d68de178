// The map editor's picture, and the pointer's actions on it. SVG's y axis points south.

import { getColor } from "./canvas.js";
import { getElement, setText } from "./dom.js";
import { listCorners, listLines, listOccupancy } from "./map_geometry.js";

const HANDLE_RADIUS_PX = 6;
const MIN_DRAG_PX = 4;
const MIN_EDGE_PX = 2;
const TRAIL_CELL_M = 0.5;
const MAX_TRAIL_CELL_COUNT = 8000;
const MIN_TRAIL_SPEED_M_S = 0.5;
const TRAIL_INTERVAL_MS = 1000;
const [MIN_VIEW_M, MAX_VIEW_M] = [10, 600];
// Larger features lie below smaller ones.
const LAYER_KINDS = ["approach", "ignore", "lane", "crosswalk"];

const formatPoints = (points) => points.map(([x, y]) => `${x},${-y}`).join(" ");
const formatDistance = ([x, y], [otherX, otherY]) => `${Math.hypot(x - otherX, y - otherY).toFixed(1)} m`;
export const getMinPointCount = (kind) => (kind === "stop_line" ? 2 : 3);

function createShape(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

export class MapDrawing {
  /** The kind that is being drawn, or null. */
  kind = null;
  #points = [];
  #objects = [];
  #trailCells = new Set();
  #trailTimeMs = 0;
  #paths = [];
  #handles = new WeakMap();
  #svg = getElement("drawing");
  #view = { x: 0, y: 0, size: 90 };
  #draft;
  #handleChange;

  /** handleChange is called when the features, the selection or kind have changed. */
  constructor(handleChange) {
    this.#handleChange = handleChange;
    this.#svg.addEventListener("pointerdown", (event) => event.button === 0 && this.#draft && this.#startGesture(event));
    this.#svg.addEventListener("pointermove", (event) => this.#followPointer(this.#locatePointer(event)));
    this.#svg.addEventListener("dblclick", () => this.#finishAtDoubleClick());
    this.#svg.addEventListener("contextmenu", (event) => this.#deletePoint(event));
    this.#svg.addEventListener("wheel", (event) => this.#zoomView(event), { passive: false });
  }

  setDraft(draft) {
    if (draft.context.intersection !== this.#draft?.context.intersection) {
      this.#trailCells.clear();
      getElement("trails").setAttribute("d", "");
      this.#view = { x: 0, y: 0, size: 2.2 * draft.context.range_m };
    }
    this.#draft = draft;
    getElement("range").setAttribute("r", draft.context.range_m);
    this.selectTool(null);
  }

  selectTool(kind) {
    [this.kind, this.#points] = [kind, []];
    if (kind) this.#draft.selectedIndex = -1;
    this.#svg.classList.toggle("is-drawing", kind !== null);
    this.#drawOutline();
    this.#handleChange();
  }

  /** Whether a feature has points, but is not finished. */
  get hasOutline() { return this.#points.length > 0; }

  /** Remove the outline's last point, or else undo the draft's last change. */
  undoStep() {
    if (!this.#points.pop()) this.#draft.undoChange();
    this.#drawOutline();
    this.#handleChange();
  }

  finishFeature() {
    if (!this.kind || this.#points.length < getMinPointCount(this.kind)) return;
    this.#draft.addFeature(this.kind, this.#points);
    this.selectTool(null);
  }

  showObjects(objects) {
    this.#objects = objects;
    getElement("traffic").replaceChildren(...objects.map((object) =>
      createShape("polygon", { points: formatPoints(listCorners(object)), fill: getColor(object.class) })));
    for (const { x_m: x, y_m: y, vx_m_s: vx, vy_m_s: vy } of objects) {
      if (Math.hypot(vx, vy) < MIN_TRAIL_SPEED_M_S || this.#trailCells.size >= MAX_TRAIL_CELL_COUNT) continue;
      this.#trailCells.add(`M${formatPoints([[x, y].map((value) => Math.round(value / TRAIL_CELL_M) * TRAIL_CELL_M)])}h0`);
    }
    if (performance.now() - this.#trailTimeMs > TRAIL_INTERVAL_MS) {
      this.#trailTimeMs = performance.now();
      getElement("trails").setAttribute("d", [...this.#trailCells].join(""));
    }
    this.#drawOccupancy();
  }

  drawFeatures() {
    const { x, y, size } = this.#view;
    this.#svg.setAttribute("viewBox", `${x - size / 2} ${-y - size / 2} ${size} ${size}`);
    const { features, projection, selectedIndex } = this.#draft;
    this.#paths = features.map(({ properties: { kind }, geometry }, index) => createShape("path", {
      d: listLines(geometry).map((line) => `M${formatPoints(line.map(projection.project))}${kind === "stop_line" ? "" : "Z"}`).join(""),
      "data-kind": kind,
      "aria-current": index === selectedIndex,
    }));
    const getLayer = (path) => LAYER_KINDS.indexOf(path.dataset.kind) + 1 || LAYER_KINDS.length + 1;
    getElement("features").replaceChildren(...this.#paths.toSorted((first, second) => getLayer(first) - getLayer(second)));
    this.#drawHandles();
    this.#drawOccupancy();
  }

  get #metresPerPixel() { return 1 / this.#svg.getScreenCTM().a; }

  #drawOccupancy() {
    if (!this.#draft) return;
    listOccupancy(this.#draft.features, this.#draft.projection, this.#objects)
      .forEach((isOccupied, index) => this.#paths[index]?.classList.toggle("is-occupied", isOccupied));
  }

  #followPointer(point) {
    const edge = this.#points.length ? `; ${formatDistance(point, this.#points.at(-1))} from the last point` : "";
    setText("pointer-position", `${point[0].toFixed(1)} m east, ${point[1].toFixed(1)} m north${edge}`);
    this.#drawOutline([point]);
  }

  #drawOutline(extraPoints = []) {
    getElement("draft").setAttribute("points", this.kind ? formatPoints([...this.#points, ...extraPoints]) : "");
  }

  #drawHandles() {
    const { selectedFeature: feature, projection } = this.#draft;
    const r = HANDLE_RADIUS_PX * this.#metresPerPixel;
    const handles = [];
    const addHandle = ([x, y], handle) => {
      const circle = createShape("circle", { cx: x, cy: -y, r, class: handle.isMidpoint ? "midpoint" : "corner" });
      this.#handles.set(circle, handle);
      handles.push(circle);
    };
    for (const line of feature ? listLines(feature.geometry) : []) {
      line.map(projection.project).forEach((point, index, points) => {
        const middle = point.map((value, axis) => (value + points.at(index - 1)[axis]) / 2);
        if (index > 0 || feature.properties.kind !== "stop_line") {
          const label = createShape("text", { x: middle[0] + 1.5 * r, y: -middle[1] - r, "font-size": 2 * r });
          label.textContent = formatDistance(point, points.at(index - 1));
          handles.push(label);
          addHandle(middle, { line, index, isMidpoint: true });
        }
        addHandle(point, { line, index });
      });
    }
    getElement("handles").replaceChildren(...handles);
  }

  #locatePointer({ clientX, clientY }) {
    const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(this.#svg.getScreenCTM().inverse());
    return [x, -y];
  }

  /** A drag moves a handle, or else the view. Anything shorter is a click. */
  #startGesture(start) {
    const [handle, origin] = [this.#handles.get(start.target), this.#locatePointer(start)];
    const gesture = new AbortController();
    let isDrag = false;
    addEventListener("pointermove", (event) => {
      if (!isDrag && Math.hypot(event.clientX - start.clientX, event.clientY - start.clientY) < MIN_DRAG_PX) return;
      const point = this.#locatePointer(event);
      if (handle && !isDrag) this.#draft.recordState();
      if (handle) handle.line.splice(handle.index, handle.isMidpoint && !isDrag ? 0 : 1, this.#draft.projection.unproject(point));
      else Object.assign(this.#view, { x: this.#view.x + origin[0] - point[0], y: this.#view.y + origin[1] - point[1] });
      isDrag = true;
      this.drawFeatures();
    }, gesture);
    addEventListener("pointercancel", () => gesture.abort(), gesture);
    addEventListener("pointerup", () => {
      gesture.abort();
      if (!isDrag && this.kind) this.#addPoint(origin);
      else if (!isDrag && !handle) this.#draft.selectedIndex = this.#paths.indexOf(start.target);
      this.#handleChange();
    }, gesture);
  }

  #isNear([x, y], other, radiusPx) {
    return other && Math.hypot(other[0] - x, other[1] - y) < radiusPx * this.#metresPerPixel;
  }

  /** A click on the first or the last point finishes the feature. */
  #addPoint(point) {
    if ([this.#points[0], this.#points.at(-1)].some((item) => this.#isNear(point, item, MIN_EDGE_PX))) this.finishFeature();
    else this.#points.push(point);
    this.#drawOutline();
  }

  /** The second click has added a point of its own if the pointer has moved a little. */
  #finishAtDoubleClick() {
    if (this.hasOutline && this.#isNear(this.#points.at(-1), this.#points.at(-2), HANDLE_RADIUS_PX)) this.#points.pop();
    this.finishFeature();
  }

  #deletePoint(event) {
    const handle = this.#handles.get(event.target);
    if (!handle || handle.isMidpoint) return;
    event.preventDefault();
    if (handle.line.length <= getMinPointCount(this.#draft.selectedFeature.properties.kind)) return;
    this.#draft.recordState();
    handle.line.splice(handle.index, 1);
    this.#handleChange();
  }

  #zoomView(event) {
    event.preventDefault();
    const [[pointerX, pointerY], view] = [this.#locatePointer(event), this.#view];
    const size = Math.min(Math.max(view.size * 2 ** (event.deltaY / 500), MIN_VIEW_M), MAX_VIEW_M);
    const factor = size / view.size;
    this.#view = { x: pointerX + (view.x - pointerX) * factor, y: pointerY + (view.y - pointerY) * factor, size };
    if (this.#draft) this.drawFeatures();
  }
}
