// Drawing and formatting that the charts share.

export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

// Returns a cleared context that draws in CSS pixels, and the canvas's size.
export function prepareCanvas(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  context.textBaseline = "middle";
  return { context, width, height };
}

export function drawText(context, text, x, y, color, align = "left") {
  context.fillStyle = getColor(color);
  context.textAlign = align;
  context.fillText(text, x, y);
}

export function drawLine(context, points, color, { lineWidth = 1, dash = [] } = {}) {
  context.beginPath();
  points.forEach(([x, y]) => context.lineTo(x, y));
  Object.assign(context, { strokeStyle: getColor(color), lineWidth, lineJoin: "round" });
  context.setLineDash(dash);
  context.stroke();
}

// The width of the labels to the left of the charts over time.
export const axisWidth = 112;

// Returns the horizontal scale of the charts over time. It ends at the last
// snapshot and grows with the history.
export function createTimeScale(history, width) {
  const minDuration = 15_000;
  const endTime = history.at(-1).time;
  const duration = Math.max(minDuration, endTime - history[0].time);
  return { endTime, duration, getX: (time) => width - ((endTime - time) / duration) * (width - axisWidth) };
}

// Shows the text that describe(x, y) returns while the pointer is over canvas.
export function attachTooltip(canvas, describe) {
  const tooltip = document.getElementById("tooltip");
  canvas.onpointerleave = () => (tooltip.hidden = true);
  canvas.onpointermove = (event) => {
    tooltip.textContent = describe(event.offsetX, event.offsetY) ?? "";
    tooltip.hidden = tooltip.textContent === "";
    tooltip.style.left = `${Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 8)}px`;
    tooltip.style.top = `${event.clientY + 14}px`;
  };
}

export function formatNumber(number) {
  return Math.round(number).toLocaleString("en-US");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}
