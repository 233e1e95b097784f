import { fetchTraffic } from "./api.js";
import { getNodeState } from "./cluster.js";
import { createBadge, createBar, createCard, createElement, createNote, formatLocation, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatNumber } from "./format.js";
import { createLoadCards } from "./load.js";
import { createPlot, fitLinearAxis, fitLogarithmicAxis } from "./plot.js";

/** @import {Figure, Problem, Status} from "./api.js" */
/** @import {Severity, View} from "./dom.js" */

/** The problems with which requests fail. */
const CRITICAL_CODES = ["shards_unavailable", "too_few_hosts", "content_lost"];
const MAX_PROBLEMS_PER_CODE = 3;

/** @param {Status} status @returns {{label: string, severity: Severity}} */
export function getHealthState({ healthy, problems }) {
  if (healthy) return { label: "Healthy", severity: "good" };
  const isCritical = problems.some((problem) => CRITICAL_CODES.includes(problem.code));
  return { label: formatCount(problems.length, "problem"), severity: isCritical ? "critical" : "warning" };
}

/** @param {Problem} problem */
function createProblem({ message, action }) {
  const parts = action.split("`").map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
  return createElement("li", {}, createElement("p", "message", message), createElement("p", {}, ...parts));
}

/** @param {Status} status */
function createHealthCard(status) {
  const { label, severity } = getHealthState(status);
  const items = [...Map.groupBy(status.problems, (problem) => problem.code)].flatMap(([code, problems]) => {
    const [shown, omittedCount] = [problems.slice(0, MAX_PROBLEMS_PER_CODE).map(createProblem), problems.length - MAX_PROBLEMS_PER_CODE];
    if (omittedCount <= 0) return shown;
    return [...shown, createProblem({ code, message: `${formatNumber(omittedCount)} more of this kind`, action: "run `dedupvol status` for the full list" })];
  });
  const summary = `${formatCount(status.nodes.length, "node")} · ${formatCount(status.shards.length, "shard")} · cluster ${status.cluster_id}`;
  return createElement("section", `card health ${severity}`, createElement("h2", {}, label), createNote(summary), createElement("ul", {}, ...items),
    createElement("p", "muted outdated", "These are the last known problems. A newer status has not arrived yet."));
}

/** @param {Figure} figure */
const createFigureCard = ({ label, value, note = "", warning }) =>
  createCard(label, createElement("p", warning ? "figure warning" : "figure", value), createNote(note));

/** @param {Status} status */
function createFigureCards(status) {
  const figures = status.summary.filter(({ name, bytes }) => bytes === undefined && name !== "version");
  const cards = figures.map((figure) =>
    (figure.name === "repair" ? createRepairCard(figure, status) : createFigureCard(figure)));
  return createElement("div", "columns figures", ...cards);
}

/** @param {Status} status */
function createSpaceCard({ summary }) {
  const figures = summary.filter(({ bytes }) => bytes !== undefined);
  const maximum = Math.max(...figures.map(({ bytes = 0 }) => bytes));
  const cells = figures.flatMap(({ label, value, note = "", bytes = 0 }) => [
    createElement("span", "muted", label), createBar(bytes / maximum),
    createElement("b", "number", value), createElement("span", "muted note", note),
  ]);
  return createCard("Space", createElement("div", "sizes", ...cells));
}

/** @param {Status} status */
function createNodeCard({ nodes, summary }) {
  const versions = summary.filter(({ name }) => name === "version")
    .map(({ label, value }) => createNote(`${label} ${value}`));
  const cells = nodes.map((node) => {
    const { label, severity } = getNodeState(node);
    return createElement("a", { className: severity, title: `${node.host}: ${label}`, href: formatLocation("nodes", { filter: node.id }), tabIndex: -1 });
  });
  const counts = [...Map.groupBy(nodes.map(getNodeState), (state) => state.label)].map(([label, states]) =>
    createElement("a", { href: formatLocation("nodes", { filter: label }) }, createBadge({ ...states[0], label: `${formatNumber(states.length)} ${label}` })));
  return createCard("Nodes", createElement("div", nodes.length > 60 ? "node-map dense" : "node-map", ...cells), createElement("div", "toolbar", ...counts, ...versions));
}

/** The longest repair queue since it was last empty, from which progress is measured. */
let repairPeak = { queuedCount: 0, copiedBytes: 0, time: 0 };

/** @param {Figure} figure @param {Status} status */
function createRepairCard(figure, { repair_queued_count: queuedCount, repair_copied_bytes: copiedBytes }) {
  const time = performance.now() / 1000;
  if (queuedCount === 0 || queuedCount >= repairPeak.queuedCount || copiedBytes < repairPeak.copiedBytes) repairPeak = { queuedCount, copiedBytes, time };
  if (queuedCount === 0) return createFigureCard(figure);
  const [doneCount, seconds] = [repairPeak.queuedCount - queuedCount, time - repairPeak.time];
  const note = doneCount === 0 ? "no progress measured yet"
    : `${formatBytes((copiedBytes - repairPeak.copiedBytes) / seconds)}/s · about ${formatDuration(Math.ceil((queuedCount * seconds) / doneCount))} left`;
  const card = createFigureCard(figure);
  card.append(createBar(doneCount / repairPeak.queuedCount, "good"), createNote(note));
  return card;
}

const createPlots = () => [
  createPlot("Requests per second", [
    { label: "Reads", className: "reads", getValue: ({ reads }) => reads.requests_per_second },
    { label: "Writes", className: "writes", getValue: ({ writes }) => writes.requests_per_second },
    { label: "Errors", className: "critical", getValue: ({ reads, writes }) => reads.errors_per_second + writes.errors_per_second },
  ], formatNumber),
  createPlot("Throughput", [
    { label: "Reads", className: "reads", getValue: ({ reads }) => reads.bytes_per_second },
    { label: "Writes", className: "writes", getValue: ({ writes }) => writes.bytes_per_second },
  ], (rate) => `${formatBytes(rate)}/s`, (rates) => fitLinearAxis(rates, 1024)),
  createPlot("Latency", [
    { label: "Read p99", className: "reads", getValue: ({ reads }) => reads.p99_seconds },
    { label: "Write p99", className: "writes", getValue: ({ writes }) => writes.p99_seconds },
    { label: "Read p50", className: "reads dashed", getValue: ({ reads }) => reads.p50_seconds },
    { label: "Write p50", className: "writes dashed", getValue: ({ writes }) => writes.p50_seconds },
  ], formatDuration, fitLogarithmicAxis),
];

/** @returns {View} */
export function createOverview() {
  const [summary, plotRow, load, details] = ["rows", "columns", "rows", "columns"].map((className) => createElement("div", className));
  const plots = createPlots();
  return {
    element: createElement("div", "rows", summary, plotRow, load, details),
    async update(status) {
      updateChildren(summary, createHealthCard(status), createFigureCards(status));
      updateChildren(load, ...createLoadCards(status));
      updateChildren(details, createSpaceCard(status), createNodeCard(status));
      try {
        const traffic = await fetchTraffic();
        for (const plot of plots) plot.setTraffic(traffic);
        updateChildren(plotRow, ...plots.map((plot) => plot.element));
      } catch (error) {
        plotRow.replaceChildren(createCard("Traffic", createNote(/** @type {Error} */ (error).message)));
      }
    },
  };
}
