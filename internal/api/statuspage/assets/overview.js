import { fetchTraffic } from "./api.js";
import { getNodeState } from "./cluster.js";
import { createBadge, createBar, createCard, createElement, createNote, formatLocation, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatNumber, formatPercent } from "./format.js";
import { createPlot, fitLinearAxis, fitLogarithmicAxis } from "./plot.js";

/** @import {Problem, Status} from "./api.js" */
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
  return createElement("section", `card health ${severity}`, createElement("h2", {}, label), createNote(summary), createElement("ul", {}, ...items));
}

/** @param {string} title @param {string} value @param {string} note */
const createFigure = (title, value, note) => createCard(title, createElement("p", "figure", value), createNote(note));

/** Totals leave out the nodes that do not answer, and the shards that only those hold. @param {Status} status */
function countUnreported({ nodes, shards }) {
  const aliveIDs = new Set(nodes.filter((node) => node.liveness === "alive").map((node) => node.id));
  const unreportedShards = shards.filter((shard) => !shard.voters.some((id) => aliveIDs.has(id)));
  return { nodeCount: nodes.length - aliveIDs.size, shardCount: unreportedShards.length };
}

/** @param {string} total @param {number} unreportedCount */
const markPartial = (total, unreportedCount) => (unreportedCount > 0 ? `≥ ${total}` : total);

/** Returns nothing if all have reported. @param {number} unreportedCount @param {string} noun */
const explainPartial = (unreportedCount, noun) => (unreportedCount > 0 ? `no report from ${formatCount(unreportedCount, noun)}` : undefined);

/** @param {Status} status */
function createFigures(status) {
  const { logical_bytes, distinct_bytes, reclaimable_bytes, physical_bytes, capacity_bytes, free_bytes, file_count, content_count } = status;
  const { nodeCount, shardCount } = countUnreported(status);
  const [nodeNote, shardNote] = [explainPartial(nodeCount, "node"), explainPartial(shardCount, "shard")];
  // The index learns of a delete after the namespace, so the difference can briefly be negative.
  const savedBytes = Math.max(logical_bytes - (distinct_bytes - reclaimable_bytes), 0);
  const compressionSavings = Math.max(status.uncompressed_bytes - physical_bytes, 0);
  const ratio = distinct_bytes && !nodeNote ? `${(physical_bytes / distinct_bytes).toFixed(2)}×` : "–";
  return createElement("div", "columns narrow",
    createFigure("Saved by deduplication", shardNote ? "–" : formatBytes(savedBytes),
      shardNote ?? `${formatPercent(savedBytes / logical_bytes)} of the logical bytes`),
    createFigure("Saved by compression", markPartial(formatBytes(compressionSavings), nodeCount),
      nodeNote ?? `${formatPercent(compressionSavings / status.uncompressed_bytes)} of the uncompressed bytes`),
    createFigure("Files", markPartial(formatNumber(file_count), shardCount),
      shardNote ?? `with ${formatCount(content_count, "distinct content")}`),
    createFigure(`Stored as ${status.scheme}`, ratio, nodeNote ?? "physical bytes per distinct byte"),
    createFigure("Free space", markPartial(formatBytes(free_bytes), nodeCount),
      nodeNote ?? `${formatPercent(free_bytes / capacity_bytes)} of ${formatBytes(capacity_bytes)}`));
}

/** @param {Status} status */
function createSpaceCard(status) {
  const { nodeCount, shardCount } = countUnreported(status);
  const sizes = {
    Logical: status.logical_bytes, Distinct: status.distinct_bytes, Uncompressed: status.uncompressed_bytes, Physical: status.physical_bytes,
  };
  const maximum = Math.max(...Object.values(sizes));
  const cells = Object.entries(sizes).flatMap(([label, size]) => {
    const text = markPartial(formatBytes(size), ["Logical", "Distinct"].includes(label) ? shardCount : nodeCount);
    return [createElement("span", "muted", label), createBar(size / maximum), createElement("b", "number", text)];
  });
  return createCard("Space", createElement("div", "sizes", ...cells));
}

/** @param {Status} status */
function createNodeCard({ nodes }) {
  const cells = nodes.map((node) => {
    const { label, severity } = getNodeState(node);
    return createElement("a", { className: severity, title: `${node.host}: ${label}`, href: formatLocation("nodes", { filter: node.id }), tabIndex: -1 });
  });
  const counts = [...Map.groupBy(nodes.map(getNodeState), (state) => state.label)].map(([label, states]) =>
    createElement("a", { href: formatLocation("nodes", { filter: label }) }, createBadge({ ...states[0], label: `${formatNumber(states.length)} ${label}` })));
  return createCard("Nodes", createElement("div", nodes.length > 60 ? "node-map dense" : "node-map", ...cells), createElement("div", "toolbar", ...counts));
}

/** The longest repair queue since it was last empty, from which progress is measured. */
let repairPeak = { queuedCount: 0, copiedBytes: 0, time: 0 };

/** @param {Status} status */
function createRepairCard({ repair_queued_count: queuedCount, repair_copied_bytes: copiedBytes }) {
  const time = performance.now() / 1000;
  if (queuedCount === 0 || queuedCount >= repairPeak.queuedCount || copiedBytes < repairPeak.copiedBytes) repairPeak = { queuedCount, copiedBytes, time };
  if (queuedCount === 0) return createFigure("Repair", "Idle", `${formatBytes(copiedBytes)} copied since the nodes started`);
  const [doneCount, seconds] = [repairPeak.queuedCount - queuedCount, time - repairPeak.time];
  const note = doneCount === 0 ? "no progress measured yet"
    : `${formatBytes((copiedBytes - repairPeak.copiedBytes) / seconds)}/s · about ${formatDuration(Math.ceil((queuedCount * seconds) / doneCount))} left`;
  const card = createFigure("Repair", `${formatNumber(queuedCount)} queued`, note);
  card.append(createBar(doneCount / repairPeak.queuedCount, "good"));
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
  const [summary, plotRow, details] = ["rows", "columns", "columns"].map((className) => createElement("div", className));
  const plots = createPlots();
  return {
    element: createElement("div", "rows", summary, plotRow, details),
    async update(status) {
      updateChildren(summary, createHealthCard(status), createFigures(status));
      updateChildren(details, createSpaceCard(status), createNodeCard(status), createRepairCard(status));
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
