// The site-wide totals, and the banner about unreachable nodes.

import { DEADLINE_MS } from "./constants.js";
import { createElement, getElement, setText, updateRows } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";
import { computeOnTimeFraction } from "./latency.js";
import { listProblems } from "./node_list.js";
import { reloadFromNode } from "./sign_in.js";

const MAX_NAMED_NODE_COUNT = 5;

export function renderSummary(ranking, latencyCounts, pollers, faultyPoleCount) {
  const countState = (state) => ranking.filter((entry) => entry.state === state).length;
  const describeState = (state, label) => {
    const value = countState(state);
    return { id: state, label, value, state: value ? state : "none" };
  };
  const describeRatio = (id, label, count, total, completeState = "ok") =>
    ({ id, label, value: `${count} / ${total}`, state: count === total ? completeState : "abstain" });
  const hasNodeProblem = pollers.some(({ newest }) => newest && listProblems(newest).length);
  const resultCount = ranking.length - countState("abstain") - countState("offline");
  const readyCount = pollers.filter((poller) => poller.newest?.is_ready).length;
  const onTimeFraction = computeOnTimeFraction(latencyCounts);
  const onTime = onTimeFraction === null
    ? { value: "–", state: "none" }
    : { value: formatPercent(onTimeFraction), state: onTimeFraction === 1 ? "ok" : "hazard" };
  const items = [
    describeRatio("results", "intersections with results", resultCount, ranking.length),
    describeState("hazard", "with a hazard"),
    describeState("abstain", "abstaining"),
    describeState("offline", "without data"),
    { id: "poles", label: "faulty poles", value: faultyPoleCount, state: faultyPoleCount ? "degraded" : "none" },
    { id: "on-time", label: `published within ${DEADLINE_MS} ms`, ...onTime },
    describeRatio("nodes", "nodes ready", readyCount, pollers.length, hasNodeProblem ? "degraded" : "ok"),
  ];
  updateRows(getElement("summary"), "div", items, (row, { label, value, state }) => {
    row.dataset.state = state;
    row.replaceChildren(createElement("strong", "", value), createElement("small", "", label));
  });
}

export function renderBanner(pollers, token) {
  const unreachable = pollers.filter((poller) => poller.connection === "unreachable");
  const stale = pollers.filter((poller) => poller.connection === "stale");
  const connected = pollers.find((poller) => poller.connection === "connected");
  const isDisconnected = unreachable.length === pollers.length;
  const describeNodes = ([label, items]) => `${label}: ${items.length > MAX_NAMED_NODE_COUNT
    ? formatCount(items.length, "node")
    : items.map((poller) => poller.node.name).join(", ")}.`;
  const groups = [["Unreachable", unreachable], ["Not responding", stale]].filter(([, items]) => items.length);
  const banner = getElement("banner");
  banner.hidden = !groups.length;
  banner.dataset.state = isDisconnected ? "offline" : "abstain";
  const button = getElement("switch-node");
  button.hidden = !connected || ![...unreachable, ...stale].some(({ node }) => node.urls.includes(location.origin));
  setText("banner-text", isDisconnected
    ? "Connection lost: no node is reachable. Retrying."
    : groups.map(describeNodes).join(" ") +
      (button.hidden ? "" : " This page uses the other nodes, but its address cannot be reloaded."));
  if (button.hidden) return;
  setText("switch-node", `Open on ${connected.node.name}`);
  button.onclick = () => reloadFromNode(connected.url, token);
}
