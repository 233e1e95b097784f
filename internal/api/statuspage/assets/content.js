// The views of files, of the most shared content, and of all that holds one content.

import { downloadFile, fetchListing, fetchMatches, fetchMostShared, fetchStorage, hasStatus } from "./api.js";
import { createBar, createCard, createElement, createFingerprintLink, createNote, formatLocation } from "./dom.js";
import { formatBytes, formatNumber, formatTime } from "./format.js";
import {
  createBreadcrumbs, createPager, createPrefixLink, createSearchForm, getCursor, getDirectory, listScopesUnder, selectPrefix,
} from "./navigation.js";
import { createTable } from "./table.js";

/** @import {Access, Match, SharedContent, StoredFile} from "./api.js" */
/** @import {View} from "./dom.js" */
/** @import {Column} from "./table.js" */

/** @param {URLSearchParams} parameters @param {Access} access @param {(error?: unknown) => void} showError @returns {View} */
export function createFileView(parameters, access, showError) {
  const prefix = selectPrefix(parameters, access);
  const [directory, scopes] = [getDirectory(prefix), listScopesUnder(prefix, access)];
  const getName = (/** @type {string} */ path) => path.slice(directory.length) || "(empty name)";
  const createFileLink = (/** @type {StoredFile} */ { path, sha256 }) =>
    createElement("a", { href: formatLocation("find", { sha256 }) }, getName(path));
  const createDownloadButton = (/** @type {string} */ path) =>
    createElement("button", { ariaLabel: `Download ${path}`, onclick: () => downloadFile(path).then(() => showError(), showError) }, "Download");
  /** @type {Column<{path: string, file?: StoredFile}>[]} */
  const columns = [
    { title: "Name", className: "path", render: ({ path, file }) => (file ? createFileLink(file) : createPrefixLink("files", path, getName(path))) },
    { title: "Size", className: "number", render: ({ file }) => file && formatBytes(file.size) },
    { title: "Modified", className: "optional", render: ({ file }) => file && formatTime(file.modified) },
    { title: "SHA-256", className: "optional", render: ({ file }) => file && createFingerprintLink(file.sha256) },
    { title: "", className: "number", render: ({ file }) => file && createDownloadButton(file.path) },
  ];
  const form = createSearchForm({ view: "files", parameter: "prefix", value: prefix, label: "Path prefix", action: "List" });
  const element = createElement("section", "card", form, createBreadcrumbs("files", directory));
  return {
    element,
    async load() {
      const { prefixes, files, next } =
        scopes.length > 0 ? { prefixes: scopes, files: [], next: "" } : await fetchListing(prefix, getCursor(parameters));
      const rows = [...prefixes.map((path) => ({ path })), ...files.map((file) => ({ path: file.path, file }))];
      element.append(createTable(columns, rows, "No path starts with this prefix."), createPager("files", parameters, next));
    },
  };
}

/** @param {Match} match */
function createMatchName({ path, repository, digest, tags = [] }) {
  if (path) return createPrefixLink("files", path, path);
  return [...tags.map((tag) => `${repository}:${tag}`), `${repository}@${digest}`].join("\n");
}

/** Returns the scheme and the hosts, or why they are unknown. @param {string} sha256 @param {Access} access */
async function describeStorage(sha256, access) {
  if (!access.grants.includes("admin")) return [createNote("The scheme and the hosts need the admin grant.")];
  try {
    const { scheme, stored_size: storedSize, hosts } = await fetchStorage(sha256);
    const size = storedSize ? `, ${formatBytes(storedSize)} before redundancy` : "";
    return [createElement("p", "figure", scheme), createElement("p", {}, `On ${hosts.join(", ")}${size}`)];
  } catch (error) {
    if (hasStatus(error, 404)) return [createNote("No host stores this content.")];
    return [createNote(`The scheme and the hosts are unknown: ${/** @type {Error} */ (error).message}`)];
  }
}

/** @param {URLSearchParams} parameters @param {Access} access @returns {View} */
export function createFindView(parameters, access) {
  const sha256 = (parameters.get("sha256") ?? "").trim().toLowerCase().replace(/^sha256:/, "");
  /** @type {Column<Match>[]} */
  const columns = [
    { title: "Path or image", className: "path", render: createMatchName },
    { title: "Kind", getValue: (match) => match.kind },
    { title: "Modified", className: "optional", getValue: (match) => formatTime(match.modified) },
  ];
  const form = createSearchForm({ view: "find", parameter: "sha256", value: sha256, label: "SHA-256", action: "Find" });
  const matchCard = createElement("section", "card", form);
  const element = createElement("div", "rows", matchCard);
  return {
    element,
    async load() {
      if (!sha256) return matchCard.append(createNote("Enter the SHA-256 of a file or a layer to list the paths and images that hold it."));
      const storageCard = createCard("Stored as");
      if (element.firstChild === matchCard) element.prepend(storageCard);
      else element.firstChild?.replaceWith(storageCard);
      describeStorage(sha256, access).then((children) => storageCard.append(...children));
      const { matches, next } = await fetchMatches(sha256, getCursor(parameters));
      matchCard.append(createTable(columns, matches, "Nothing that this token can read holds this content."), createPager("find", parameters, next));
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
        { title: "SHA-256", className: "optional", render: (content) => createFingerprintLink(content.sha256) },
        {
          title: "One of its paths", className: "path",
          render: ({ example_path: path }) => (path ? createPrefixLink("files", path, path) : createElement("span", "muted", "trashed version, registry blob or multipart part")),
        },
        {
          title: "References",
          render: ({ sha256, ref_count: count }) => createElement("span", "usage", createBar(count / contents[0].ref_count),
            createElement("a", { href: formatLocation("find", { sha256 }) }, `All ${formatNumber(count)}`)),
        },
        { title: "Size", className: "number", getValue: (content) => formatBytes(content.size) },
        { title: "Saved", className: "number", getValue: (content) => formatBytes(content.size * (content.ref_count - 1)) },
      ];
      element.append(createTable(columns, contents, "No content has four or more references."));
    },
  };
}
