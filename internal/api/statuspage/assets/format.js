const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
/** Exceeds the error of a floating-point product such as 100 * 0.29. */
const ROUNDING_ERROR = 1e-12;
const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const fractionFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** @param {number} value */
export const formatNumber = (value) => (value < 100 ? fractionFormat : integerFormat).format(value);

/** @param {number} count @param {string} noun */
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} fraction */
export const formatPercent = (fraction) => `${Math.floor(100 * fraction + ROUNDING_ERROR || 0)}%`;

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 1) return `${formatNumber(seconds * 1000)} ms`;
  return seconds < 120 ? `${formatNumber(seconds)} s` : `${formatNumber(seconds / 60)} min`;
}

/** @param {string} timestamp */
export const formatTime = (timestamp) => new Date(timestamp).toLocaleString();
