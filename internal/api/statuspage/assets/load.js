// The load of nodes and shards, and the steps of slow requests.

import { createBar, createCard, createElement, createNote, formatLocation } from "./dom.js";
import { formatDuration, formatNumber, formatPercent } from "./format.js";
import { createTable } from "./table.js";

/** @import {Member, Shard, SlowRequests, Status} from "./api.js" */
/** @import {Column} from "./table.js" */

const MAX_STEP_COUNT = 5;

/** @template Row @param {string} title @param {(row: Row) => number | undefined} getNumber @returns {Column<Row>} */
const createNumberColumn = (title, getNumber, format = formatNumber) => ({
  title, className: "number", getValue: (row) => getNumber(row) ?? 0,
  render: (row) => (getNumber(row) ? format(getNumber(row) ?? 0) : createElement("span", "muted", "–")),
});

/** @param {Member} node */
function createAwaitedBar({ load }) {
  const fraction = load?.awaited_fraction ?? 0;
  return createElement("span", "usage", createBar(fraction, "warning"), formatPercent(fraction));
}

/** @type {Column<Member>[]} */
export const NODE_LOAD_COLUMNS = [
  { title: "Awaited by", getValue: (node) => node.load?.awaited_fraction ?? 0, render: createAwaitedBar },
  createNumberColumn("Cores", (node) => node.load?.cpu_cores),
  createNumberColumn("Requests/s", (node) => node.load?.requests.per_second),
  createNumberColumn("p99", (node) => node.load?.requests.p99_seconds, formatDuration),
  createNumberColumn("Shard ops/s", (node) => node.load?.operations_per_second),
  createNumberColumn("Queueing p99", (node) => node.load?.queueing_p99_seconds, formatDuration),
];

/** @type {Column<Shard>[]} */
export const SHARD_LOAD_COLUMNS = [
  createNumberColumn("Reads/s", (shard) => shard.load?.reads?.per_second),
  createNumberColumn("Read p99", (shard) => shard.load?.reads?.p99_seconds, formatDuration),
  createNumberColumn("Writes/s", (shard) => shard.load?.writes?.per_second),
  createNumberColumn("Write p99", (shard) => shard.load?.writes?.p99_seconds, formatDuration),
  createNumberColumn("Queueing p99", (shard) => shard.load?.queueing?.p99_seconds, formatDuration),
];

/** @param {string} title @param {SlowRequests} slow */
function createSlowCard(title, { per_second: rate, mean_seconds: meanSeconds, steps }) {
  if (rate === 0) return createCard(title, createNote("None"));
  const cells = steps.slice(0, MAX_STEP_COUNT).flatMap((step) => [
    createElement("span", "muted", step.name), createBar(step.mean_seconds / meanSeconds),
    createElement("b", "number", formatDuration(step.mean_seconds)), createElement("span", "note"),
  ]);
  return createCard(title, createNote(`${formatNumber(rate)} per second, with a mean of ${formatDuration(meanSeconds)}`), createElement("div", "sizes", ...cells));
}

/** @template {{id: string}} Row @param {Row[]} rows @param {string[]} ids */
const selectRows = (rows, ids) => ids.flatMap((id) => rows.find((row) => row.id === id) ?? []);

/** @param {string} view @param {string} filter @param {string} text */
const createFilterLink = (view, filter, text) => createElement("a", { href: formatLocation(view, { columns: "load", filter }) }, text);

/** Returns nothing for an idle cluster. @param {Status} status */
export function createLoadCards({ load, nodes, shards }) {
  if (!load?.hottest_nodes.length) return [];
  const getHost = (/** @type {string} */ id) => nodes.find((node) => node.id === id)?.host ?? "";
  const threshold = formatDuration(load.slow_seconds);
  /** @type {Column<Member>} */
  const hostColumn = { title: "Host", render: (node) => createFilterLink("nodes", node.id, node.host) };
  /** @type {Column<Shard>[]} */
  const shardColumns = [
    { title: "Shard", render: (shard) => createFilterLink("shards", shard.id, shard.kind) },
    { title: "First key", className: "path", getValue: (shard) => (shard.kind === "index" ? shard.start.slice(0, 8) : shard.start) },
    { title: "Leader", getValue: (shard) => getHost(shard.leader) },
  ];
  return [
    createCard("Hottest hosts", createTable([hostColumn, ...NODE_LOAD_COLUMNS], selectRows(nodes, load.hottest_nodes), "None"),
      createNote(`Awaited by: the share of the small requests over ${threshold} that waited longest for the host.`)),
    createElement("div", "columns", createSlowCard(`Small writes over ${threshold}`, load.slow_writes), createSlowCard(`Small reads over ${threshold}`, load.slow_reads)),
    createCard("Hottest shards", createTable([...shardColumns, ...SHARD_LOAD_COLUMNS], selectRows(shards, load.hottest_shards), "None")),
  ];
}
