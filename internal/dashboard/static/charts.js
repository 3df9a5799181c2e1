// The line charts and the bars of the stores.

import { attachTooltip, axisWidth, createTimeScale, drawLine, drawText, formatBytes, formatCount, getColor, prepareCanvas } from "./canvas.js";

// Below this mean load, differences between stores are chance.
const minMeanLoad = 20;

export function isRunning(store) {
  return store.state === "up" || store.state === "draining";
}

function getMeanLoad(stores) {
  const running = stores.filter(isRunning);
  return running.reduce((sum, store) => sum + store.load, 0) / Math.max(1, running.length);
}

// Returns the busiest store's load over the mean, or null on an idle cluster.
export function getLoadRatio({ stores }) {
  const meanLoad = getMeanLoad(stores);
  return meanLoad < minMeanLoad ? null : Math.max(...stores.filter(isRunning).map((store) => store.load)) / meanLoad;
}

// series is a list of [color, getValue]; a line is interrupted at null values.
export function drawLineChart(canvas, history, { series, minimum, step, formatValue, hasTimeLabels }) {
  const { context, width, height } = prepareCanvas(canvas);
  const timeScale = createTimeScale(history, width);
  const bottom = height - (hasTimeLabels ? 20 : 7);
  const peak = Math.max(minimum + step, ...series.flatMap(([, getValue]) => history.map((snapshot) => getValue(snapshot) ?? 0)));
  const range = Math.ceil((peak - minimum) / step) * step;
  const getY = (value) => bottom - ((value - minimum) / range) * (bottom - 7);
  for (const value of [minimum, minimum + range / 2, minimum + range]) {
    drawLine(context, [[axisWidth, getY(value)], [width, getY(value)]], "rule");
    drawText(context, formatValue(value), axisWidth - 14, getY(value), "muted", "right");
  }
  if (hasTimeLabels) {
    const interval = timeScale.duration > 60_000 ? 20_000 : 5000;
    for (let age = 0; age <= timeScale.duration; age += interval) {
      drawText(context, age ? `−${age / 1000} s` : "now", timeScale.getX(timeScale.endTime - age), height - 6, "muted", age ? "center" : "right");
    }
  }
  for (const [color, getValue] of series) {
    const segments = [[]];
    for (const snapshot of history) {
      const value = getValue(snapshot);
      if (value == null) segments.push([]);
      else segments.at(-1).push([timeScale.getX(snapshot.time), getY(value)]);
    }
    segments.forEach((points) => drawLine(context, points, color, { lineWidth: 2 }));
  }
}

export function drawStoreChart(canvas, { stores }) {
  const { context, width, height } = prepareCanvas(canvas);
  const left = 36;
  const bottom = height - 18;
  const meanLoad = Math.max(minMeanLoad, getMeanLoad(stores));
  const maximumLoad = Math.max(2 * meanLoad, ...stores.map((store) => store.load));
  const getY = (load) => bottom - (load / maximumLoad) * (bottom - 7);
  const slotWidth = (width - left) / Math.max(1, stores.length);
  const barWidth = slotWidth < 4 ? slotWidth + 0.5 : Math.min(56, slotWidth * 0.76);
  const labelStride = Math.ceil(26 / slotWidth);
  stores.forEach((store, index) => {
    const center = left + (index + 0.5) * slotWidth;
    const fillBar = (color, lowLoad, highLoad) => {
      context.fillStyle = getColor(color);
      context.fillRect(center - barWidth / 2, getY(highLoad), barWidth, Math.max(lowLoad ? 0 : 1, getY(lowLoad) - getY(highLoad)));
    };
    if (isRunning(store)) {
      fillBar("other", 0, store.load - store.hotLoad);
      if (store.hotLoad > 0) fillBar("hot", store.load - store.hotLoad, store.load);
    } else {
      fillBar("error", -maximumLoad / 60, maximumLoad / 20);
    }
    if (index % labelStride === 0) drawText(context, store.id, center, height - 6, "muted", "center");
  });
  drawLine(context, [[left, getY(meanLoad)], [width, getY(meanLoad)]], "text", { dash: [4, 4] });
  drawText(context, "mean", 0, getY(meanLoad), "muted");
  drawText(context, `${(maximumLoad / meanLoad).toFixed(1)}×`, 0, 7, "muted");

  attachTooltip(canvas, (x) => {
    const store = stores[Math.floor((x - left) / slotWidth)];
    return store && `store ${store.id} at ${store.address} is ${store.state}\n${(store.load / meanLoad).toFixed(2)}× the mean load\n` +
      `${formatCount(store.replicaCount, "replica")}, ${formatCount(store.leaderCount, "leader")}, ${formatBytes(store.sizeBytes)}`;
  });
}
