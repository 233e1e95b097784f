import { createCard, createElement } from "./dom.js";
import { formatDuration } from "./format.js";

/** @import {Period, Traffic} from "./api.js" */
/** @typedef {{label: string, className: string, getValue: (period: Period) => number | undefined}} Line */

/** A short history fills only the right part of the time axis. */
const MIN_INTERVAL_COUNT = 8;

/** @param {string} tag @param {Record<string, string>} attributes */
function createShape(tag, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return shape;
}

/** Rounds up to a number whose half is also round. @param {number} value @param {number} unitBase */
function roundAxisMaximum(value, unitBase) {
  const unit = unitBase ** Math.floor(Math.log(Math.max(value, 1)) / Math.log(unitBase));
  const magnitude = unit * 10 ** Math.floor(Math.log10(value / unit));
  return 2 * magnitude * Math.ceil(value / magnitude / 2);
}

/**
 * @typedef {object} Axis
 * @property {number[]} ticks Evenly spaced, from the top down.
 * @property {(value: number) => number} getHeight From 0 to 1.
 */

/** @param {number[]} values @returns {Axis} */
export function fitLinearAxis(values, unitBase = 1000) {
  const maximum = roundAxisMaximum(Math.max(0, ...values) || 1, unitBase);
  return { ticks: [maximum, maximum / 2, 0], getHeight: (value) => value / maximum };
}

/** Keeps ordinary values apart beside an outlier. @param {number[]} values Positive. @returns {Axis} */
export function fitLogarithmicAxis(values) {
  const exponents = values.length > 0 ? values.map(Math.log10) : [-3];
  const lowest = Math.floor(Math.min(...exponents));
  const decadeCount = Math.max(Math.ceil(Math.max(...exponents)) - lowest, 2);
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (lowest + decadeCount - index)),
    getHeight: (value) => (Math.log10(value) - lowest) / decadeCount,
  };
}

/**
 * Creates a line plot whose legend shows the latest values, or those under the pointer.
 * @param {string} title @param {Line[]} lines @param {(value: number) => string} formatValue
 * @param {(values: number[]) => Axis} fitAxis
 */
export function createPlot(title, lines, formatValue, fitAxis = fitLinearAxis) {
  /** @type {Traffic} */
  let traffic = { period_seconds: 0, periods: [] };
  let selectedAge = 0;
  const canvas = createShape("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none", role: "img", "aria-label": title });
  const cursor = createShape("path", { class: "cursor" });
  const [valueAxis, timeAxis, legend] = ["value-axis", "time-axis", "legend"].map((className) => createElement("div", className));
  const countIntervals = () => Math.max(traffic.periods.length - 1, MIN_INTERVAL_COUNT);

  /** @param {number} age The number of periods before the latest. */
  function selectPeriod(age) {
    selectedAge = age;
    const period = traffic.periods.at(-1 - age);
    const formatAge = (/** @type {number} */ count) => (count ? `${formatDuration(count * traffic.period_seconds)} ago` : "");
    cursor.setAttribute("d", age ? `M${1 - age / countIntervals()} 0v1` : "");
    timeAxis.replaceChildren(...[formatAge(countIntervals()), formatAge(age), "now"].map((text) => createElement("span", {}, text)));
    legend.replaceChildren(...lines.map(({ label, className, getValue }) => {
      const value = period && getValue(period);
      return createElement("span", className, label, createElement("b", {}, value === undefined ? "–" : formatValue(value)));
    }));
  }

  canvas.onpointerleave = () => selectPeriod(0);
  canvas.onpointermove = (event) => {
    const { right, width } = canvas.getBoundingClientRect();
    selectPeriod(Math.round(((right - event.clientX) / width) * countIntervals()));
  };

  return {
    element: createCard(title, createElement("div", "plot", valueAxis, canvas, timeAxis), legend),
    /** @param {Traffic} newTraffic */
    setTraffic(newTraffic) {
      traffic = newTraffic;
      const series = lines.map((line) => traffic.periods.map(line.getValue).reverse());
      const { ticks, getHeight } = fitAxis(series.flat().filter((value) => value !== undefined));
      const paths = series.map((values, index) => {
        // A missing value is a gap. "h0" makes an isolated value a dot.
        const segments = values.map((value, age) =>
          value === undefined ? "" : `${values[age - 1] === undefined ? "M" : "L"}${1 - age / countIntervals()} ${1 - getHeight(value)}h0`);
        return createShape("path", { class: `line ${lines[index].className}`, d: segments.join("") });
      });
      const gridlines = ticks.map((_, index) => `M0 ${index / (ticks.length - 1)}h1`).join("");
      canvas.replaceChildren(createShape("path", { class: "gridlines", d: gridlines }), cursor, ...paths.reverse());
      valueAxis.replaceChildren(...ticks.map((value) => createElement("span", {}, value ? formatValue(value) : "0")));
      selectPeriod(selectedAge);
    },
  };
}
