// The views of files and of the most shared content.

import { downloadFile, fetchListing, fetchMostShared } from "./api.js";
import { createBar, createCard, createElement, createFingerprint, formatLocation } from "./dom.js";
import { formatBytes, formatNumber } from "./format.js";
import { createTable } from "./table.js";

/** @import {SharedContent, StoredFile} from "./api.js" */
/** @import {View} from "./dom.js" */
/** @import {Column} from "./table.js" */

/** @param {string} prefix @param {string} text */
const createPrefixLink = (prefix, text) => createElement("a", { href: formatLocation("files", { prefix }) }, text);

/** @param {string} directory Empty, or ends with a slash. */
function createBreadcrumbs(directory) {
  const links = [...directory.matchAll(/[^/]*\//g)].map(({ 0: name, index }) => createPrefixLink(directory.slice(0, index) + name, name));
  return createElement("p", "breadcrumbs path", createPrefixLink("", "All files"), ...links);
}

/** @param {StoredFile} file */
const createDownloadButton = ({ path }) => createElement("button", { ariaLabel: `Download ${path}`, onclick: () => downloadFile(path) }, "Download");

/** @param {URLSearchParams} parameters @returns {View} */
export function createFileView(parameters) {
  const prefix = parameters.get("prefix") ?? "";
  const directory = prefix.slice(0, prefix.lastIndexOf("/") + 1);
  const getName = (/** @type {string} */ path) => path.slice(directory.length) || "(empty name)";
  /** @type {Column<{path: string, file?: StoredFile}>[]} */
  const columns = [
    { title: "Name", className: "path", render: ({ path, file }) => (file ? getName(path) : createPrefixLink(path, getName(path))) },
    { title: "Size", className: "number", render: ({ file }) => file && formatBytes(file.size) },
    { title: "Modified", render: ({ file }) => file && new Date(file.modified).toLocaleString() },
    { title: "SHA-256", render: ({ file }) => file && createFingerprint(file.sha256) },
    { title: "", className: "number", render: ({ file }) => file && createDownloadButton(file) },
  ];
  const input = createElement("input", { type: "search", placeholder: "Path prefix", ariaLabel: "Path prefix", value: prefix });
  const form = createElement("form", "toolbar", input, createElement("button", {}, "List"));
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = formatLocation("files", { prefix: input.value });
  };
  const element = createElement("section", "card", form, createBreadcrumbs(directory));
  return {
    element,
    async load() {
      const { prefixes, files, next } = await fetchListing(prefix, parameters.get("after") ?? "");
      const rows = [...prefixes.map((path) => ({ path })), ...files.map((file) => ({ path: file.path, file }))];
      element.append(createTable(columns, rows, "No path starts with this prefix."));
      if (next) element.append(createElement("a", { href: formatLocation("files", { prefix, after: next }) }, "Next page"));
    },
  };
}

/** @returns {View} */
export function createSharedView() {
  const element = createCard("Content with the most references");
  return {
    element,
    async load() {
      const { contents } = await fetchMostShared();
      /** @type {Column<SharedContent>[]} */
      const columns = [
        { title: "SHA-256", render: (content) => createFingerprint(content.sha256) },
        {
          title: "One of its paths", className: "path",
          render: ({ example_path: path }) => (path ? createPrefixLink(path, path) : createElement("span", "muted", "registry blob or multipart part")),
        },
        {
          title: "References",
          render: ({ ref_count: count }) => createElement("span", "usage", createBar(count / contents[0].ref_count), formatNumber(count)),
        },
        { title: "Size", className: "number", getValue: (content) => formatBytes(content.size) },
        { title: "Saved", className: "number", getValue: (content) => formatBytes(content.size * (content.ref_count - 1)) },
      ];
      element.append(createTable(columns, contents, "No content has four or more references."));
    },
  };
}
