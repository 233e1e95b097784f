// Sign-in, routing by URL fragment, and the polling.

import { ConnectionError, fetchAccess, fetchEndpoints, fetchStatus, getToken, hasStatus, setToken } from "./api.js";
import { createNodeView, createShardView } from "./cluster.js";
import { createFileView, createFindView, createSharedView } from "./content.js";
import { createBadge, createCard, createElement } from "./dom.js";
import { createOverview, getHealthState } from "./overview.js";
import { createUsageView } from "./usage.js";

/** @import {Access} from "./api.js" */
/** @import {View} from "./dom.js" */

// A status asks every node, so a large cluster is polled less often.
const MIN_POLL_INTERVAL_MS = 3000;
const POLL_INTERVAL_PER_NODE_MS = 15;
/** A view with many directories refreshes less often, so that it queries for about a tenth of the time at most. */
const REFRESH_INTERVAL_PER_DURATION = 10;
const ENDPOINT_POLL_INTERVAL_MS = 10_000;
const MAX_NODE_LINKS = 5;
/** The last health is withdrawn once a status takes this long. */
const STATUS_OVERDUE_MS = 4000;

/**
 * @type {{hash: string, grant: string,
 *   create: (parameters: URLSearchParams, access: Access, onError: typeof showError) => View}[]}
 */
const VIEWS = [
  { hash: "#overview", grant: "admin", create: createOverview },
  { hash: "#nodes", grant: "admin", create: createNodeView },
  { hash: "#shards", grant: "admin", create: createShardView },
  { hash: "#shared", grant: "admin", create: createSharedView },
  { hash: "#files", grant: "read", create: createFileView },
  { hash: "#usage", grant: "read", create: createUsageView },
  { hash: "#find", grant: "read", create: createFindView },
];

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const sleep = (/** @type {number} */ milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));

/** Aborted when the current view is replaced. */
let viewLifetime = new AbortController();
/** The nodes that were alive when last listed. @type {{url: string, zone?: string}[]} */
let liveNodes = [];

/** @param {ReturnType<typeof getHealthState>} [state] */
function showHealth(state) {
  getElement("health").replaceChildren(state ? createBadge(state) : "");
  document.title = state ? `${state.label} · dedupvol` : "dedupvol";
}

async function refreshLiveNodes() {
  liveNodes = (await fetchEndpoints()).endpoints;
  return ENDPOINT_POLL_INTERVAL_MS;
}

/** Returns the pages of other live nodes. The zones take turns, because a whole one may have failed with this node. */
function selectOtherPages() {
  const others = liveNodes.filter(({ url }) => /^https?:/.test(url) && URL.canParse(url) && new URL(url).origin !== location.origin);
  const indexed = [...Map.groupBy(others, ({ zone }) => zone).values()].flatMap((nodes) => nodes.map(({ url }, index) => ({ url, index })));
  return indexed.sort((a, b) => a.index - b.index).slice(0, MAX_NODE_LINKS).map(({ url }) => new URL("/-/ui/", url));
}

/** @param {unknown} [error] Absent to clear the message. */
function showError(error) {
  if (hasStatus(error, 401)) changeToken("");
  getElement("error").textContent = error instanceof Error ? error.message : "";
  const links = selectOtherPages().map((url) => createElement("a", { href: url + location.hash }, url.host));
  if (!(error instanceof ConnectionError) || links.length === 0) return;
  getElement("error").append(" Sign in on another node:", ...links.flatMap((link) => [" ", link]));
}

/**
 * Repeats refresh while the tab is visible. After a failure, it shows the error and dims element until the next success.
 * @param {() => Promise<number>} refresh Returns the interval to the next call, in milliseconds.
 * @param {HTMLElement | undefined} element @param {AbortSignal} signal
 */
async function pollUntilAborted(refresh, element, signal) {
  for (let interval = 0, isFailing = false; !signal.aborted; ) {
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    try {
      interval = await refresh();
      if (isFailing && !signal.aborted) showError();
      isFailing = false;
    } catch (error) {
      if (!signal.aborted) showError(error);
      isFailing = true;
    }
    element?.classList.toggle("stale", isFailing);
    await sleep(Math.max(MIN_POLL_INTERVAL_MS, interval));
  }
}

/** Starts pollUntilAborted, and resolves at the first success. @type {typeof pollUntilAborted} */
const startPolling = (refresh, element, signal) =>
  new Promise((resolve) => pollUntilAborted(async () => {
    const interval = await refresh();
    resolve();
    return interval;
  }, element, signal));

/** @param {View} view @param {AbortSignal} signal */
async function refreshStatus(view, signal) {
  function showUnknownStatus() {
    if (signal.aborted) return;
    showHealth({ label: "Status unknown", severity: "critical" });
    if (view.update) view.element.classList.add("stale");
  }
  const overdueTimer = setTimeout(showUnknownStatus, STATUS_OVERDUE_MS);
  const status = await fetchStatus().catch((error) => {
    showUnknownStatus();
    throw error;
  }).finally(() => clearTimeout(overdueTimer));
  if (signal.aborted) return 0;
  showHealth(getHealthState(status));
  // Unlike the list of endpoints, a status is current while the control shard has no quorum.
  liveNodes = status.nodes.filter((node) => node.liveness === "alive");
  await view.update?.(status);
  return status.nodes.length * POLL_INTERVAL_PER_NODE_MS;
}

/** Repeats the load of view while an outage fails it. @param {View} view @param {AbortSignal} signal */
async function loadView(view, signal) {
  for (let isRepeat = false; !signal.aborted; isRepeat = true) {
    try {
      await view.load?.();
      if (isRepeat && !signal.aborted) showError();
      return;
    } catch (error) {
      if (!signal.aborted) showError(error);
      if (!(error instanceof ConnectionError || hasStatus(error, 503) || hasStatus(error, 429))) return;
    }
    await sleep(MIN_POLL_INTERVAL_MS);
  }
}

/** @param {View} view */
async function refreshView(view) {
  const startTime = performance.now();
  await view.refresh?.();
  return (performance.now() - startTime) * REFRESH_INTERVAL_PER_DURATION;
}

/** @param {string} grant @param {Access} access @returns {View} */
function createForbiddenView(grant, { grants }) {
  const reason = `This view needs the ${grant} grant. The token has: ${grants.join(", ")}.`;
  return { element: createCard("Forbidden", createElement("p", {}, reason)) };
}

/**
 * Opens the view in the URL, or without one the first that the token may see. Resolves once it has its first data.
 * @param {Access} access @param {AbortSignal} signal
 */
async function openView(access, signal) {
  const permitted = VIEWS.filter(({ grant }) => access.grants.includes(grant));
  const [requestedHash, query] = location.hash.split("?");
  const selected = VIEWS.find(({ hash }) => hash === requestedHash)
    ?? permitted[0] ?? VIEWS.find(({ grant }) => grant === "read");
  for (const tab of getElement("tabs").querySelectorAll("a")) {
    tab.ariaCurrent = tab.hash === selected.hash ? "page" : null;
    tab.hidden = !permitted.some(({ hash }) => hash === tab.hash);
  }
  const showViewError = (/** @type {unknown} */ error) => void (signal.aborted || showError(error));
  const view = permitted.includes(selected)
    ? selected.create(new URLSearchParams(query), access, showViewError) : createForbiddenView(selected.grant, access);
  getElement("view").append(view.element);
  const isAdmin = access.grants.includes("admin");
  const firstStatus = isAdmin && startPolling(() => refreshStatus(view, signal), view.update && view.element, signal);
  if (!isAdmin) startPolling(refreshLiveNodes, undefined, signal);
  const firstRefresh = view.refresh && startPolling(() => refreshView(view), view.element, signal);
  await Promise.all([loadView(view, signal), firstRefresh, view.update && firstStatus]);
}

async function showView() {
  viewLifetime.abort();
  viewLifetime = new AbortController();
  const [{ signal }, isSignedIn] = [viewLifetime, getToken() !== ""];
  showError();
  getElement("view").replaceChildren();
  getElement("sign-in").hidden = isSignedIn;
  getElement("tabs").hidden = !isSignedIn;
  getElement("loading").hidden = !isSignedIn;
  if (!isSignedIn) return tokenInput.focus();

  while (!signal.aborted) {
    try {
      const [access] = await Promise.all([fetchAccess(), liveNodes.length > 0 || refreshLiveNodes()]);
      if (signal.aborted) return;
      showError();
      await openView(access, signal);
      if (!signal.aborted) getElement("loading").hidden = true;
      return;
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
