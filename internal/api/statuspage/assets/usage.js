// The view of the size and the quota of each prefix.

import { fetchQuotas, fetchUsage } from "./api.js";
import { createBar, createElement, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatNumber, formatPercent } from "./format.js";
import { createBreadcrumbs, createPrefixLink, getDirectory, listScopesUnder, selectPrefix } from "./navigation.js";
import { createPagedTable, createTable } from "./table.js";

/** @import {Access, Quota, Usage} from "./api.js" */
/** @import {View} from "./dom.js" */
/** @import {Column} from "./table.js" */

const HIGH_QUOTA_USAGE = 0.9;
/** The table sorts in the browser, so the view loads pages until it has this many directories. */
const MAX_DIRECTORY_COUNT = 10_000;

/** Returns the quota of the prefix itself, then the inherited ones. @param {Usage} usage @returns {Quota[]} */
const listQuotas = ({ prefix, logical_bytes, quota_bytes, inherited_quotas = [] }) =>
  (quota_bytes ? [{ prefix, logical_bytes, quota_bytes }, ...inherited_quotas] : inherited_quotas);

/** Returns the used fraction of the fullest quota, or -1 without any. @param {Usage} usage */
const getQuotaUsage = (usage) =>
  Math.max(-1, ...listQuotas(usage).map(({ logical_bytes = 0, quota_bytes }) => logical_bytes / quota_bytes));

/** @param {Usage} usage */
function createQuotaUsage(usage) {
  const lines = listQuotas(usage).map(({ prefix, logical_bytes, quota_bytes }) => {
    const limit = formatBytes(quota_bytes) + (prefix === usage.prefix ? "" : ` on ${JSON.stringify(prefix)}`);
    if (logical_bytes === undefined) return createElement("div", {}, limit);
    const fraction = logical_bytes / quota_bytes;
    const bar = createBar(fraction, fraction < HIGH_QUOTA_USAGE ? "info" : "critical");
    return createElement("div", "usage", bar, `${formatPercent(fraction)} of ${limit}`);
  });
  return lines.length > 0 ? createElement("div", {}, ...lines) : createElement("span", "muted", "none");
}

/** @type {Column<Usage>[]} */
const COLUMNS = [
  { title: "Prefix", className: "path", getValue: ({ prefix }) => prefix, render: ({ prefix }) => createPrefixLink("usage", prefix, prefix || "(all)") },
  { title: "Size", className: "number", getValue: (usage) => usage.logical_bytes, render: (usage) => formatBytes(usage.logical_bytes) },
  { title: "Files", className: "number optional", getValue: (usage) => usage.file_count },
  { title: "Quota", getValue: getQuotaUsage, render: createQuotaUsage },
  { title: "Trash", className: "number optional", getValue: (usage) => usage.trash_bytes ?? 0, render: (usage) => formatBytes(usage.trash_bytes ?? 0) },
];

/** @param {string} prefix */
async function fetchDirectories(prefix) {
  const report = await fetchUsage(prefix, "");
  while (report.next && report.children.length < MAX_DIRECTORY_COUNT) {
    const { children, next } = await fetchUsage(prefix, report.next);
    report.children.push(...children);
    report.next = next;
  }
  return report;
}

/** @param {Usage} usage */
function createTotal(usage) {
  const filesLink = createPrefixLink("files", usage.prefix, formatCount(usage.file_count, "file"));
  const total = createElement("div", "toolbar total", createElement("p", "figure", formatBytes(usage.logical_bytes)), filesLink);
  if (usage.trash_bytes) total.append(createElement("span", "muted", `${formatBytes(usage.trash_bytes)} in the trash`));
  if (usage.upload_bytes) total.append(createElement("span", "muted", `${formatBytes(usage.upload_bytes)} in unfinished uploads`));
  if (listQuotas(usage).length > 0) total.append(createQuotaUsage(usage));
  return total;
}

/** @param {URLSearchParams} parameters @param {Access} access @returns {View} */
export function createUsageView(parameters, access) {
  const prefix = selectPrefix(parameters, access);
  const scopes = listScopesUnder(prefix, access);
  const heading = createElement("section", "card");
  const quotaCard = createElement("section", { className: "card", hidden: true });
  const table = createPagedTable(COLUMNS, parameters, "-Size");
  const breadcrumbs = createBreadcrumbs("usage", getDirectory(prefix));
  heading.append(breadcrumbs);
  table.element.hidden = true;

  async function refreshDirectories() {
    const report = scopes.length > 0 ? undefined : await fetchDirectories(prefix);
    const rows = report?.children ?? (await Promise.all(scopes.map((scope) => fetchUsage(scope, ""))));
    const limitNote = report?.next
      ? `. Only the first ${formatNumber(rows.length)} directories are listed; dedupvol du lists all.` : "";
    const note = createElement("p", "muted total", `Measured at ${new Date().toLocaleTimeString()}${limitNote}`);
    updateChildren(heading, breadcrumbs, ...(report ? [createTotal(report)] : []), note);
    table.setRows(rows);
    table.element.hidden = rows.length === 0;
  }

  async function refreshQuotas() {
    const quotas = (await fetchQuotas()).quotas.sort((first, second) => getQuotaUsage(second) - getQuotaUsage(first));
    updateChildren(quotaCard, createElement("h2", {}, "All quotas, fullest first"),
      createTable(COLUMNS, quotas, "No prefix has a quota."));
    quotaCard.hidden = false;
  }

  return {
    element: createElement("div", "rows", heading, table.element, quotaCard),
    async refresh() {
      await refreshDirectories();
      if (prefix === "" && access.grants.includes("admin")) await refreshQuotas();
    },
  };
}
