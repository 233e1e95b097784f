// Links, forms and paging for the views that keep their state in the URL fragment.

import { createElement, formatLocation } from "./dom.js";

/** @import {Access} from "./api.js" */

/** @param {string} view @param {string} prefix @param {string} text */
export const createPrefixLink = (view, prefix, text) => createElement("a", { href: formatLocation(view, { prefix }) }, text);

/** @param {string} prefix */
export const getDirectory = (prefix) => prefix.slice(0, prefix.lastIndexOf("/") + 1);

/** @param {string} view @param {string} directory Empty, or ends with a slash. */
export function createBreadcrumbs(view, directory) {
  const links = [...directory.matchAll(/[^/]*\//g)].map(({ 0: name, index }) =>
    createPrefixLink(view, directory.slice(0, index) + name, name));
  return createElement("p", "breadcrumbs path", createPrefixLink(view, "", "All files"), ...links);
}

/** Returns the prefix in the URL, or else the token's only one. @param {URLSearchParams} parameters @param {Access} access */
export const selectPrefix = (parameters, { prefixes }) => parameters.get("prefix") ?? (prefixes.length === 1 ? prefixes[0] : "");

/** Returns the token's prefixes under prefix, unless it can read all of prefix. @param {string} prefix @param {Access} access */
export function listScopesUnder(prefix, { prefixes }) {
  if (prefixes.some((scope) => prefix.startsWith(scope))) return [];
  return prefixes.filter((scope) => scope.startsWith(prefix));
}

/**
 * Creates a form that opens view with one parameter, or reloads the view if that is unchanged.
 * @param {{view: string, parameter: string, value: string, label: string, action: string}} options
 */
export function createSearchForm({ view, parameter, value, label, action }) {
  const input = createElement("input", { type: "search", placeholder: label, ariaLabel: label, value });
  const form = createElement("form", "toolbar", input, createElement("button", {}, action));
  form.onsubmit = (event) => {
    event.preventDefault();
    const target = formatLocation(view, { [parameter]: input.value });
    if (target === location.hash) window.dispatchEvent(new HashChangeEvent("hashchange"));
    else location.hash = target;
  };
  return form;
}

/** A cursor leads only forward, so the URL holds that of each page so far. @param {URLSearchParams} parameters */
export const getCursor = (parameters) => parameters.getAll("after").at(-1) ?? "";

/** @param {string} view @param {URLSearchParams} parameters @param {string} nextCursor Empty on the last page. */
export function createPager(view, parameters, nextCursor) {
  const cursors = parameters.getAll("after");
  const otherEntries = [...parameters].filter(([name]) => name !== "after");
  const createLink = (/** @type {string} */ text, /** @type {string[]} */ targetCursors) =>
    createElement("a", { href: formatLocation(view, [...otherEntries, ...targetCursors.map((cursor) => ["after", cursor])]) }, text);
  const pager = createElement("p", "pager");
  if (cursors.length > 0) pager.append(createLink("Previous page", cursors.slice(0, -1)));
  if (nextCursor) pager.append(createLink("Next page", [...cursors, nextCursor]));
  return pager;
}

/** Changes parameters of the current view for a reload, without a new history entry. @param {Record<string, string>} changes */
export function saveParameters(changes) {
  const [view, query] = location.hash.slice(1).split("?");
  const parameters = { ...Object.fromEntries(new URLSearchParams(query)), ...changes };
  history.replaceState(null, "", formatLocation(view, parameters));
}
