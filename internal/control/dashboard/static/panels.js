// The lists beside the charts.

import { describeStore } from "./charts.js";
import { getEventTime, isHighlighted } from "./data.js";
import { createElement, setContent, setRows } from "./dom.js";
import { formatCount, formatDateTime, formatDuration, formatNumber, formatShare } from "./format.js";
import { describeSpread } from "./summary.js";
import { formatLocation } from "./view.js";

function createBar(fraction) {
  const fill = createElement("i", "");
  fill.style.width = `${100 * Math.min(1, fraction)}%`;
  return createElement("div", "bar", fill);
}

function createRow(className, title, note, detail, ...others) {
  return createElement("li", className,
    createElement("div", "", createElement("span", "", title), createElement("span", "note", note)),
    createElement("small", "", detail), ...others);
}

export function showGroups(groupNames, groupID, requestedID) {
  const isRequested = requestedID in groupNames;
  const automaticName = !isRequested && groupID in groupNames ? `${groupNames[groupID]} (automatic)` : "automatic";
  setContent("group", new Option(automaticName, ""),
    ...Object.entries(groupNames).map(([id, name]) => new Option(name, id)));
  const select = document.getElementById("group");
  const value = isRequested ? String(requestedID) : "";
  // An assignment would move the highlight of an open menu.
  if (select.value !== value) select.value = value;
}

export function showStores(stores) {
  setRows("stores", stores.map(describeStore).map(([title, detail]) => createRow("", title, "", detail)), "Unknown.");
}

export function showZones(zones) {
  document.getElementById("zones").hidden = zones.length < 2;
  setRows("zones", zones.map(({ name, runningCount, storeCount, criticalCount }) => createRow(
    runningCount < storeCount ? "failed" : "", `zone ${name}`,
    `${runningCount}/${storeCount} up${criticalCount > 0 ? `, needed by ${formatCount(criticalCount, "partition")}` : ""}`, "")));
}

// The hashes of the listed values, in their order.
let listedHashes = [];

// values is null if they are unknown.
export function showHotValues(values, note) {
  const selection = getSelection();
  const rows = [...(values ?? [])];
  // Values with similar shares would swap rows under the selection.
  if (!selection.isCollapsed && selection.containsNode(document.getElementById("hot-values"), true)) {
    const order = [...listedHashes, ...rows.map((value) => value.hashes)];
    rows.sort((a, b) => order.indexOf(a.hashes) - order.indexOf(b.hashes));
  }
  listedHashes = rows.map((value) => value.hashes);
  setContent("hot-value-note", note);
  setRows("hot-values", rows.map((value) => {
    const bar = createBar(value.share);
    bar.classList.toggle("hot", isHighlighted(value));
    const detail = value.isUnsplittable ? "cannot be split" : describeSpread(value);
    return createRow("", value.label, formatShare(value.share), detail, bar);
  }), values ? "No value has a noticeable share." : "Unknown.");
}

// activity is null if it is unknown.
export function showStatements(activity) {
  const summaries = activity?.statements ?? [];
  const totalTime = summaries.reduce((sum, summary) => sum + Number(summary.totalMicroseconds), 0);
  const missingCount = activity?.missingRouterCount;
  setContent("statement-note", missingCount ? `without ${formatCount(missingCount, "router")}` : "share of time, last 30–60 s");
  setRows("statements", summaries.map(({ account, database, shape, count, totalMicroseconds, scannedKeyCount, errorCount }) => {
    const share = totalMicroseconds / Math.max(1, totalTime);
    const detail = [`${account.user}@${account.host}${database ? ` in ${database}` : ""}`, formatCount(Number(count), "call"),
      `${formatDuration(totalMicroseconds / count / 1000)} each`,
      formatCount(Number(scannedKeyCount), "key"), formatCount(Number(errorCount), "error")];
    const row = createRow("", shape || "(other shapes)", formatShare(share), detail.join(", "), createBar(share));
    row.title = shape;
    row.tabIndex = 0;
    return row;
  }), activity ? "None." : "Unknown.");
}

function createEventRow(event, title) {
  const className = event.error ? "failed" : event.kind === "split" ? "split" : "";
  const row = createRow(className, title, "", [formatDateTime(getEventTime(event)), event.error || event.reason].filter(Boolean).join(" · "));
  row.dataset.key = event.eventId;
  return row;
}

export function showEvents({ latestEvents, majorEvents }) {
  const latestRows = latestEvents.toReversed().map((event) => createEventRow(event, event.description));
  setRows("events", latestRows, "Nothing has happened yet.");
  setRows("major-events", majorEvents.toReversed().map((event) => {
    const link = createElement("a", "", event.description);
    link.href = formatLocation({ groupID: event.groupId, duration: 60_000, endTime: getEventTime(event) + 40_000 });
    return createEventRow(event, link);
  }), "None.");
}

// overview is null if the present is unknown.
export function showOperators(overview) {
  setContent("operator-count", overview ? `${formatNumber(overview.operatorCount)} in progress` : "");
  setRows("operators", (overview?.operators ?? []).map(({ description, reason, progress }) => {
    const copiedBytes = progress.reduce((sum, copy) => sum + Math.min(copy.copiedBytes, copy.totalBytes), 0);
    const fraction = copiedBytes / Math.max(1, progress.reduce((sum, copy) => sum + copy.totalBytes, 0));
    return createRow("", description, formatShare(fraction), reason, createBar(fraction));
  }));
}
