// Sign-in, routing by URL fragment, and the polling of the status.

import { fetchStatus, getToken, ResponseError, setToken } from "./api.js";
import { createNodeView, createShardView } from "./cluster.js";
import { createFileView, createSharedView } from "./content.js";
import { createBadge } from "./dom.js";
import { createOverview, getHealthState } from "./overview.js";

/** @import {View} from "./dom.js" */

// A status asks every node, so a large cluster is polled less often.
const MIN_POLL_INTERVAL_MS = 3000;
const POLL_INTERVAL_PER_NODE_MS = 15;

/** @type {Map<string, (parameters: URLSearchParams) => View>} */
const VIEWS = new Map([
  ["#overview", createOverview],
  ["#nodes", createNodeView],
  ["#shards", createShardView],
  ["#shared", createSharedView],
  ["#files", createFileView],
]);

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** Aborted when the current view is replaced. */
let viewLifetime = new AbortController();

/** @param {ReturnType<typeof getHealthState>} [state] */
function showHealth(state) {
  getElement("health").replaceChildren(state ? createBadge(state) : "");
  document.title = state ? `${state.label} · dedupvol` : "dedupvol";
}

/** @param {unknown} error @param {number} status */
const hasStatus = (error, status) => error instanceof ResponseError && error.status === status;

/** @param {unknown} error */
function showError(error) {
  if (hasStatus(error, 401)) changeToken("");
  getElement("error").textContent = error instanceof ResponseError ? error.message : `${location.host} does not answer (${error})`;
}

/** @param {View} view @param {AbortSignal} signal */
async function pollStatus(view, signal) {
  for (let nodeCount = 0; !signal.aborted; ) {
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    try {
      const status = await fetchStatus();
      if (signal.aborted) return;
      nodeCount = status.nodes.length;
      showHealth(getHealthState(status));
      if (view.update) {
        getElement("error").textContent = "";
        view.element.classList.remove("stale");
        await view.update(status);
      }
    } catch (error) {
      if (signal.aborted) return;
      if (view.update || hasStatus(error, 401)) showError(error);
      if (hasStatus(error, 403) && !location.hash) location.replace("#files");
      if (hasStatus(error, 401) || hasStatus(error, 403)) return;
      showHealth({ label: "Status unknown", severity: "critical" });
      view.element.classList.toggle("stale", Boolean(view.update));
    }
    await new Promise((resolve) => setTimeout(resolve, Math.max(MIN_POLL_INTERVAL_MS, nodeCount * POLL_INTERVAL_PER_NODE_MS)));
  }
}

function showView() {
  viewLifetime.abort();
  viewLifetime = new AbortController();
  const [{ signal }, isSignedIn] = [viewLifetime, getToken() !== ""];
  getElement("error").textContent = "";
  getElement("view").replaceChildren();
  getElement("sign-in").hidden = isSignedIn;
  getElement("tabs").hidden = !isSignedIn;
  if (!isSignedIn) return tokenInput.focus();

  const [name, query] = (location.hash || "#overview").split("?");
  for (const tab of getElement("tabs").querySelectorAll("a")) tab.ariaCurrent = tab.hash === name ? "page" : null;
  const view = (VIEWS.get(name) ?? createOverview)(new URLSearchParams(query));
  getElement("view").append(view.element);
  view.load?.().catch((error) => signal.aborted || showError(error));
  pollStatus(view, signal);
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
