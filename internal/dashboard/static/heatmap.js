// The heat map: time runs to the right and the hash space downward. One value
// has no width in the hash space, so each hot value gets a magnified strip in
// which the position is the hash of the second column. A strip is coloured by
// the share of the whole value, which a split does not change.

import { attachTooltip, axisWidth, createTimeScale, drawLine, drawText, formatBytes, formatCount, formatNumber, getColor, prepareCanvas } from "./canvas.js";

const hashDigitCount = 16;
const maxMagnifiedCount = 4;
const markerHeight = 18;
const rateColors = [[18, 25, 46], [38, 62, 130], [74, 111, 196], [176, 206, 255]];
const shareColors = [[34, 27, 38], [128, 52, 52], [228, 96, 52], [255, 148, 71]];
const fullShare = 0.35;

export const rateGradient = formatGradient(rateColors);
export const shareGradient = formatGradient(shareColors);

function formatGradient(colors) {
  return `linear-gradient(to right, ${colors.map((color) => `rgb(${color})`)})`;
}

function interpolateColor(colors, fraction) {
  const position = Math.min(0.999, fraction) * (colors.length - 1);
  const [low, high] = colors.slice(Math.floor(position));
  return `rgb(${low.map((channel, index) => channel + (high[index] - channel) * (position % 1))})`;
}

function getFirstHash(boundary) {
  return boundary.slice(0, hashDigitCount).padEnd(hashDigitCount, "0");
}

function getHashFraction(digits) {
  return parseInt(digits.slice(0, 8).padEnd(8, "0"), 16) / 2 ** 32;
}

// Returns the labels of the most recently highlighted values, by first hash.
function findMagnifiedValues(history) {
  const labels = new Map();
  for (const snapshot of history.toReversed()) {
    for (const value of snapshot.hotValues) {
      const hash = getFirstHash(value.prefix);
      if (value.isHighlighted && value.groupID === snapshot.groupID && !labels.has(hash) && labels.size < maxMagnifiedCount) {
        labels.set(hash, value.label);
      }
    }
  }
  return labels;
}

function createHashScale(hashes, top, height) {
  const stripHeight = height * Math.min(0.42, 0.64 / Math.max(1, hashes.length));
  const getY = (boundary) => {
    const firstHash = getFirstHash(boundary);
    let y = top + getHashFraction(firstHash) * (height - stripHeight * hashes.length);
    for (const hash of hashes) {
      if (hash < firstHash) y += stripHeight;
      if (hash === firstHash) y += stripHeight * getHashFraction(boundary.slice(hashDigitCount));
    }
    return y;
  };
  return { getY, stripHeight };
}

// The brightest colour is at least several times the mean, so that even traffic
// does not look hot.
function findMaximumRate(history) {
  let maximum = 50;
  for (const { bands } of history) {
    const rates = bands.map((band) => band.requestsPerSecond);
    maximum = Math.max(maximum, ...rates, (3 * rates.reduce((sum, rate) => sum + rate, 0)) / Math.max(1, rates.length));
  }
  return maximum;
}

function drawStripLabel(context, label, top, height) {
  const x = axisWidth - 8;
  drawLine(context, [[x + 4, top + 1], [x, top + 1], [x, top + height - 1], [x + 4, top + height - 1]], "hot", { lineWidth: 1.5 });
  while (label.length > 1 && context.measureText(label).width > x - 8) {
    label = `${label.slice(0, Math.min(40, label.length - 2))}…`;
  }
  drawText(context, label, x - 6, top + height / 2, "hot", "right");
}

function drawEventMarkers(context, events, timeScale, height) {
  let labelEnd = 0;
  let lastMark;
  for (const event of events) {
    const x = timeScale.getX(event.time);
    if (x < axisWidth || x > timeScale.getX(timeScale.endTime)) continue;
    if (event.kind !== "split") {
      drawLine(context, [[x, markerHeight - 7], [x, markerHeight - 2]], event.kind === "merge" ? "write" : "read");
      lastMark = { x, kind: event.kind };
    } else if (x - 30 > labelEnd) {
      drawLine(context, [[x, 2], [x, height]], "text", { dash: [3, 3] });
      drawText(context, "split", x - 5, 7, "text", "right");
      labelEnd = x;
    }
  }
  if (lastMark?.x > labelEnd) {
    drawText(context, lastMark.kind === "merge" ? "merges" : "moves", lastMark.x + 6, markerHeight - 6, lastMark.kind === "merge" ? "write" : "read");
  }
}

// Draws the history of one table group and returns the rate of the brightest colour.
export function drawHeatMap(canvas, history, events) {
  const { context, width, height } = prepareCanvas(canvas);
  const timeScale = createTimeScale(history, width);
  const { groupID } = history.at(-1);
  const snapshots = history.filter((snapshot) => snapshot.groupID === groupID);
  const magnified = findMagnifiedValues(snapshots);
  const { getY, stripHeight } = createHashScale([...magnified.keys()], markerHeight, height - markerHeight);
  const maximumRate = findMaximumRate(snapshots);

  const drawColumn = ({ bands, hotValues }, left, right) => {
    const fillRow = (color, top, bottom) => {
      context.fillStyle = color;
      // Columns overlap by a pixel, so that fractional zoom leaves no seams.
      context.fillRect(left - 1, top, right - left + 1, bottom - top >= 4 ? bottom - top - 1 : bottom - top);
    };
    const tops = [...bands.map((band) => Math.round(getY(band.start))), height];
    bands.forEach((band, index) => fillRow(interpolateColor(rateColors, band.requestsPerSecond / maximumRate), tops[index], tops[index + 1]));
    for (const hash of magnified.keys()) {
      const share = hotValues.find((value) => value.groupID === groupID && getFirstHash(value.prefix) === hash)?.share ?? 0;
      const [stripTop, stripBottom] = [getY(hash), getY(hash) + stripHeight].map(Math.round);
      const edges = [stripTop, ...tops.filter((top) => top > stripTop && top < stripBottom), stripBottom];
      fillRow(getColor("page"), stripTop, stripBottom);
      edges.slice(1).forEach((bottom, index) => {
        const gap = bottom - edges[index] >= 8 && bottom < stripBottom ? 1 : 0;
        fillRow(interpolateColor(shareColors, share / fullShare), edges[index], bottom - gap);
      });
    }
  };

  context.fillStyle = getColor("page");
  context.fillRect(axisWidth, markerHeight, width, height);
  // A column per pixel or two bounds the work for a long history.
  let right = width;
  for (let index = history.length - 1; index > 0; index--) {
    const left = Math.round(timeScale.getX(history[index - 1].time));
    if (right - left < 2) continue;
    if (history[index].groupID === groupID) drawColumn(history[index], left, right);
    right = left;
  }
  for (const [hash, label] of magnified) {
    drawStripLabel(context, label, getY(hash), stripHeight);
  }
  drawEventMarkers(context, events.filter((event) => event.groupID === groupID && !event.error && event.kind !== "schema"), timeScale, height);
  drawText(context, "hash 00…", axisWidth - 14, markerHeight + 6, "muted", "right");
  drawText(context, "ff…", axisWidth - 14, height - 6, "muted", "right");

  attachTooltip(canvas, (x, y) => {
    const band = snapshots.find((snapshot) => timeScale.getX(snapshot.time) >= x)?.bands.findLast((other) => getY(other.start) <= y);
    if (!band || x < timeScale.getX(history[0].time)) return null;
    const note = band.partitionCount > 1 ? `, the busiest of ${formatCount(band.partitionCount, "partition")}` : "";
    return `p${band.partitionID}${note}\n${formatNumber(band.requestsPerSecond)} requests/s\n${formatBytes(band.sizeBytes)}, led by store ${band.leaderStoreID}`;
  });
  return maximumRate;
}
