// Entry point of the studies page: signs in, then connects the queries to the panels.

import { sleepFor } from "./api.js";
import { FRAME_PERIOD_MS } from "./constants.js";
import { fillStatusRow, getElement, handleRowClicks, revealPanel, setText, updateRows } from "./dom.js";
import { formatCount, formatIdentifier, formatPercent, formatTimestamp } from "./format.js";
import { readFragment, updateFragment } from "./fragment.js";
import { signIn } from "./sign_in.js";
import { projectPosition } from "./site.js";
import { StudyClient, TIME_ZONE, UNAVAILABLE_STATUS, parseCsv, saveCsv } from "./studies_api.js";
import { StudyMap } from "./studies_map.js";
import { StudyReplay } from "./studies_replay.js";
import { renderTurningDiagram, VolumeChart } from "./studies_volumes.js";

const LISTED_INTERSECTION_COUNT = 50;
const LISTED_CONFLICT_COUNT = 200;
const RETRY_INTERVAL_MS = 5000;
const MINUTE_MS = 60_000;
const DAY_MS = 1440 * MINUTE_MS;
const MAX_ARCHIVE_LAG_MS = 5 * MINUTE_MS;
const DEFAULT_PERIOD_MS = 7 * DAY_MS;
// The longest period in days, the bin, and its label.
const BIN_SIZES = [[2, "15min", "15 minutes"], [14, "hour", "hour"], [Infinity, "day", "day"]];
const FORM_STORAGE_KEY = "polefuse.period";
const FORM_FIELD_IDS = ["from", "to", "kind", "rank"];

addEventListener("hashchange", () => readFragment().token && location.reload());
const { api, topology: site } = await signIn();
getElement("dashboard").hidden = false;
document.title = `${site.name} · polefuse studies`;
setText("site-name", site.name);
setText("time-zone", TIME_ZONE);

const client = new StudyClient(api.token);
const map = new StudyMap(handleIntersectionClick);
const replay = new StudyReplay(selectConflict);
const chart = new VolumeChart();
// What the panels show. selection is the period and the kind, as parameters of a query.
let [selection, rankingKey, ranks, conflicts] = [null, null, [], []];
// The CSV of ranks, and the values of the form from which it came.
let [rankingText, shownFormText] = ["", ""];
// Until the user asks for an intersection, requestedId is null and the worst one is selected.
let [requestedId, selectedId, selectedConflictId] = [readFragment().intersection, null, null];
let liveUrl = null;
// It states the end of a period that the user has left open, if that is not the present.
let periodNotice = "";
let [loading, clipLoading] = [new AbortController(), new AbortController()];

function showBanner(text, state = "abstain") {
  setText("banner", text);
  Object.assign(getElement("banner"), { hidden: !text }).dataset.state = state;
}

const readFormText = () => JSON.stringify(FORM_FIELD_IDS.map((id) => getElement(id).value));

/** Run action, and return whether it has succeeded. The banner shows its error. */
async function reportErrors(action) {
  try {
    await action();
    return true;
  } catch (error) {
    // The reloaded page rejects the token and shows the sign-in form.
    if (error.status === 401) location.reload();
    if (error.name !== "AbortError") showBanner(`Cannot read the archive: ${error.message}.`);
    return false;
  }
}

/** Like reportErrors, but repeats action while the server is unavailable and no other load has begun. */
function loadPanels(action) {
  return reportErrors(() => action().catch((error) => {
    const { signal } = loading;
    if (error.name !== "AbortError") renderConflicts("The conflicts could not be read.");
    if (error.status === UNAVAILABLE_STATUS) sleepFor(RETRY_INTERVAL_MS).then(() => signal.aborted || loadPanels(action));
    throw error;
  }));
}

function restartLoading() {
  loading.abort();
  clipLoading.abort();
  return (loading = new AbortController()).signal;
}

function renderRanking() {
  const text = getElement("search").value.trim().toLowerCase();
  const matches = ranks.filter(({ id, name }) => name.toLowerCase().includes(text) || String(id) === text);
  setText("ranking-summary", matches.length > LISTED_INTERSECTION_COUNT ? `${LISTED_INTERSECTION_COUNT} of ${matches.length}` : "");
  updateRows(getElement("ranking"), "button", matches.slice(0, LISTED_INTERSECTION_COUNT), (row, rank) => {
    const worst = rank.max_severity === null ? "" : `, worst ${rank.max_severity}`;
    const found = rank.conflicts === null ? "" : `${formatCount(Number(rank.conflicts), "conflict")}${worst} · `;
    const label = rank.value === null ? "–" : `${rank.value.toFixed(1)}${rankingKey === "rate" ? " per hour" : ""}`;
    const state = rank.value ? "hazard" : rank.isObserved ? "ok" : "offline";
    fillStatusRow(row, { name: rank.name, detail: `${found}${formatPercent(rank.observed_share)} observed`, state, label });
    row.setAttribute("aria-current", rank.id === selectedId);
  });
  map.showRanks(ranks, selectedId);
}

function renderConflicts(emptyText) {
  const list = getElement("conflicts");
  list.dataset.empty = emptyText ?? list.dataset.empty;
  setText("conflict-summary", conflicts.length === LISTED_CONFLICT_COUNT ? `the worst ${conflicts.length}` : "");
  updateRows(list, "button", conflicts, (row, item) => {
    const encroachment = item.post_encroachment_time_s === null ? "" : ` · PET ${item.post_encroachment_time_s} s`;
    fillStatusRow(row, {
      name: `${formatTimestamp(new Date(item.time))} · ${item.a_class} and ${item.b_class}`,
      detail: `${formatIdentifier(item.kind)} · TTC ${item.min_time_to_collision_s} s${encroachment} · ${item.max_speed_m_s} m/s`,
      state: "hazard",
      label: item.severity,
    });
    row.setAttribute("aria-current", item.id === selectedConflictId);
  });
}

function clearIntersection(name, emptyText) {
  setText("intersection-name", name);
  [conflicts, selectedConflictId] = [[], null];
  renderConflicts(emptyText);
  replay.showConflicts(conflicts, []);
  chart.showRows([]);
  renderTurningDiagram([]);
}

async function selectConflict(id) {
  clipLoading.abort();
  const { signal } = clipLoading = new AbortController();
  const conflict = conflicts[id] ?? null;
  selectedConflictId = id;
  renderConflicts();
  replay.showClip(null, []);
  if (!conflict) return;
  revealPanel("intersection");
  await reportErrors(async () => {
    replay.showClip(conflict, await client.fetchJson("/v1/clip", { intersection: selectedId, frame: conflict.frame }, signal));
    showBanner(periodNotice, "degraded");
  });
}

async function showIntersection() {
  const signal = restartLoading();
  const rank = ranks.find((item) => item.id === requestedId) ?? ranks[0];
  const isUnknown = requestedId !== null && requestedId !== rank.id;
  const notice = isUnknown ? `Intersection ${requestedId} is not in the archive, or this token does not read it. ${rank.name} is shown. ` : "";
  showBanner(notice + periodNotice, "degraded");
  selectedId = rank.id;
  updateFragment({ intersection: selectedId });
  getElement("live-link").href = `${liveUrl}/#intersection=${selectedId}`;
  renderRanking();
  clearIntersection(rank.name, "Loading…");
  const { kind, ...period } = { ...selection, intersection: selectedId };
  const days = ((period.to || Date.now() / FRAME_PERIOD_MS) - period.from) * FRAME_PERIOD_MS / DAY_MS;
  const [, bin, binLabel] = BIN_SIZES.find(([maxDays]) => days <= maxDays);
  const [conflictRows, volumeRows, turnRows] = await Promise.all([
    client.fetchRows("/v1/conflicts", { ...period, kind, limit: LISTED_CONFLICT_COUNT }, signal),
    client.fetchRows("/v1/counts", { ...period, bin, sum_over: ["leg", "movement", "class"] }, signal),
    client.fetchRows("/v1/counts", { ...period, bin: "total", sum_over: "class" }, signal),
  ]);
  conflicts = conflictRows.map((row, index) => ({ ...row, id: index }));
  renderConflicts(rank.isObserved ? "No conflict in the observed time." : "Nothing was observed in this period.");
  replay.showConflicts(conflicts, []);
  chart.showRows(volumeRows, binLabel);
  renderTurningDiagram(turnRows);
  if (!conflicts.length) return;
  // The traffic of one clip outlines the roads.
  const clip = await client.fetchJson("/v1/clip", { intersection: selectedId, frame: conflicts[0].frame }, signal);
  if (selectedConflictId === null) replay.showConflicts(conflicts, clip);
}

function handleIntersectionClick(id) {
  requestedId = id;
  revealPanel("intersection");
  loadPanels(showIntersection);
}

async function showPeriod() {
  const signal = restartLoading();
  const readFrame = (id) => getElement(id).value && Math.floor(new Date(getElement(id).value) / FRAME_PERIOD_MS);
  [selection, ranks, periodNotice] = [null, [], ""];
  renderRanking();
  clearIntersection("", "");
  showBanner("Reading the archive…", "saved");
  const [formText, key] = [readFormText(), getElement("rank").value];
  const [fromText, toText] = ["from", "to"].map((id) => getElement(id).value);
  const parameters = { from: readFrame("from"), to: readFrame("to"), kind: getElement("kind").value };
  if (!parameters.from || !parameters.to) {
    const extent = await client.fetchJson("/v1/extent", {}, signal);
    parameters.from ||= extent.first_frame;
    const stopMs = extent.stop_frame * FRAME_PERIOD_MS;
    if (!parameters.to && Date.now() - stopMs > MAX_ARCHIVE_LAG_MS) {
      periodNotice = `The archive ends at ${formatTimestamp(new Date(stopMs))}. Nothing later is counted.`;
    }
    // A later start gets the server's explanation of what the archive covers.
    if (parameters.from < extent.stop_frame) parameters.to ||= extent.stop_frame;
  }
  // The server refuses a local time that daylight saving skips or repeats, which Date would guess.
  const [from, to] = [fromText || parameters.from, toText || parameters.to];
  const [text, { intersections, live_url: url }] = await Promise.all([
    client.fetchBody("text", "/v1/conflicts", { ...parameters, from, to, rank: key }, signal),
    client.fetchJson("/v1/site", {}, signal),
  ]);
  const itemsById = new Map(intersections.map((item) => [String(item.id), item]));
  const origin = intersections.find(({ latitude }) => latitude !== null);
  [selection, rankingKey, rankingText, shownFormText, liveUrl] = [parameters, key, text, formText, url];
  sessionStorage.setItem(FORM_STORAGE_KEY, formText);
  ranks = parseCsv(text).filter((row) => itemsById.has(row.intersection)).map((row) => {
    const item = itemsById.get(row.intersection);
    // The archive may lack the position of a removed intersection.
    const [xM, yM] = item.latitude === null ? [NaN, NaN] : projectPosition(item, origin);
    const value = key === "rate" ? row.conflicts_per_hour : row.max_severity;
    return { ...row, ...item, xM, yM, value: value && Number(value), isObserved: row.conflicts !== null };
  });
  await showIntersection();
}

/** Wait for the archive's first minute, and start with the period from before a reload, or else the last week. */
async function showDefaultPeriod() {
  const savedValues = JSON.parse(sessionStorage.getItem(FORM_STORAGE_KEY));
  savedValues?.forEach((value, index) => { getElement(FORM_FIELD_IDS[index]).value = value; });
  const setStart = async () => {
    const { first_frame: firstFrame, stop_frame: stopFrame } = await client.fetchJson("/v1/extent", {});
    const startMs = stopFrame * FRAME_PERIOD_MS - DEFAULT_PERIOD_MS;
    if (startMs < firstFrame * FRAME_PERIOD_MS || savedValues || getElement("from").value) return;
    const localMs = startMs - new Date(startMs).getTimezoneOffset() * MINUTE_MS;
    getElement("from").value = `${new Date(localMs).toISOString().slice(0, 10)}T00:00`;
  };
  while (!await reportErrors(setStart)) await sleepFor(RETRY_INTERVAL_MS);
  await loadPanels(showPeriod);
}

/** An edited period is shown first, so that the file, the form and the panels agree. */
function bindDownload(name, download) {
  getElement(`download-${name}`).addEventListener("click", async () => {
    if ((selection && readFormText() === shownFormText) || await loadPanels(showPeriod)) reportErrors(download);
  });
}

async function downloadTable(name) {
  const parameters = { ...selection, intersection: selectedId };
  saveCsv(await client.fetchBody("blob", `/v1/${name}`, parameters), `${name}-${parameters.intersection}.csv`);
  showBanner(periodNotice, "degraded");
}

getElement("period").addEventListener("submit", (event) => {
  event.preventDefault();
  loadPanels(showPeriod);
});
getElement("search").addEventListener("input", renderRanking);
handleRowClicks(getElement("ranking"), handleIntersectionClick);
handleRowClicks(getElement("conflicts"), selectConflict);
bindDownload("ranking", () => saveCsv(rankingText, "ranking.csv"));
for (const name of ["conflicts", "counts"]) bindDownload(name, () => downloadTable(name));
addEventListener("hashchange", () => readFragment().token || !selection || handleIntersectionClick(readFragment().intersection));
showDefaultPeriod();
