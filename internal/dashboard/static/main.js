// Polls the node, keeps the recent snapshots and redraws the page.

import { formatCount, formatNumber } from "./canvas.js";
import { drawLineChart, drawStoreChart, getLoadRatio } from "./charts.js";
import { drawHeatMap, rateGradient, shareGradient } from "./heatmap.js";
import { setContent, showActivity, showAlert, showGroups, showHotValues, showSummary } from "./panels.js";

const historyMilliseconds = 180_000;
const retryMilliseconds = 1000;
const requestTimeoutMilliseconds = 10_000;

const history = [];
const eventsByID = new Map();
let requestedGroupID = "";

function recordSnapshot(snapshot) {
  if (snapshot.time === history.at(-1)?.time) return;
  // The clock of the node was set back.
  if (snapshot.time < history.at(-1)?.time) history.length = 0;
  history.push(snapshot);
  const oldestTime = snapshot.time - historyMilliseconds;
  while (history[0].time < oldestTime) history.shift();
  snapshot.events.forEach((event) => eventsByID.set(event.id, event));
  eventsByID.forEach((event, id) => event.time < oldestTime && eventsByID.delete(id));
}

function drawCharts() {
  if (history.length === 0) return;
  const getCanvas = (id) => document.getElementById(id);
  setContent("rate-maximum", `${formatNumber(drawHeatMap(getCanvas("heat-map"), history, [...eventsByID.values()]))} requests/s`);
  drawLineChart(getCanvas("ratio-chart"), history, {
    series: [["hot", getLoadRatio]], minimum: 1, step: 1, formatValue: (ratio) => `${ratio}×`,
  });
  drawLineChart(getCanvas("latency-chart"), history, {
    series: [["write", ({ latency }) => latency?.writeP99 || null], ["read", ({ latency }) => latency?.readP99 || null]],
    minimum: 0, step: 10, formatValue: (milliseconds) => `${milliseconds} ms`, hasTimeLabels: true,
  });
  drawStoreChart(getCanvas("store-chart"), history.at(-1));
}

function describeReplication({ unavailableCount, underReplicatedCount }) {
  if (unavailableCount > 0) return `${formatCount(unavailableCount, "partition")} without a leader or a majority of working replicas`;
  return underReplicatedCount > 0 ? `${formatCount(underReplicatedCount, "partition")} with a missing replica` : "";
}

async function pollSnapshot() {
  let delay = retryMilliseconds;
  try {
    // location.origin has no credentials, which fetch refuses in a URL.
    const url = new URL(`snapshot?group=${encodeURIComponent(requestedGroupID)}`, location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (!response.ok) throw new Error(await response.text());
    const snapshot = await response.json();
    delay = snapshot.pollMilliseconds;
    recordSnapshot(snapshot);
    showAlert(describeReplication(snapshot));
    showSummary(snapshot);
    showGroups(snapshot, requestedGroupID);
    showHotValues(snapshot);
    showActivity(snapshot);
    drawCharts();
  } catch (error) {
    showAlert(`Not updating: ${error.message}`);
  }
  setTimeout(pollSnapshot, delay);
}

document.getElementById("rate-scale").style.background = rateGradient;
document.getElementById("share-scale").style.background = shareGradient;
document.getElementById("group").onchange = (event) => (requestedGroupID = event.target.value);
addEventListener("resize", drawCharts);
pollSnapshot();
