// Polls the node and redraws the page.

import { axisWidth } from "./canvas.js";
import { drawLineChart, drawStoreChart } from "./charts.js";
import { fetchMessage, History, listPeakValues, mapGroupNames, selectBusiestGroup } from "./data.js";
import { setContent } from "./dom.js";
import { formatCompactNumber, formatDateTime, formatDuration, formatNumber } from "./format.js";
import { describeBusiestPartition, drawHeatMap, rateGradient, shareGradient } from "./heatmap.js";
import { showEvents, showGroups, showHotValues, showOperators, showStatements, showStores, showZones } from "./panels.js";
import { listAlerts, showAlerts, showSummary } from "./summary.js";
import { changeView, readView } from "./view.js";

const pollMilliseconds = 500;
// Each request for the statements goes to all routers.
const statementPollMilliseconds = 5000;
// The controller takes a sample each second. Without a new one for this long, the present is unknown.
const staleMilliseconds = 2500;
// The end of the latency histogram, as in package loadhistory.
const maxLatencyMilliseconds = 10_000;

const getElement = (id) => document.getElementById(id);

let view = readView();
let history = new History(view.duration);
let overview = null;
// When the newest sample arrived, by this computer's clock, which may differ from the cluster's.
let arrivalTime = Date.now();
let failureMessage = "";
let groupID;
// The group to which Live returns. The link of a past event does not change it.
let liveGroupID = view.endTime ? 0 : view.groupID;

function isStale() {
  return failureMessage !== "" || Date.now() - arrivalTime > staleMilliseconds;
}

function getClusterTime() {
  return overview ? overview.sample.endTime + (isStale() ? Date.now() - arrivalTime : 0) : Date.now();
}

function getPeriod() {
  const endTime = view.endTime || getClusterTime();
  const startTime = endTime - view.duration;
  return { startTime, endTime, samples: history.samples.filter((sample) => sample.endTime > startTime) };
}

function drawTimeline(period) {
  const hasLoad = (sample) => sample.hasLoad;
  setContent("rate-maximum", `${formatNumber(drawHeatMap(getElement("heat-map"), period, groupID))} requests/s`);
  drawLineChart(getElement("rate-chart"), period, {
    series: [
      ["writes/s", "write", (sample) => (sample.hasLoad ? sample.writesPerSecond : null)],
      ["reads/s", "read", (sample) => (sample.hasLoad ? sample.readsPerSecond : null)],
      ["failed statements/s", "error", (sample) => sample.errorsPerSecond || null],
    ],
    minimum: 0, minRange: 10, formatValue: formatCompactNumber, isMeasured: hasLoad,
  });
  drawLineChart(getElement("ratio-chart"), period, {
    series: [["busiest store", "hot", (sample) => sample.loadRatio || null]],
    minimum: 1, minRange: 1, formatValue: (ratio) => `${formatCompactNumber(ratio)}×`, isMeasured: hasLoad,
  });
  drawLineChart(getElement("latency-chart"), period, {
    series: [
      ["write", "write", (sample) => sample.writeP99 || null],
      ["read", "read", (sample) => sample.readP99 || null],
    ],
    minimum: 0, minRange: 10, isMeasured: () => true, hasTimeLabels: true,
    formatValue: formatDuration,
  });
}

// A live view has the figures of the current sample, and a past one the peaks of its period.
function showFigures(samples, prefix) {
  const showPeak = (id, field, format) => {
    const peak = Math.max(0, ...samples.map((sample) => sample[field]));
    setContent(id, peak > 0 ? prefix + format(peak) : "");
  };
  showPeak("load-ratio", "loadRatio", (ratio) => `${ratio.toFixed(2)}×`);
  const formatLatency = (milliseconds) => (milliseconds < maxLatencyMilliseconds ? `${milliseconds.toFixed(1)} ms` : `over ${formatDuration(milliseconds)}`);
  showPeak("write-latency", "writeP99", (milliseconds) => `write ${formatLatency(milliseconds)}`);
  showPeak("read-latency", "readP99", (milliseconds) => `read ${formatLatency(milliseconds)}`);
  setContent("busiest-partition", describeBusiestPartition(samples, groupID));
  const values = samples.some((sample) => sample.hasLoad) ? listPeakValues(samples, groupID) : null;
  showHotValues(values, `${prefix}share of the cluster's load`);
}

function renderPage() {
  const current = isStale() ? null : overview;
  const staleMessage = overview ? `Not updating since ${formatDateTime(overview.sample.endTime)}.` : "Not updating.";
  showSummary(current, groupID);
  showAlerts(current ? listAlerts(current) : [`${staleMessage} ${failureMessage}`]);
  if (!overview) return;
  const period = getPeriod();
  const stores = current && !current.isCollectingReports ? current.stores : [];
  getElement("live").ariaPressed = view.endTime === 0;
  setContent("period-end", `until ${formatDateTime(period.endTime)}`);
  showGroups(mapGroupNames(history.samples, overview.groupNames), groupID, view.groupID);
  if (view.endTime) showFigures(period.samples, "peak ");
  else showFigures(current ? [current.sample] : [], "");
  showStores(stores);
  showZones(current?.zones ?? []);
  showOperators(current);
  showEvents(overview);
  drawStoreChart(getElement("store-chart"), stores);
  drawTimeline(period);
}

// The automatic choice of a live view is a group that still exists.
function selectGroup() {
  const { samples } = history;
  const groupNames = mapGroupNames(samples, overview.groupNames);
  if (view.groupID in groupNames) return view.groupID;
  const groupIDs = Object.keys(view.endTime ? groupNames : overview.groupNames).map(Number);
  const values = (view.endTime ? samples : [overview.sample]).flatMap((sample) => sample.values);
  return selectBusiestGroup(samples, values, groupIDs, groupID);
}

async function updatePage() {
  try {
    const latest = await fetchMessage("overview");
    const responseTime = Date.now();
    await history.fetchSamples(view.endTime || latest.sample.endTime);
    if (latest.sample.endTime !== overview?.sample.endTime) arrivalTime = responseTime;
    [overview, failureMessage] = [latest, ""];
    groupID = selectGroup();
  } catch (error) {
    failureMessage = error.message;
  }
  renderPage();
}

function pollNode() {
  updatePage().finally(() => setTimeout(pollNode, pollMilliseconds));
}

async function pollStatements() {
  if (!document.hidden) showStatements(await fetchMessage("statements").catch(() => null));
  setTimeout(pollStatements, statementPollMilliseconds);
}

// Shows the period that ends at endTime, or the live one if that is not in the past.
function showPeriod(endTime, duration = view.duration) {
  changeView({ duration, endTime: endTime < getClusterTime() ? endTime : 0 });
}

getElement("rate-scale").style.background = rateGradient;
getElement("share-scale").style.background = shareGradient;
getElement("duration").value = view.duration / 1000;
getElement("duration").onchange = ({ target }) => changeView({ duration: 1000 * target.value });
getElement("group").onchange = ({ target }) => {
  liveGroupID = Number(target.value);
  changeView({ groupID: liveGroupID });
};
getElement("earlier").onclick = () => showPeriod(getPeriod().endTime - view.duration / 2);
getElement("later").onclick = () => showPeriod(getPeriod().endTime + view.duration / 2);
getElement("live").onclick = () => changeView({ groupID: liveGroupID, endTime: 0 });
for (const canvas of document.querySelectorAll("#timeline canvas")) {
  canvas.ondblclick = ({ offsetX }) => {
    const time = getPeriod().startTime + (view.duration * (offsetX - axisWidth)) / (canvas.clientWidth - axisWidth);
    const duration = view.duration > 900_000 ? 900_000 : 60_000;
    showPeriod(time + duration / 2, duration);
  };
}
addEventListener("hashchange", () => {
  view = readView();
  history = new History(view.duration);
  getElement("duration").value = view.duration / 1000;
  updatePage();
});
addEventListener("resize", () => overview && renderPage());
// A request that hangs must not leave old figures on the page.
setInterval(() => isStale() && renderPage(), pollMilliseconds);
pollNode();
pollStatements();
