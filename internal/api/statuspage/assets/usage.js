// The view of the size and the quota of each prefix.

import { fetchQuotas, fetchUsage } from "./api.js";
import { createBar, createCard, createElement, createNote } from "./dom.js";
import { formatBytes, formatCount, formatNumber, formatPercent } from "./format.js";
import { createBreadcrumbs, createPrefixLink, getDirectory, listScopesUnder, selectPrefix } from "./navigation.js";
import { createPagedTable, createTable } from "./table.js";

/** @import {Access, Usage} from "./api.js" */
/** @import {View} from "./dom.js" */
/** @import {Column} from "./table.js" */

const HIGH_QUOTA_USAGE = 0.9;
/** The table sorts in the browser, so the view loads pages until it has this many directories. */
const MAX_DIRECTORY_COUNT = 10_000;

/** @param {Usage} usage */
const getQuotaUsage = ({ logical_bytes, quota_bytes }) => (quota_bytes ? logical_bytes / quota_bytes : -1);

/** @param {Usage} usage */
function createQuotaUsage(usage) {
  if (!usage.quota_bytes) return createElement("span", "muted", "none");
  const fraction = getQuotaUsage(usage);
  const text = `${formatPercent(fraction)} of ${formatBytes(usage.quota_bytes)}`;
  return createElement("span", "usage", createBar(fraction, fraction < HIGH_QUOTA_USAGE ? "info" : "critical"), text);
}

/** @type {Column<Usage>[]} */
const COLUMNS = [
  { title: "Prefix", className: "path", getValue: ({ prefix }) => prefix, render: ({ prefix }) => createPrefixLink("usage", prefix, prefix || "(all)") },
  { title: "Size", className: "number", getValue: (usage) => usage.logical_bytes, render: (usage) => formatBytes(usage.logical_bytes) },
  { title: "Files", className: "number optional", getValue: (usage) => usage.file_count },
  { title: "Quota", getValue: getQuotaUsage, render: createQuotaUsage },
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
  if (usage.quota_bytes) total.append(createQuotaUsage(usage));
  return total;
}

/** @param {URLSearchParams} parameters @param {Access} access @returns {View} */
export function createUsageView(parameters, access) {
  const prefix = selectPrefix(parameters, access);
  const scopes = listScopesUnder(prefix, access);
  const heading = createElement("section", "card", createBreadcrumbs("usage", getDirectory(prefix)));
  const table = createPagedTable(COLUMNS, parameters, "-Size");
  const element = createElement("div", "rows", heading);

  async function loadRows() {
    if (scopes.length > 0) return Promise.all(scopes.map((scope) => fetchUsage(scope, "")));
    const report = await fetchDirectories(prefix);
    heading.append(createTotal(report));
    if (report.next) heading.append(createNote(`Only the first ${formatNumber(report.children.length)} directories are listed; dedupvol du lists all.`));
    return report.children;
  }

  return {
    element,
    async load() {
      const rows = await loadRows();
      table.setRows(rows);
      if (rows.length > 0) element.append(table.element);
      if (prefix !== "" || !access.grants.includes("admin")) return;
      const quotas = (await fetchQuotas()).quotas.sort((first, second) => getQuotaUsage(second) - getQuotaUsage(first));
      element.append(createCard("All quotas, fullest first", createTable(COLUMNS, quotas, "No prefix has a quota.")));
    },
  };
}
