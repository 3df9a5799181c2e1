// The line charts and the bars of the stores.

import {
  attachTooltip, axisWidth, createTimeScale, drawGaps, drawLine, drawText, getColor, prepareCanvas,
} from "./canvas.js";
import { isRunning } from "./data.js";
import { formatBytes, formatCount, formatDateTime, formatNumber, formatTime } from "./format.js";

// Below this mean load, differences between stores are random.
const minMeanLoad = 20;
const timeLabelWidth = 70;
const timeLabelSeconds = [5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200];

function drawTimeLabels(context, { startTime, endTime }, getX, width, y) {
  const minInterval = ((endTime - startTime) * timeLabelWidth) / (width - axisWidth);
  const interval = 1000 * (timeLabelSeconds.find((seconds) => 1000 * seconds >= minInterval) ?? 86_400);
  for (let time = Math.ceil(startTime / interval) * interval; time < endTime; time += interval) {
    const label = formatTime(time).slice(0, interval < 60_000 ? 8 : 5);
    if (getX(time) < width - timeLabelWidth / 2) drawText(context, label, getX(time), y, "muted", "center");
  }
}

// Returns the smallest of 1, 2 or 5 times a power of ten that is at least number.
function roundUpScale(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= number);
}

// series is a list of [name, color, getValue]. A line is interrupted at a null value and between
// samples that are not contiguous. The chart is shaded where no sample isMeasured.
export function drawLineChart(canvas, period, { series, minimum, minRange, formatValue, isMeasured, hasTimeLabels }) {
  const { context, width, height } = prepareCanvas(canvas);
  const { samples } = period;
  const getX = createTimeScale(period, width);
  const [top, bottom] = [7, height - (hasTimeLabels ? 20 : 7)];
  const peak = Math.max(...series.flatMap(([, , getValue]) => samples.map((sample) => getValue(sample) ?? 0)));
  const range = roundUpScale(Math.max(minRange, peak - minimum));
  const getY = (value) => bottom - ((value - minimum) / range) * (bottom - top);
  drawGaps(context, period, samples.filter(isMeasured), getX, top, bottom);
  for (const value of [minimum, minimum + range / 2, minimum + range]) {
    drawLine(context, [[axisWidth, getY(value)], [width, getY(value)]], "rule");
    drawText(context, formatValue(value), axisWidth - 10, getY(value), "muted", "right");
  }
  if (hasTimeLabels) drawTimeLabels(context, period, getX, width, height - 6);
  for (const [, color, getValue] of series) {
    const runs = [];
    for (const sample of samples.filter((other) => getValue(other) !== null)) {
      if (runs.at(-1)?.at(-1).endTime !== sample.startTime) runs.push([]);
      runs.at(-1).push(sample);
    }
    const getPoint = (sample, time = (sample.startTime + sample.endTime) / 2) => [getX(time), getY(getValue(sample))];
    for (const run of runs) {
      const [first, last] = [getPoint(run[0], run[0].startTime), getPoint(run.at(-1), run.at(-1).endTime)];
      drawLine(context, [first, ...run.map((sample) => getPoint(sample)), last], color, { lineWidth: 2 });
    }
  }
  attachTooltip(canvas, (x) => {
    const sample = samples.find(({ startTime, endTime }) => getX(startTime) <= x && x < getX(endTime));
    return sample && [formatDateTime(sample.startTime), ...series.flatMap(([name, , getValue]) =>
      getValue(sample) === null ? [] : [`${name}: ${formatValue(getValue(sample))}`])].join("\n");
  });
}

export function describeStore(store) {
  const state = isRunning(store) && store.slowReason ? `slow: ${store.slowReason}` : store.state;
  const details = [formatCount(store.replicaCount, "replica"), formatBytes(store.sizeBytes)];
  if (store.zone) details.unshift(`zone ${store.zone}`);
  if (isRunning(store)) details.push(formatCount(store.leaderCount, "leader"), `load ${formatNumber(store.load)}`);
  return [`store ${store.storeId} at ${store.address} is ${state}`, details.join(", ")];
}

export function drawStoreChart(canvas, stores) {
  const { context, width, height } = prepareCanvas(canvas);
  const [left, bottom] = [36, height - 18];
  const running = stores.filter(isRunning);
  const meanLoad = running.reduce((sum, store) => sum + store.load, 0) / Math.max(1, running.length);
  const maximumLoad = Math.max(2 * meanLoad, 2 * minMeanLoad, ...stores.map((store) => store.load));
  const getY = (load) => bottom - (load / maximumLoad) * (bottom - 7);
  const slotWidth = (width - left) / Math.max(1, stores.length);
  const barWidth = slotWidth < 4 ? slotWidth + 0.5 : Math.min(56, slotWidth * 0.76);
  const labelStride = Math.ceil((context.measureText(stores.at(-1)?.storeId).width + 8) / slotWidth);
  stores.forEach((store, index) => {
    const center = left + (index + 0.5) * slotWidth;
    const fillBar = (color, lowLoad, highLoad) => {
      const barHeight = Math.max(lowLoad ? 0 : 1, getY(lowLoad) - getY(highLoad));
      context.fillStyle = getColor(color);
      context.fillRect(center - barWidth / 2, getY(highLoad), barWidth, barHeight);
    };
    if (isRunning(store)) {
      fillBar("other", 0, store.load - store.hotLoad);
      if (store.hotLoad > 0) fillBar("hot", store.load - store.hotLoad, store.load);
    } else {
      fillBar("error", -maximumLoad / 60, maximumLoad / 20);
    }
    if (index % labelStride === 0) drawText(context, store.storeId, center, height - 6, "muted", "center");
  });
  if (meanLoad > minMeanLoad) {
    drawLine(context, [[left, getY(meanLoad)], [width, getY(meanLoad)]], "text", { dash: [4, 4] });
    drawText(context, "mean", 0, getY(meanLoad), "muted");
    drawText(context, `${(maximumLoad / meanLoad).toFixed(1)}×`, 0, 7, "muted");
  }
  attachTooltip(canvas, (x) => {
    const store = stores[Math.floor((x - left) / slotWidth)];
    return store && describeStore(store).join("\n");
  });
}
