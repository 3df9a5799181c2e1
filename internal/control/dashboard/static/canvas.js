// Drawing that the charts share. A period has startTime, endTime and the samples between them.

// The width of the labels to the left of the charts over time.
export const axisWidth = 56;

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

// Returns the function that maps a time to its horizontal position.
export function createTimeScale({ startTime, endTime }, width) {
  return (time) => {
    const fraction = Math.min(1, Math.max(0, (time - startTime) / (endTime - startTime)));
    return axisWidth + fraction * (width - axisWidth);
  };
}

// Shades the parts of a period that none of samples covers.
export function drawGaps(context, period, samples, getX, top, bottom) {
  let left = axisWidth;
  for (const { startTime, endTime } of [...samples, { startTime: period.endTime }]) {
    const gapWidth = getX(startTime) - left;
    context.fillStyle = getColor("gap");
    context.fillRect(left, top, gapWidth, bottom - top);
    if (gapWidth > 50) drawText(context, "no data", left + gapWidth / 2, bottom - 10, "muted", "center");
    left = getX(endTime);
  }
}

// Shows the text that describe(x, y) returns while the pointer is over canvas.
export function attachTooltip(canvas, describe) {
  const tooltip = document.getElementById("tooltip");
  canvas.onpointerleave = () => (tooltip.hidden = true);
  canvas.onpointermove = (event) => {
    tooltip.textContent = describe(event.offsetX, event.offsetY) ?? "";
    tooltip.hidden = tooltip.textContent === "";
    tooltip.style.left = `${Math.max(0, Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 8))}px`;
    tooltip.style.top = `${event.clientY + 14}px`;
  };
}
