// The headline, the totals and the alerts. They describe the present; overview is null if that is unknown.

import { isHighlighted, isRunning } from "./data.js";
import { createElement, setContent, setRows } from "./dom.js";
import { formatCount, formatNumber, formatShare, formatTime } from "./format.js";

export function describeSpread(value) {
  return `${formatCount(value.partitionCount, "partition")} on ${formatCount(value.storeCount, "store")}`;
}

function describeValue(value) {
  let outcome = `, all in ${describeSpread(value)}.`;
  if (value.partitionCount > 1) outcome = `. It is split into ${describeSpread(value)}.`;
  if (value.isUnsplittable) outcome = ". It is a whole partition key and cannot be split.";
  return [createElement("b", "", value.label), ` has ${formatShare(value.share)} of the load${outcome}`];
}

function describeCluster(overview, groupID) {
  if (!overview) return ["The cluster's state is unknown."];
  const { sample, stores, groupNames, partitionCount } = overview;
  if (overview.isCollectingReports) return ["The controller is collecting the stores' reports."];
  if (!stores.some(isRunning)) return ["No store is running."];
  if (sample.unavailableCount > 0) {
    return [`${formatNumber(sample.unavailableCount)} of ${formatCount(partitionCount, "partition")} cannot serve.`];
  }
  if (!(groupID in groupNames)) return ["No tables yet."];
  const highlighted = sample.values.filter(isHighlighted);
  const hottest = highlighted.find((value) => value.groupId === groupID);
  if (hottest) return describeValue(hottest);
  if (highlighted.length > 0) {
    return [`No value of ${groupNames[groupID]} is hot. See ${groupNames[highlighted[0].groupId]}.`];
  }
  if (sample.writesPerSecond + sample.readsPerSecond > 0) return ["No value is hot."];
  const isHealthy = overview.downNodes.length === 0 && sample.errorsPerSecond === 0;
  return [isHealthy ? "The cluster is idle." : "No request reaches the stores."];
}

export function showSummary(overview, groupID) {
  const sample = overview?.sample;
  const stores = overview && !overview.isCollectingReports && overview.stores;
  setContent("headline", ...describeCluster(overview, groupID));
  setContent("write-rate", sample?.hasLoad ? formatNumber(sample.writesPerSecond) : "–");
  setContent("read-rate", sample?.hasLoad ? formatNumber(sample.readsPerSecond) : "–");
  setContent("partition-count", overview ? formatNumber(overview.partitionCount) : "–");
  setContent("store-count", stores ? `${stores.filter(isRunning).length}/${stores.length}` : "–");
}

export function listAlerts({ sample, underReplicatedCount, downNodes, stores }) {
  const describePartitions = (count, problem) => (count > 0 ? [`${formatCount(count, "partition")} ${problem}`] : []);
  const nodes = ["controller", "store", "router"].flatMap((kind) => downNodes.filter((node) => node.kind === kind));
  return [
    ...describePartitions(sample.unavailableCount, "without a leader or a majority of working replicas"),
    ...describePartitions(underReplicatedCount, "with a missing replica"),
    ...(nodes.length > 1 ? [`${formatNumber(nodes.length)} nodes are down:`] : []),
    ...nodes.map((node) => `${node.name} is down since ${formatTime(node.downUnixNanoseconds / 1e6)}`),
    ...stores.filter((store) => isRunning(store) && store.slowReason)
      .map((store) => `store ${store.storeId} at ${store.address} is slow: ${store.slowReason}`),
  ];
}

export function showAlerts(messages) {
  setRows("alert", messages.map((message) => createElement("li", "", message)));
  document.getElementById("alert").hidden = messages.length === 0;
}
