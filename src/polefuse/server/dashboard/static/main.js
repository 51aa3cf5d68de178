// Entry point: signs in, then connects the cluster monitor to the panels.

import { createDrawScheduler } from "./canvas.js";
import { CityMap } from "./city_map.js";
import { ClusterMonitor } from "./cluster_monitor.js";
import { STUDIES_URL } from "./constants.js";
import { bindControls } from "./controls.js";
import { getElement, handleRowClicks, revealPanel, setText } from "./dom.js";
import { formatFragment, readFragment } from "./fragment.js";
import { renderBanner, renderSummary } from "./header.js";
import { IntersectionView } from "./intersection_view.js";
import { sumHistograms, sumValues } from "./latency.js";
import { LatencyChart } from "./latency_chart.js";
import { renderNodes } from "./node_list.js";
import { rankIntersections } from "./ranking.js";
import { RankingList } from "./ranking_list.js";
import { summarizeSectors } from "./sector_summary.js";
import { renderSectors } from "./sector_table.js";
import { signIn } from "./sign_in.js";

// Pasting an address that differs only in its fragment does not load the page again.
addEventListener("hashchange", () => readFragment().token && location.reload());

const { api, topology } = await signIn();
getElement("dashboard").hidden = false;

// The token is added only on a click, so that a copied link does not hold it.
Object.assign(getElement("studies-link"), { hidden: !STUDIES_URL, href: `${STUDIES_URL}/` }).addEventListener("click", (event) => {
  event.preventDefault();
  location.assign(`${STUDIES_URL}/${formatFragment({ token: api.token, intersection: null, frame: null })}`);
});

const requestRender = createDrawScheduler(getElement("dashboard"), renderCity);
const monitor = new ClusterMonitor(api, topology, requestRender);
const view = new IntersectionView(api);
const map = new CityMap(handleIntersectionClick);
const rankingList = new RankingList(handleIntersectionClick);
const latencyChart = new LatencyChart();
let site = null;
let ranking = [];
let requestedId = null;

/** An unknown id selects the site's first intersection, and is reported unless it is null. */
function selectIntersection(id) {
  requestedId = id;
  const isUnknown = id !== null && !site.intersections.has(id);
  setText("selection-error", isUnknown ? `This site has no intersection ${id}. Its first one is shown.` : "");
  view.showIntersection(site, site.intersections.get(id) ?? site.intersections.values().next().value);
  requestRender();
  if (isUnknown && Number.isInteger(id)) selectRemovedIntersection(id);
}

function handleIntersectionClick(id) {
  selectIntersection(id);
  revealPanel("intersection");
}

/** Show frame, which is null for the live view, or text that the address gave instead of a number. */
function selectFrame(frame) {
  if (Number.isInteger(frame)) return view.showFrame(frame);
  view.showLive();
  if (frame) setText("selection-error", `"${frame.slice(0, 40)}" is not a frame number, so the live view is shown.`);
}

/** Show the saved frame of the intersection id if it was removed, and no live frame is shown. */
async function selectRemovedIntersection(id) {
  const [route] = await api.fetchValues(`${getConnectedUrl()}/v1/intersections/${id}`).catch(() => []);
  const sector = site.sectors.find((item) => item.id === route?.sector);
  if (!sector || !route.is_removed || id !== requestedId || view.isLive) return;
  setText("selection-error", "This intersection was removed, so it has only saved frames.");
  view.showIntersection(site, { id, name: `Intersection ${id} (removed)`, poles: [], sector, isRemoved: true });
}

function getConnectedUrl() {
  return monitor.pollers.find((poller) => poller.newest)?.url ?? "";
}

function adoptSite() {
  site = monitor.site;
  document.title = `${site.name} · polefuse`;
  setText("site-name", site.name);
  map.setSite(site);
}

/** Keep the displayed intersection, unless site has just removed it or added the requested one. */
function refreshSelection() {
  const { intersection } = view.feed;
  const sector = site.sectors.find(({ id }) => id === intersection.sector.id);
  if (site.intersections.has(requestedId)) selectIntersection(requestedId);
  else if (site.intersections.has(intersection.id)) view.showIntersection(site, site.intersections.get(intersection.id));
  else if (intersection.isRemoved && sector) view.showIntersection(site, { ...intersection, sector });
  else selectIntersection(intersection.id);
}

function applyFragment({ token, intersection, frame }) {
  if (token) return;
  selectIntersection(intersection);
  selectFrame(frame);
}

function renderCity() {
  if (site !== monitor.site) {
    adoptSite();
    refreshSelection();
  }
  const { pollers } = monitor;
  const sectors = summarizeSectors(site, pollers);
  renderNodes(pollers, sectors);
  if (pollers.every((poller) => poller.connection === "connecting")) return;
  const selected = view.feed.intersection;
  const latencyCounts = sumHistograms(sectors.map((sector) => sector.latencyCounts));
  ranking = rankIntersections(sectors);
  view.setSectorSummary(sectors.find(({ id }) => id === selected.sector.id));
  map.showRanking(ranking, selected.id);
  rankingList.showRanking(ranking, selected.id);
  latencyChart.showHistogram(latencyCounts);
  renderSectors(sectors, selected.sector.id);
  renderSummary(ranking, latencyCounts, pollers, sumValues(sectors.map((sector) => sector.poleFaults.size)));
  renderBanner(pollers, api.token);
}

const initialFragment = readFragment();
adoptSite();
selectIntersection(initialFragment.intersection);
selectFrame(initialFragment.frame);
bindControls(view);
addEventListener("hashchange", ({ newURL }) => applyFragment(readFragment(newURL)));
handleRowClicks(getElement("sectors"), (sectorId) => {
  const worst = ranking.find(({ intersection }) => intersection.sector.id === sectorId);
  if (worst) handleIntersectionClick(worst.id);
});
