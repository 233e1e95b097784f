// The server's routes. The types repeat internal/api/admin/schema and the native API's listing.

/**
 * @typedef {{code: string, message: string, action: string}} Problem
 * @typedef {{id: string, host: string, zone: string, site?: string, address: string, url: string, liveness: string, slow?: boolean, maintenance_until?: string, role: string, version: string,
 *   physical_bytes: number, capacity_bytes: number, free_bytes: number, blob_count: number,
 *   corrupt_blob_count: number, replica_count: number, leader_count: number, disks?: {state: string}[], load?: NodeLoad}} Member
 * @typedef {{id: string, kind: string, start: string, leader: string, voters: string[],
 *   learners?: string[], row_count: number, load?: {reads?: Latency, writes?: Latency, queueing?: Latency}}} Shard
 * @typedef {{per_second: number, p99_seconds: number}} Latency
 * @typedef {{awaited_fraction: number, cpu_cores: number, requests: Latency, operations_per_second: number,
 *   queueing_p99_seconds: number}} NodeLoad
 * @typedef {{per_second: number, mean_seconds: number, steps: {name: string, mean_seconds: number}[]}} SlowRequests
 * @typedef {{slow_seconds: number, slow_reads: SlowRequests, slow_writes: SlowRequests,
 *   hottest_nodes: string[], hottest_shards: string[]}} Load
 * @typedef {{name: string, label: string, value: string, note?: string, bytes?: number, warning?: boolean}} Figure
 * @typedef {{healthy: boolean, cluster_id: string, repair_queued_count: number, repair_copied_bytes: number,
 *   summary: Figure[], problems: Problem[], nodes: Member[], shards: Shard[], load?: Load}} Status
 * @typedef {{requests_per_second: number, errors_per_second: number, bytes_per_second: number,
 *   p50_seconds?: number, p99_seconds?: number}} Rates
 * @typedef {{reads: Rates, writes: Rates}} Period
 * @typedef {{period_seconds: number, periods: Period[]}} Traffic
 * @typedef {{sha256: string, size: number, ref_count: number, example_path?: string}} SharedContent
 * @typedef {{path: string, size: number, sha256: string, modified: string}} StoredFile
 * @typedef {{files: StoredFile[], prefixes: string[], next: string}} Listing
 * @typedef {{grants: string[], prefixes: string[]}} Access
 * @typedef {{prefix: string, quota_bytes: number, logical_bytes?: number}} Quota
 * @typedef {{prefix: string, file_count: number, logical_bytes: number, quota_bytes?: number,
 *   trash_bytes?: number, upload_bytes?: number, inherited_quotas?: Quota[]}} Usage
 * @typedef {{kind: string, path?: string, repository?: string, digest?: string, tags?: string[], modified: string}} Match
 */

const TOKEN_KEY = "dedupvol-token";
const REQUEST_TIMEOUT_MS = 30_000;

export class ResponseError extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** The messages of these statuses name shards and calls, which tell a reader nothing. @param {number} status @param {string} message */
function createResponseError(status, message) {
  if (status === 429) return new ResponseError(status, "The cluster is overloaded at the moment.");
  return new ResponseError(status, status === 503 ? "The hosts that this needs do not answer at the moment." : message);
}

/** @param {unknown} error @param {number} status */
export const hasStatus = (error, status) => error instanceof ResponseError && error.status === status;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? "";

/** @param {string} token Empty to sign out. */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** The serving node refused the connection, broke it or timed out. */
export class ConnectionError extends Error {}

/** @returns {never} */
function throwConnectionError() {
  throw new ConnectionError(`${location.host} does not answer.`);
}

/** @param {string} url @param {RequestInit} options */
const sendRequest = (url, options) =>
  fetch(url, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), cache: "no-store" }).catch(throwConnectionError);

/** @param {string} route */
async function fetchJSON(route) {
  // The encoding changes no valid token, and lets the server refuse one that is not Latin-1.
  const response = await sendRequest(route, { headers: { Authorization: `Bearer ${encodeURIComponent(getToken())}` } });
  if (response.ok) return response.json().catch(throwConnectionError);
  const body = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw createResponseError(response.status, body.message);
}

/** @returns {Promise<Access>} */
export const fetchAccess = () => fetchJSON("/v1/token");

/** @returns {Promise<{endpoints: {url: string, zone?: string}[]}>} */
export const fetchEndpoints = () => fetchJSON("/v1/endpoints");

/** @param {string} prefix @param {string} after @returns {Promise<Usage & {children: Usage[], next?: string}>} */
export const fetchUsage = (prefix, after) => fetchJSON(`/v1/usage?${new URLSearchParams({ prefix, after })}`);

/** @returns {Promise<{quotas: Usage[]}>} */
export const fetchQuotas = () => fetchJSON("/v1/quotas");

/** @param {string} sha256 @param {string} after @returns {Promise<{matches: Match[], next: string}>} */
export const fetchMatches = (sha256, after) => fetchJSON(`/v1/find?${new URLSearchParams({ sha256, after })}`);

/** @param {string} sha256 @returns {Promise<{scheme: string, stored_size?: number, hosts: string[]}>} */
export const fetchStorage = (sha256) => fetchJSON(`/v1/storage/${encodeURIComponent(sha256)}`);

/** @returns {Promise<Status>} */
export const fetchStatus = () => fetchJSON("/v1/status");

/** @returns {Promise<Traffic>} */
export const fetchTraffic = () => fetchJSON("/v1/traffic");

/** @returns {Promise<{contents: SharedContent[]}>} */
export const fetchMostShared = () => fetchJSON("/v1/shared");

/** @param {string} prefix @param {string} after @returns {Promise<Listing>} */
export const fetchListing = (prefix, after) =>
  fetchJSON(`/v1/files?${new URLSearchParams({ prefix, after, delimiter: "/", limit: "100" })}`);

/**
 * Submits a form, so that the browser streams the file to disk. The page cannot see that response, so it
 * first starts the same download itself. The path is in the query, because a form field would have its
 * line breaks normalized.
 * @param {string} path
 */
export async function downloadFile(path) {
  const action = `download?${new URLSearchParams({ path })}`;
  const response = await sendRequest(action, { method: "POST", body: new URLSearchParams({ token: getToken() }) });
  if (!response.ok) throw createResponseError(response.status, await response.text());
  await response.body?.cancel();
  const form = Object.assign(document.createElement("form"), { method: "post", action });
  form.append(Object.assign(document.createElement("input"), { type: "hidden", name: "token", value: getToken() }));
  document.body.append(form);
  form.submit();
  form.remove();
}
