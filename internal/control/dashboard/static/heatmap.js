// The heat map: time runs to the right and the hash space downward. One value
// has no width in the hash space, so each hot value gets a magnified strip with
// a stripe for each of its partitions. A strip is coloured by the share of the
// whole value, which a split does not change.

import {
  attachTooltip, axisWidth, createTimeScale, drawGaps, drawLine, drawText, getColor, prepareCanvas,
} from "./canvas.js";
import { getEventTime, isHighlighted, listPeakValues } from "./data.js";
import { formatCount, formatDateTime, formatNumber, formatShare } from "./format.js";

const positionCount = 2 ** 16;
// As in package loadhistory.
const maxSampledGroupCount = 16;
const maxMagnifiedCount = 4;
const markerHeight = 18;
const pointerRadius = 3;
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

// Returns the strips of the hottest values, and the function that maps a band's start to its top.
function layOutStrips(samples, groupID, height) {
  const highlighted = samples.map(({ values }) => ({ values: values.filter(isHighlighted) }));
  const values = listPeakValues(highlighted, groupID).slice(0, maxMagnifiedCount);
  values.sort((a, b) => (a.hashes < b.hashes ? -1 : 1));
  const stripHeight = height * Math.min(0.42, 0.64 / Math.max(1, values.length));
  const getTop = (position, stripCount) => Math.round(
    markerHeight + (position / positionCount) * (height - stripHeight * values.length) + stripHeight * stripCount);
  const strips = values.map(({ hashes, label }, index) => {
    const position = parseInt(hashes.slice(0, 4).padEnd(4, "0"), 16);
    return { hashes, label, position, top: getTop(position, index), bottom: getTop(position, index + 1) };
  });
  return { strips, getY: (position) => getTop(position, strips.filter((strip) => strip.position < position).length) };
}

// The brightest colour is at least several times the mean, so that even traffic
// does not look hot.
function findMaximumRate(groups) {
  const getMean = (rates) => rates.reduce((sum, rate) => sum + rate, 0) / Math.max(1, rates.length);
  return Math.max(50, ...groups.map(({ bandRates }) => Math.max(...bandRates, 3 * getMean(bandRates))));
}

// A label that is too long loses its middle, because keys such as UUIDs may differ at either end.
function drawStripLabel(context, { label, top, bottom }, width) {
  const x = axisWidth - 6;
  drawLine(context, [[x + 4, top + 1], [x, top + 1], [x, bottom - 1], [x + 4, bottom - 1]], "hot", { lineWidth: 1.5 });
  let text = label;
  const characters = [...new Intl.Segmenter().segment(label)].map(({ segment }) => segment);
  for (let count = characters.length >> 1; count > 0 && context.measureText(text).width > width - axisWidth - 16; count--) {
    text = `${characters.slice(0, count).join("")}…${characters.slice(-count).join("")}`;
  }
  context.fillStyle = getColor("page");
  context.fillRect(axisWidth + 3, top + 3, context.measureText(text).width + 8, 16);
  drawText(context, text, axisWidth + 7, top + 11, "hot");
}

function drawEventMarkers(context, { samples, startTime, endTime }, groupID, getX, height) {
  let labelEnd = 0;
  for (const sample of samples) {
    if (sample.moveCount > 0) {
      const y = markerHeight - 3;
      drawLine(context, [[getX(sample.startTime), y], [getX(sample.endTime), y]], "read", { lineWidth: 3 });
    }
    for (const event of sample.events) {
      const time = getEventTime(event);
      if (event.kind !== "split" || event.groupId !== groupID || time < startTime || time > endTime) continue;
      if (getX(time) - 30 < labelEnd) continue;
      labelEnd = getX(time);
      drawLine(context, [[labelEnd, 2], [labelEnd, height]], "text", { dash: [3, 3] });
      drawText(context, "split", labelEnd - 5, 6, "text", "right");
    }
  }
}

function describeStripe({ bandStarts, bandRates, busiestPartitions }, getDistance, isAbove) {
  const index = bandStarts.findLastIndex(isAbove);
  const findBand = (position) => bandStarts.findLastIndex((start) => start <= position);
  // A stripe can be thinner than the pointer is exact.
  const busiest = busiestPartitions.find(({ start, rate }) =>
    rate === bandRates[findBand(start)] && (findBand(start) === index || getDistance(start) <= pointerRadius));
  if (!busiest) return `${formatNumber(bandRates[index] ?? 0)} requests/s on the stripe's busiest partition`;
  return describePartition(busiest);
}

function describePartition({ rate, partitionId, voterStoreIds, leaderStoreId }) {
  return `${formatNumber(rate)} requests/s on p${partitionId}\nstores ${voterStoreIds.join(", ")}; store ${leaderStoreId} leads`;
}

// A sample has only the busiest groups. If the last of those is idle, so are the omitted ones.
function findGroupLoad({ groups }, groupID) {
  const idleGroup = { bandStarts: [0], bandRates: [0], busiestPartitions: [] };
  return groups.find((group) => group.groupId === groupID) ??
    (groups.length === maxSampledGroupCount && groups.at(-1).requestsPerSecond === 0 ? idleGroup : undefined);
}

// Returns the text for the busiest partition of one table group in samples, or why some lack that group.
export function describeBusiestPartition(samples, groupID) {
  const groups = samples.map((sample) => findGroupLoad(sample, groupID));
  const [busiest] = groups.flatMap((group) => group?.busiestPartitions ?? []).sort((a, b) => b.rate - a.rate);
  const isOmitted = samples.some((sample, index) => !groups[index] && sample.groups.length === maxSampledGroupCount);
  return [
    busiest && `busiest: ${describePartition(busiest).replace("\n", ", ")}`,
    isOmitted && `only the ${maxSampledGroupCount} busiest table groups have data`,
  ].filter(Boolean).join("; ");
}

// Draws one table group and returns the rate of the brightest colour.
export function drawHeatMap(canvas, period, groupID) {
  const { context, width, height } = prepareCanvas(canvas);
  const getX = createTimeScale(period, width);
  const findGroup = (sample) => findGroupLoad(sample, groupID);
  const findValue = ({ values }, { hashes }) =>
    values.find((value) => value.groupId === groupID && value.hashes === hashes);
  const samples = period.samples.filter(findGroup);
  const { strips, getY } = layOutStrips(samples, groupID, height - markerHeight);
  const maximumRate = findMaximumRate(samples.map(findGroup));

  for (const sample of samples) {
    // Whole device pixels leave no seams between columns at a fractional zoom.
    const left = Math.floor(getX(sample.startTime) * devicePixelRatio) / devicePixelRatio;
    const right = Math.ceil(getX(sample.endTime) * devicePixelRatio) / devicePixelRatio;
    const fillRow = (color, top, bottom, isSeparated = bottom - top >= 4) => {
      context.fillStyle = color;
      context.fillRect(left, top, right - left, bottom - top - (isSeparated ? 1 : 0));
    };
    const { bandStarts, bandRates } = findGroup(sample);
    const tops = [...bandStarts.map(getY), height];
    fillRow("black", markerHeight, height, false);
    bandRates.forEach((rate, index) => {
      fillRow(interpolateColor(rateColors, rate / maximumRate), tops[index], tops[index + 1]);
    });
    for (const strip of strips) {
      const { share = 0, partitionCount = 1 } = findValue(sample, strip) ?? {};
      const stripeCount = Math.min(partitionCount, strip.bottom - strip.top);
      const getEdge = (index) => Math.round(strip.top + ((strip.bottom - strip.top) * index) / stripeCount);
      fillRow("black", strip.top, strip.bottom, false);
      for (let index = 0; index < stripeCount; index++) {
        fillRow(interpolateColor(shareColors, share / fullShare), getEdge(index), getEdge(index + 1));
      }
    }
  }
  drawGaps(context, period, samples, getX, markerHeight, height);
  drawEventMarkers(context, period, groupID, getX, height);
  strips.forEach((strip) => drawStripLabel(context, strip, width));
  drawText(context, "00…", axisWidth - 10, markerHeight + 6, "muted", "right");
  drawText(context, "ff…", axisWidth - 10, height - 6, "muted", "right");

  attachTooltip(canvas, (x, y) => {
    const sample = samples.find(({ startTime, endTime }) => getX(startTime) <= x && x < getX(endTime));
    if (!sample) return null;
    const time = formatDateTime(sample.startTime);
    if (y < markerHeight) return `${time}\n${formatNumber(sample.moveCount)} moves and merges`;
    const strip = strips.find(({ top, bottom }) => top <= y && y < bottom);
    const value = strip && findValue(sample, strip);
    if (strip) {
      return value && `${time}\n${value.label}\n` +
        `${formatShare(value.share)} of the load in ${formatCount(value.partitionCount, "partition")}`;
    }
    return `${time}\n${describeStripe(findGroup(sample), (start) => Math.abs(getY(start) - y), (start) => getY(start) <= y)}`;
  });
  return maximumRate;
}
