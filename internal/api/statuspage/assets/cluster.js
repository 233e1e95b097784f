// The views of nodes and shards.

import { createBadge, createBar, createElement, formatLocation } from "./dom.js";
import { formatBytes, formatPercent } from "./format.js";
import { NODE_LOAD_COLUMNS, SHARD_LOAD_COLUMNS } from "./load.js";
import { createPagedTable } from "./table.js";

/** @import {Member, Shard} from "./api.js" */
/** @import {Severity, View} from "./dom.js" */
/** @import {Column} from "./table.js" */

const HIGH_DISK_USAGE = 0.85;

/** @param {Member} node @returns {{label: string, severity: Severity}} */
export function getNodeState(node) {
  if (node.maintenance_until && node.liveness !== "alive") return { label: "down for maintenance", severity: "warning" };
  if (node.liveness !== "alive") return { label: node.liveness, severity: node.liveness === "dead" ? "critical" : "warning" };
  if (node.disks?.some((disk) => disk.state !== "online")) return { label: "disk offline", severity: "warning" };
  if (node.corrupt_blob_count > 0) return { label: "corrupt", severity: "warning" };
  if (node.slow) return { label: "slow", severity: "warning" };
  if (node.role !== "active") return { label: node.blob_count + node.replica_count > 0 ? "draining" : "drained", severity: "info" };
  if (node.maintenance_until) return { label: "maintenance", severity: "info" };
  return { label: "alive", severity: "good" };
}

/** @param {Member} node */
const getDiskUsage = (node) => (node.capacity_bytes ? 1 - node.free_bytes / node.capacity_bytes : 0);

/** @param {Member} node */
function createDiskUsage(node) {
  const usage = getDiskUsage(node);
  return createElement("span", "usage", createBar(usage, usage < HIGH_DISK_USAGE ? "info" : "critical"), formatPercent(usage));
}

/** Shows no value for a node that has not reported one. @param {Column<Member>} column @returns {Column<Member>} */
const requireReport = (column) =>
  ({ ...column, render: (node) => (node.liveness === "alive" ? column.render?.(node) : createElement("span", "muted", "unknown")) });

/**
 * Shows loadColumns instead of columns if the parameter columns is "load".
 * @template Row @param {string} view @param {URLSearchParams} parameters
 * @param {Column<Row>[]} columns @param {Column<Row>[]} loadColumns @param {string} loadSort
 */
function createSwitchedTable(view, parameters, columns, loadColumns, loadSort) {
  const showsLoad = parameters.get("columns") === "load";
  const table = showsLoad ? createPagedTable(loadColumns, parameters, loadSort) : createPagedTable(columns, parameters);
  const href = formatLocation(view, showsLoad ? {} : { columns: "load" });
  table.element.querySelector("input")?.after(createElement("a", { href }, showsLoad ? "Show details" : "Show load"));
  return table;
}

/** @param {URLSearchParams} parameters @returns {View} */
export function createNodeView(parameters) {
  /** @type {Column<Member>[]} */
  const columns = [
    { title: "Host", getValue: (node) => node.host },
    { title: "State", getValue: (node) => getNodeState(node).label, render: (node) => createBadge(getNodeState(node)) },
    { title: "Zone", getValue: (node) => [node.site, node.zone].filter(Boolean).join("/") },
    { title: "Node", className: "identifier", getValue: (node) => node.id },
    { title: "Address", className: "identifier", getValue: (node) => node.address },
    { title: "Version", className: "identifier", getValue: (node) => node.version || "unknown" },
    requireReport({ title: "Disk", getValue: getDiskUsage, render: createDiskUsage }),
    requireReport({ title: "Stored", className: "number", getValue: (node) => node.physical_bytes, render: (node) => formatBytes(node.physical_bytes) }),
    requireReport({ title: "Free", className: "number", getValue: (node) => node.free_bytes, render: (node) => formatBytes(node.free_bytes) }),
    requireReport({ title: "Blobs", className: "number", getValue: (node) => node.blob_count }),
    { title: "Shards", className: "number", getValue: (node) => node.replica_count },
    { title: "Leads", className: "number", getValue: (node) => node.leader_count },
  ];
  const table = createSwitchedTable("nodes", parameters, columns, [...columns.slice(0, 4), ...NODE_LOAD_COLUMNS], "-Awaited by");
  return { element: table.element, update: (status) => table.setRows(status.nodes) };
}

/** @param {URLSearchParams} parameters @returns {View} */
export function createShardView(parameters) {
  /** @type {Map<string, Member>} */
  let nodes = new Map();
  const getHost = (/** @type {string} */ id) => nodes.get(id)?.host ?? id;

  /** @param {Shard} shard @returns {{label: string, severity: Severity}} */
  function getShardState({ leader, voters, learners }) {
    const silentCount = voters.filter((id) => nodes.get(id)?.liveness !== "alive").length;
    if (!leader || 2 * silentCount >= voters.length) return { label: "no quorum", severity: "critical" };
    if (silentCount > 0) return { label: "degraded", severity: "warning" };
    return learners ? { label: "moving", severity: "info" } : { label: "serving", severity: "good" };
  }

  /** @type {Column<Shard>[]} */
  const columns = [
    { title: "Shard", className: "identifier", getValue: (shard) => shard.id },
    { title: "Kind", getValue: (shard) => shard.kind },
    { title: "State", getValue: (shard) => getShardState(shard).label, render: (shard) => createBadge(getShardState(shard)) },
    { title: "First key", className: "path", getValue: (shard) => shard.start },
    { title: "Leader", getValue: (shard) => getHost(shard.leader) },
    { title: "Voters", getValue: (shard) => shard.voters.map(getHost).sort().join(", ") },
    { title: "Rows", className: "number", getValue: (shard) => shard.row_count },
  ];
  const table = createSwitchedTable("shards", parameters, columns, [...columns.slice(0, 5), ...SHARD_LOAD_COLUMNS], "-Writes/s");
  return {
    element: table.element,
    update(status) {
      nodes = new Map(status.nodes.map((node) => [node.id, node]));
      table.setRows(status.shards);
    },
  };
}
