import { createElement, createNote, updateChildren } from "./dom.js";
import { formatNumber } from "./format.js";
import { saveParameters } from "./navigation.js";

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => string | number} [getValue] The value to show, sort and filter by.
 * @property {(row: Row) => import("./dom.js").Child | undefined} [render] Shown instead of the value.
 * @property {string} [className]
 */

const PAGE_SIZE = 50;
const collator = new Intl.Collator("en", { numeric: true });

/** @template Row @param {Column<Row>[]} columns @param {Row} row */
function createRow(columns, row) {
  const cells = columns.map(({ getValue, render, className }) => {
    const value = getValue?.(row) ?? "";
    return createElement("td", className, render?.(row) ?? (typeof value === "number" ? formatNumber(value) : value));
  });
  return createElement("tr", {}, ...cells);
}

/** @param {HTMLElement[]} headings @param {HTMLElement} body */
const assembleTable = (headings, body) =>
  createElement("div", "table", createElement("table", {}, createElement("thead", {}, createElement("tr", {}, ...headings)), body));

/** @template Row @param {Column<Row>[]} columns @param {Row[]} rows @param {string} emptyText */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createNote(emptyText);
  const headings = columns.map((column) => createElement("th", column.className, column.title));
  return assembleTable(headings, createElement("tbody", {}, ...rows.map((row) => createRow(columns, row))));
}

/**
 * Creates a table that filters, sorts and renders one page at a time, for thousands of rows.
 * Its state is in the parameters filter and sort, which is a column's title, after "-" for descending order.
 * @template Row @param {Column<Row>[]} columns @param {URLSearchParams} parameters
 */
export function createPagedTable(columns, parameters, defaultSort = "") {
  /** @type {Row[]} */
  let rows = [];
  let offset = 0;
  const initialSort = parameters.get("sort") ?? defaultSort;
  let sortIndex = columns.findIndex((column) => column.title === initialSort.replace(/^-/, ""));
  let direction = initialSort.startsWith("-") ? -1 : 1;

  const filter = createElement("input", { type: "search", placeholder: "Filter", ariaLabel: "Filter", value: parameters.get("filter") ?? "" });
  filter.oninput = () => {
    saveParameters({ filter: filter.value });
    showPage(0);
  };
  const range = createElement("span", "muted");
  const previous = createElement("button", { onclick: () => showPage(offset - PAGE_SIZE) }, "Previous");
  const next = createElement("button", { onclick: () => showPage(offset + PAGE_SIZE) }, "Next");
  const body = createElement("tbody");
  const headings = columns.map((column, index) =>
    createElement("th", column.className, createElement("button", { onclick: () => sortRows(index) }, column.title)));

  /** @param {number} columnIndex */
  function sortRows(columnIndex) {
    [sortIndex, direction] = [columnIndex, columnIndex === sortIndex ? -direction : 1];
    saveParameters({ sort: (direction > 0 ? "" : "-") + columns[sortIndex].title });
    markSortedColumn();
    showPage(0);
  }

  function markSortedColumn() {
    for (const heading of headings) heading.ariaSort = null;
    if (sortIndex >= 0) headings[sortIndex].ariaSort = direction > 0 ? "ascending" : "descending";
  }

  function selectRows() {
    const terms = filter.value.toLowerCase().split(/\s+/);
    const selected = rows.filter((row) => {
      const text = columns.map((column) => column.getValue?.(row)).filter((value) => typeof value === "string").join(" ").toLowerCase();
      return terms.every((term) => text.includes(term));
    });
    if (sortIndex < 0) return selected;
    return selected.sort((firstRow, secondRow) => {
      const [first, second] = [firstRow, secondRow].map((row) => columns[sortIndex].getValue?.(row) ?? "");
      return direction * (typeof first === "number" ? first - Number(second) : collator.compare(first, String(second)));
    });
  }

  /** @param {number} requestedOffset */
  function showPage(requestedOffset) {
    const selected = selectRows();
    offset = requestedOffset < selected.length ? requestedOffset : 0;
    const end = Math.min(offset + PAGE_SIZE, selected.length);
    updateChildren(body, ...selected.slice(offset, end).map((row) => createRow(columns, row)));
    range.textContent = end === 0 ? "No matches" : `${formatNumber(offset + 1)}–${formatNumber(end)} of ${formatNumber(selected.length)}`;
    previous.disabled = offset === 0;
    next.disabled = end === selected.length;
  }

  markSortedColumn();
  return {
    element: createElement("section", "card", createElement("div", "toolbar", filter, range, previous, next), assembleTable(headings, body)),
    /** @param {Row[]} newRows */
    setRows(newRows) {
      rows = newRows;
      showPage(offset);
    },
  };
}
