// The server's routes. The types repeat internal/api/admin/schema and the native API's listing.

/**
 * @typedef {{code: string, message: string, action: string}} Problem
 * @typedef {{id: string, host: string, zone: string, address: string, liveness: string, role: string,
 *   physical_bytes: number, capacity_bytes: number, free_bytes: number, blob_count: number,
 *   corrupt_blob_count: number, replica_count: number, leader_count: number}} Member
 * @typedef {{id: string, kind: string, start: string, leader: string, voters: string[],
 *   learners?: string[], row_count: number}} Shard
 * @typedef {{healthy: boolean, cluster_id: string, file_count: number, content_count: number,
 *   logical_bytes: number, distinct_bytes: number, physical_bytes: number, capacity_bytes: number,
 *   reclaimable_bytes: number, free_bytes: number, repair_queued_count: number, repair_copied_bytes: number,
 *   problems: Problem[], nodes: Member[], shards: Shard[]}} Status
 * @typedef {{requests_per_second: number, errors_per_second: number, bytes_per_second: number,
 *   p50_seconds?: number, p99_seconds?: number}} Rates
 * @typedef {{reads: Rates, writes: Rates}} Period
 * @typedef {{period_seconds: number, periods: Period[]}} Traffic
 * @typedef {{sha256: string, size: number, ref_count: number, example_path?: string}} SharedContent
 * @typedef {{path: string, size: number, sha256: string, modified: string}} StoredFile
 * @typedef {{files: StoredFile[], prefixes: string[], next: string}} Listing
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

export const getToken = () => sessionStorage.getItem(TOKEN_KEY) ?? "";

/** @param {string} token Empty to sign out. */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

/** @param {string} route */
async function fetchJSON(route) {
  const response = await fetch(route, {
    // The encoding changes no valid token, and lets the server refuse one that is not Latin-1.
    headers: { Authorization: `Bearer ${encodeURIComponent(getToken())}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    cache: "no-store",
  });
  if (response.ok) return response.json();
  const body = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw new ResponseError(response.status, body.message);
}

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
 * Submits a form, so that the browser streams the file to disk. An error opens in a new tab. The
 * path is in the query, because a form field would have its line breaks normalized.
 * @param {string} path
 */
export function downloadFile(path) {
  const action = `download?${new URLSearchParams({ path })}`;
  const form = Object.assign(document.createElement("form"), { method: "post", action, target: "_blank" });
  form.append(Object.assign(document.createElement("input"), { type: "hidden", name: "token", value: getToken() }));
  document.body.append(form);
  form.submit();
  form.remove();
}
