// Text formats that the charts and the panels share.

export function formatNumber(number) {
  return Math.round(number).toLocaleString("en-US");
}

export function formatCompactNumber(number) {
  return number.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

export function formatDuration(milliseconds) {
  return milliseconds < 1000 ? `${formatCompactNumber(milliseconds)} ms` : `${formatCompactNumber(milliseconds / 1000)} s`;
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatShare(share) {
  return `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${unit}`;
}

export function formatTime(unixMilliseconds) {
  return new Date(unixMilliseconds).toLocaleTimeString("en-GB");
}

// For example "2027-01-08 09:59:50 UTC", in the browser's time zone.
export function formatDateTime(unixMilliseconds) {
  const date = new Date(unixMilliseconds);
  const time = date.toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", second: "2-digit", timeZoneName: "short" });
  return `${date.toLocaleDateString("sv-SE")} ${time}`;
}
