// The parts of the page that are text. Strings from the cluster reach the
// document only through createElement and textContent, so they are never markup.

import { formatCount, formatNumber } from "./canvas.js";
import { getLoadRatio, isRunning } from "./charts.js";

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

function createBar(fraction) {
  const fill = createElement("i", "");
  fill.style.width = `${100 * Math.min(1, fraction)}%`;
  return createElement("div", "bar", fill);
}

export function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function formatShare(share) {
  return `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
}

function describeSpread(value) {
  return `${formatCount(value.partitionCount, "partition")} on ${formatCount(value.storeCount, "store")}`;
}

function describeCluster(snapshot) {
  const highlighted = snapshot.hotValues.filter((value) => value.isHighlighted);
  const [hottest] = highlighted;
  if (snapshot.groups.length === 0) return ["No tables yet."];
  if (getLoadRatio(snapshot) === null) return ["The cluster is idle."];
  if (!hottest) return ["No value is hot."];
  let outcome = hottest.partitionCount > 1 ? `. It is split into ${describeSpread(hottest)}.` : `, all in ${describeSpread(hottest)}.`;
  if (hottest.isUnsplittable) outcome = ". It is a whole partition key and cannot be split.";
  return [createElement("b", "", hottest.label), ` has ${formatShare(hottest.share)} of the load${outcome}`];
}

export function showSummary(snapshot) {
  setContent("headline", ...describeCluster(snapshot));
  setContent("write-rate", formatNumber(snapshot.writesPerSecond));
  setContent("read-rate", formatNumber(snapshot.readsPerSecond));
  setContent("partition-count", formatNumber(snapshot.partitionCount));
  setContent("store-count", `${snapshot.stores.filter(isRunning).length}/${snapshot.stores.length}`);
  const ratio = getLoadRatio(snapshot);
  setContent("load-ratio", ratio === null ? "" : `${ratio.toFixed(2)}×`);
  const { latency } = snapshot;
  setContent("latency-note", latency ? "of statements on this router" : "Open a router's dashboard to see latency.");
  setContent("write-latency", latency?.writeP99 ? `write ${latency.writeP99.toFixed(1)} ms` : "");
  setContent("read-latency", latency?.readP99 ? `read ${latency.readP99.toFixed(1)} ms` : "");
}

export function showAlert(message) {
  setContent("alert", message);
  document.getElementById("alert").hidden = message === "";
}

// Replacing the options would close an open menu, so it is done only on a change.
export function showGroups({ groups, groupID }, requestedGroupID) {
  const select = document.getElementById("group");
  const busiestName = requestedGroupID ? "" : groups.find((group) => group.id === groupID)?.name;
  const options = [new Option(busiestName ? `${busiestName} (busiest)` : "busiest table group", ""), ...groups.map((group) => new Option(group.name, group.id))];
  const describe = (list) => JSON.stringify([...list].map((option) => [option.value, option.text]));
  if (describe(options) !== describe(select.options)) {
    select.replaceChildren(...options);
    select.value = groups.some((group) => String(group.id) === requestedGroupID) ? requestedGroupID : "";
  }
}

function setRows(id, rows, emptyText) {
  setContent(id, ...(rows.length > 0 || !emptyText ? rows : [createElement("li", "empty", emptyText)]));
}

export function showHotValues({ hotValues }) {
  setRows("hot-values", hotValues.map((value) => createElement("li", value.isHighlighted ? "hot" : "",
    createElement("div", "",
      createElement("span", "", value.label),
      createElement("small", "", value.isUnsplittable ? "cannot be split" : describeSpread(value)),
      createElement("span", "value", formatShare(value.share))),
    createBar(value.share))), "No value has a noticeable share.");
}

function createActivityRow(className, description, reason, note) {
  const row = createElement("li", className,
    createElement("div", "", createElement("span", "", description), createElement("small", "value", note)),
    createElement("div", "", createElement("small", "", reason)));
  row.title = `${description}\n${reason}`;
  return row;
}

export function showActivity({ operators, operatorCount, events }) {
  setContent("operator-count", `${formatNumber(operatorCount)} in progress`);
  setRows("operators", operators.map((operator) => {
    const row = createActivityRow("", operator.description, operator.reason, formatShare(operator.progress));
    row.append(createBar(operator.progress));
    return row;
  }));
  setRows("events", events.toReversed().map((event) => createActivityRow(
    event.error ? "failed" : event.kind === "split" ? "split" : "", event.description, event.error || event.reason,
    new Date(event.time).toLocaleTimeString("en-GB"))), "Nothing has happened yet.");
}
