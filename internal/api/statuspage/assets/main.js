// Sign-in, routing by URL fragment, and the polling of the status.

import { ConnectionError, fetchAccess, fetchEndpoints, fetchStatus, getToken, ResponseError, setToken } from "./api.js";
import { createNodeView, createShardView } from "./cluster.js";
import { createFileView, createFindView, createSharedView } from "./content.js";
import { createBadge, createElement } from "./dom.js";
import { createOverview, getHealthState } from "./overview.js";
import { createUsageView } from "./usage.js";

/** @import {Access} from "./api.js" */
/** @import {View} from "./dom.js" */

// A status asks every node, so a large cluster is polled less often.
const MIN_POLL_INTERVAL_MS = 3000;
const POLL_INTERVAL_PER_NODE_MS = 15;
const MAX_NODE_LINKS = 5;

/** @type {Map<string, (parameters: URLSearchParams, access: Access, onError: typeof showError) => View>} */
const VIEWS = new Map(Object.entries({
  "#overview": createOverview,
  "#nodes": createNodeView,
  "#shards": createShardView,
  "#shared": createSharedView,
  "#files": createFileView,
  "#usage": createUsageView,
  "#find": createFindView,
}));
/** The views that need no admin grant. */
const READER_VIEWS = ["#files", "#usage", "#find"];

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const sleep = (/** @type {number} */ milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** Aborted when the current view is replaced. */
let viewLifetime = new AbortController();
/** The other nodes, as last listed. @type {URL[]} */
let otherNodes = [];

/** @param {ReturnType<typeof getHealthState>} [state] */
function showHealth(state) {
  getElement("health").replaceChildren(state ? createBadge(state) : "");
  document.title = state ? `${state.label} · dedupvol` : "dedupvol";
}

/** @param {unknown} error @param {number} status */
const hasStatus = (error, status) => error instanceof ResponseError && error.status === status;

async function refreshOtherNodes() {
  const { endpoints } = await fetchEndpoints();
  const urls = endpoints.filter(({ url }) => /^https?:/.test(url) && URL.canParse(url)).map(({ url }) => new URL("/-/ui/", url));
  otherNodes = urls.filter((url) => url.origin !== location.origin).slice(0, MAX_NODE_LINKS);
}

/** @param {unknown} [error] Absent to clear the message. */
function showError(error) {
  if (hasStatus(error, 401)) changeToken("");
  getElement("error").textContent = error instanceof Error ? error.message : "";
  if (!(error instanceof ConnectionError) || otherNodes.length === 0) return;
  const links = otherNodes.map((url) => createElement("a", { href: url + location.hash }, url.host));
  getElement("error").append(" Sign in on another node:", ...links.flatMap((link) => [" ", link]));
}

/** @param {View} view @param {AbortSignal} signal */
async function pollStatus(view, signal) {
  for (let nodeCount = 0, isFailing = false; !signal.aborted; ) {
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    try {
      const status = await fetchStatus();
      if (signal.aborted) return;
      if (isFailing) showError();
      [nodeCount, isFailing] = [status.nodes.length, false];
      showHealth(getHealthState(status));
      view.element.classList.remove("stale");
      await view.update?.(status);
    } catch (error) {
      if (signal.aborted) return;
      isFailing = true;
      showHealth({ label: "Status unknown", severity: "critical" });
      showError(error);
      view.element.classList.toggle("stale", Boolean(view.update));
    }
    await sleep(Math.max(MIN_POLL_INTERVAL_MS, nodeCount * POLL_INTERVAL_PER_NODE_MS));
  }
}

/** Opens the view in the URL, or else the first that the token may see. @param {Access} access @param {AbortSignal} signal */
function openView(access, signal) {
  const isAdmin = access.grants.includes("admin");
  const permitted = [...VIEWS].filter(([name]) => isAdmin || READER_VIEWS.includes(name));
  const [requestedName, query] = location.hash.split("?");
  const [name, createView] = permitted.find(([name]) => name === requestedName) ?? permitted[0];
  for (const tab of getElement("tabs").querySelectorAll("a")) {
    tab.ariaCurrent = tab.hash === name ? "page" : null;
    tab.hidden = !permitted.some(([name]) => name === tab.hash);
  }
  const showViewError = (/** @type {unknown} */ error) => void (signal.aborted || showError(error));
  const view = createView(new URLSearchParams(query), access, showViewError);
  getElement("view").append(view.element);
  view.load?.().catch(showViewError);
  if (isAdmin) pollStatus(view, signal);
}

async function showView() {
  viewLifetime.abort();
  viewLifetime = new AbortController();
  const [{ signal }, isSignedIn] = [viewLifetime, getToken() !== ""];
  showError();
  getElement("view").replaceChildren();
  getElement("sign-in").hidden = isSignedIn;
  getElement("tabs").hidden = !isSignedIn;
  if (!isSignedIn) return tokenInput.focus();

  while (!signal.aborted) {
    try {
      const [access] = await Promise.all([fetchAccess(), refreshOtherNodes()]);
      if (signal.aborted) return;
      showError();
      return openView(access, signal);
    } catch (error) {
      if (signal.aborted) return;
      showHealth();
      showError(error);
    }
    await sleep(MIN_POLL_INTERVAL_MS);
  }
}

/** @param {string} token */
function changeToken(token) {
  setToken(token);
  tokenInput.value = "";
  showHealth();
  showView();
}

getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  changeToken(tokenInput.value.trim());
};
getElement("sign-out").onclick = () => changeToken("");
window.onhashchange = showView;
showView();
