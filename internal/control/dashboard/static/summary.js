// The headline, the totals and the alerts. They describe the present; overview is null if that is unknown.

import { isHighlighted, isRunning } from "./data.js";
import { createElement, setContent, setRows } from "./dom.js";
import { formatCount, formatDateTime, formatNumber, formatShare } from "./format.js";

// The headline reports failures from this share of the requests.
const minFailureShare = 0.1;
const maxListedGroupCount = 8;
const maxFeedLagNanoseconds = 10e9;

export function describeSpread(value) {
  return `${formatCount(value.partitionCount, "partition")} on ${formatCount(value.storeCount, "store")}`;
}

function describeValue(value) {
  let outcome = `, all in ${describeSpread(value)}.`;
  if (value.partitionCount > 1) outcome = `. It is split into ${describeSpread(value)}.`;
  if (value.isUnsplittable) outcome = ". It is a whole partition key and cannot be split.";
  return [createElement("b", "", value.label), ` has ${formatShare(value.share)} of the load${outcome}`];
}

// A split cannot spread a value whose load is mostly on one whole partition key.
function findCause(value, values) {
  return values.find((other) => other.isUnsplittable && other.groupId === value.groupId &&
    other.hashes.startsWith(value.hashes) && 2 * other.share > value.share) ?? value;
}

function describeCluster(overview, groupID) {
  if (!overview) return ["The cluster's state is unknown."];
  const { sample, stores, groupNames, partitionCount } = overview;
  if (overview.isCollectingReports) return ["The controller is collecting the stores' reports."];
  if (!stores.some(isRunning)) return ["No store is running."];
  if (sample.unavailableCount > 0) {
    return [`${formatNumber(sample.unavailableCount)} of ${formatCount(partitionCount, "partition")} cannot serve.`];
  }
  const requestRate = sample.writesPerSecond + sample.readsPerSecond;
  if (sample.errorsPerSecond > minFailureShare * requestRate) {
    return [`${formatCount(Math.ceil(sample.errorsPerSecond), "failed statement")} a second.`];
  }
  if (Object.keys(groupNames).length === 0) return ["No tables yet."];
  const highlighted = sample.values.filter(isHighlighted);
  const hottest = highlighted.find((value) => value.groupId === groupID);
  if (hottest) return describeValue(findCause(hottest, sample.values));
  if (highlighted.length > 0) {
    return [`No value of ${groupNames[groupID] ?? "the dropped table"} is hot. See ${groupNames[highlighted[0].groupId]}.`];
  }
  if (requestRate + sample.readP99 + sample.writeP99 > 0) return ["No value is hot."];
  const { downNodes, runningStatementCount } = overview;
  if (runningStatementCount > 0) return [`${formatCount(runningStatementCount, "statement")} ${runningStatementCount > 1 ? "are" : "is"} running.`];
  if (downNodes.length === 0) return ["The cluster is idle."];
  return [`The cluster is idle, and ${downNodes.length > 1 ? `${downNodes.length} nodes are` : `${downNodes[0].name} is`} down.`];
}

export function showSummary(overview, groupID) {
  const sample = overview?.sample;
  const stores = overview && !overview.isCollectingReports && overview.stores;
  setContent("headline", ...describeCluster(overview, groupID));
  setContent("write-rate", sample?.hasLoad ? formatNumber(sample.writesPerSecond) : "–");
  setContent("read-rate", sample?.hasLoad ? formatNumber(sample.readsPerSecond) : "–");
  setContent("error-rate", sample ? formatNumber(sample.errorsPerSecond) : "–");
  setContent("partition-count", overview ? formatNumber(overview.partitionCount) : "–");
  setContent("store-count", stores ? `${stores.filter(isRunning).length}/${stores.length}` : "–");
  document.getElementById("feed").hidden = !overview?.feed;
  setContent("feed-lag", overview?.feed ? formatFeedLag(overview.feed) : "–");
}

function formatFeedLag({ lagNanoseconds }) {
  return `${(Math.max(lagNanoseconds, 0) / 1e9).toFixed(1)} s`;
}

function describeFeed(feed, isCollectingReports) {
  if (!feed) return [];
  if (feed.lagNanoseconds <= maxFeedLagNanoseconds) return feed.collector || isCollectingReports ? [] : ["the change feed has no collector"];
  const cause = feed.collector ? feed.collectorError : "no collector is running";
  return [`the change feed is ${formatFeedLag(feed)} behind${cause && `: ${cause}`}`];
}

function describeDownZone({ name, storeCount, runningCount, rebuildDelayNanoseconds }, now) {
  const rebuild = rebuildDelayNanoseconds > 0 ? `; its replicas are kept until ${formatDateTime(now + rebuildDelayNanoseconds / 1e6)}` : "";
  return `zone ${name} is down, with ${runningCount} of ${formatCount(storeCount, "store")} running${rebuild}`;
}

export function listAlerts({
  sample, underReplicatedCount, storeRiskCount, zoneRiskCount, unavailableGroups, zones, downNodes, stores, feed, isCollectingReports,
}) {
  const names = unavailableGroups.slice(0, maxListedGroupCount).join(", ") + (unavailableGroups.length > maxListedGroupCount ? ", …" : "");
  const describePartitions = (count, problem) => (count > 0 ? [`${formatCount(count, "partition")} ${problem}`] : []);
  const nodes = ["controller", "store", "router"].flatMap((kind) => downNodes.filter((node) => node.kind === kind));
  return [
    ...describePartitions(sample.unavailableCount, `${names && `of ${names} `}without a leader or a majority of working replicas`),
    ...zones.filter((zone) => zone.isDown).map((zone) => describeDownZone(zone, sample.endTime)),
    ...describePartitions(underReplicatedCount, "with a missing replica"),
    ...describePartitions(storeRiskCount, "would not survive the loss of one more store"),
    ...describePartitions(zoneRiskCount, "would not survive the loss of one more zone"),
    ...(nodes.length > 1 ? [`${formatNumber(nodes.length)} nodes are down:`] : []),
    ...nodes.map((node) => `${node.name} is down since ${formatDateTime(node.downUnixNanoseconds / 1e6)}`),
    ...stores.filter((store) => isRunning(store) && store.slowReason)
      .map((store) => `store ${store.storeId} at ${store.address} is slow: ${store.slowReason}`),
    ...stores.filter((store) => store.fault).map((store) => `store ${store.storeId} at ${store.address} ${store.fault}`),
    ...describeFeed(feed, isCollectingReports),
  ];
}

export function showAlerts(messages) {
  setRows("alert", messages.map((message) => createElement("li", "", message)));
  document.getElementById("alert").hidden = messages.length === 0;
}
