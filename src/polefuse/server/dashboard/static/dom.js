// DOM construction. Strings only ever become text nodes.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** Skips an unchanged text, which keeps the user's selection and silences live regions. */
export function setText(id, text) {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

/** Scroll to the panel id, which in a narrow window may be far from the list that selects its content. */
export const revealPanel = (id) => getElement(id).scrollIntoView({ block: "nearest" });

/** Give container one row per item. Rows are reused by item.id, so they keep focus and hover. */
export function updateRows(container, tag, items, fillRow) {
  const rows = new Map([...container.children].map((row) => [row.dataset.id, row]));
  const focusedElement = document.activeElement;
  const ids = new Set(items.map((item) => String(item.id)));
  for (const [id, row] of rows) if (!ids.has(id)) row.remove();
  items.forEach((item, index) => {
    const row = rows.get(String(item.id)) ?? createElement(tag);
    row.dataset.id = item.id;
    fillRow(row, item);
    const current = container.children[index] ?? null;
    if (current !== row) container.insertBefore(row, current);
  });
  // Moving an element takes the focus from it.
  if (focusedElement !== document.activeElement) focusedElement.focus({ preventScroll: true });
}

/** Call handleId with the numeric ID of each clicked row of container. */
export function handleRowClicks(container, handleId) {
  container.addEventListener("click", (event) => {
    const row = event.target.closest("[data-id]");
    if (row) handleId(Number(row.dataset.id));
  });
}

export function fillStatusRow(row, { name, detail, state, label }) {
  row.className = "status-row";
  row.dataset.state = state;
  row.title = `${name}\n${detail}`;
  row.replaceChildren(
    createElement("span", "name", name),
    createElement("small", "", detail),
    createElement("span", "badge", label),
  );
}
