// Drives the status page of a real cluster in headless Chromium. Run it with `make test-browser`.
// With $SCREENSHOT_DIRECTORY set, it also saves a screenshot at the end of each test.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

const BASE_PORT = Number(process.env.BASE_PORT ?? 14000);
const ORIGIN = `http://127.0.0.1:${BASE_PORT}`;
const MARKUP = `<img src=x onerror="document.title='injected'">&amp;`;
const SCRIPT = "document.title = 'injected'";
const clusterDirectory = mkdtempSync(join(tmpdir(), "dedupvol-browser-"));
let browser, rootToken;

function runCommand(...commandArguments) {
  const env = { DEDUPVOL_ENDPOINTS: ORIGIN, DEDUPVOL_TOKEN: rootToken };
  return execFileSync("../../bin/dedupvol", commandArguments, { env, encoding: "utf8", stdio: "pipe" }).trim();
}

async function sendRequest(route, { headers, ...options } = {}) {
  const response = await fetch(ORIGIN + route, { ...options, headers: { ...headers, Authorization: `Bearer ${rootToken}` } });
  assert.ok(response.ok, `${route}: status ${response.status}`);
  return response.json();
}

const saveFile = (path, body, type = "text/plain") =>
  sendRequest(`/v1/files/${encodeURIComponent(path)}`, { method: "PUT", body, headers: { "Content-Type": type } });

async function signIn(page, token = rootToken, fragment = "") {
  await page.goto(`${ORIGIN}/-/ui${fragment}`);
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

const startNodes = () => runCommand("cluster", "up", "--dir", clusterDirectory, "--nodes", "3", "--base-port", String(BASE_PORT));
const clickLink = (page, name) => page.getByRole("link", { name, exact: true }).click();
const killNode = (number) => process.kill(Number(readFileSync(join(clusterDirectory, `node-${number}/pid`), "utf8")), "SIGKILL");
const waitForText = (page, text) => page.getByText(text).first().waitFor();

/** Also fails on a script error, a policy violation, a foreign URL or a secret in a URL. */
function testPage(name, run) {
  test(name, async (t) => {
    const context = await browser.newContext({ viewport: { width: 1280, height: 760 } });
    t.after(() => context.close());
    context.setDefaultTimeout(120_000);
    const [page, violations] = [await context.newPage(), []];
    page.on("pageerror", (error) => violations.push(error));
    page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && violations.push(message.text()));
    context.on("request", (request) => {
      if (!request.url().startsWith(ORIGIN) || request.url().includes(rootToken.split(".")[1])) violations.push(request.url());
    });
    await run(page);
    assert.deepEqual(violations, []);
    assert.notEqual(await page.title(), "injected");
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: join(directory, `${name.replaceAll(/\W+/g, "-")}.png`), fullPage: true });
  });
}

before(async () => {
  startNodes();
  rootToken = readFileSync(join(clusterDirectory, "env"), "utf8").match(/DEDUPVOL_TOKEN=\W?([\w.]+)/)[1];
  await Promise.all(Array.from({ length: 120 }, (_, index) => saveFile(`builds/${1000 + index}`, "x".repeat(1024))));
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"] });
});

beforeEach(() => startNodes()); // The previous test may have killed some.

after(async () => {
  await browser?.close();
  runCommand("cluster", "down", "--dir", clusterDirectory);
  rmSync(clusterDirectory, { recursive: true });
});

testPage("overview shows health, savings and traffic", async (page) => {
  await signIn(page);
  await page.getByRole("heading", { name: "Healthy" }).waitFor();
  await waitForText(page, "119 KiB");
  await waitForText(page, /Uncompressed\s*[\d.]+ KiB/);
  const writer = setInterval(() => saveFile("empty", ""), 200);
  await waitForText(page, /Write p99\s*\d/).finally(() => clearInterval(writer));
});

testPage("most shared content links to all its paths", async (page) => {
  await signIn(page, rootToken, "#shared");
  await page.getByRole("row", { name: /120 1 KiB 119 KiB/ }).getByRole("link", { name: /^builds/ }).click();
  await page.getByRole("button", { name: /Download builds/ }).waitFor();
  await page.goBack();
  await clickLink(page, "All 120");
  await page.getByRole("columnheader", { name: "Path or image" }).waitFor();
  assert.equal(await page.getByRole("link", { name: /^builds/ }).count(), 120);
});

testPage("usage shows sizes and quotas, and keeps its order on reload", async (page) => {
  await saveFile("archive/small", "x");
  runCommand("quota", "set", "builds/", "240KiB");
  await signIn(page, rootToken, "#usage");
  const getFirstRow = () => page.locator("tbody tr").first().innerText();
  assert.match(await getFirstRow(), /builds\/\s+120 KiB\s+120\s+50% of 240 KiB/);
  await page.getByRole("button", { name: "Size" }).click();
  await page.reload();
  assert.match(await getFirstRow(), /archive\/\s+1 B\s+1\s+none/);
  await page.getByLabel("Filter").fill("build");
  await page.reload();
  await waitForText(page, "1–1 of 1");
  await waitForText(page, "All quotas");
});

testPage("the overview has every figure of the status command", async (page) => {
  const status = await sendRequest("/v1/status");
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await signIn(page);
  await waitForText(page, /Tolerates\s*1 host failure/);
  const text = (await page.locator("#view").innerText()).replaceAll(/\s+/g, " ");
  for (const { label, value, note = "" } of status.summary) assert.ok(text.includes(`${label} ${value} ${note}`.trim()), label);
  const printedLabels = runCommand("status").split("\n\n")[0].split("\n").slice(1).map((line) => line.split("  ")[0]);
  assert.deepEqual(printedLabels, status.summary.map(({ label }) => label));
  await clickLink(page, "Nodes");
  await page.getByRole("cell", { name: status.nodes[0].version, exact: true }).nth(2).waitFor();
});

testPage("a file links to its scheme and hosts", async (page) => {
  await signIn(page, rootToken, "#files?prefix=builds%2F");
  await clickLink(page, "1000");
  await waitForText(page, /Stored as\s*replicas\([23]\)\s*On node-\d, node-\d, .* before redundancy/);
});

testPage("a forbidden view names the missing grant", async (page) => {
  await signIn(page, runCommand("token", "derive", "--ttl", "1h", "--allow", "read:builds/", "--allow", "write:releases/"), "#nodes");
  await waitForText(page, "This view needs the admin grant. The token has: read, write.");
  await clickLink(page, "Files");
  await clickLink(page, "1000");
  await waitForText(page, "The scheme and the hosts need the admin grant.");
  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(page, runCommand("token", "create", "--grants", "write", "writer"));
  await waitForText(page, "This view needs the read grant. The token has: write.");
});

testPage("usage shows inherited quotas, refreshes and reports a failed refresh", async (page) => {
  runCommand("quota", "set", "team-b", "1KiB");
  await saveFile("team-b/first", "x".repeat(256));
  assert.match(runCommand("du", "team-b/"), /25% of 1.0 KiB on "team-b" .* "team-b\/"/);
  await signIn(page, runCommand("token", "create", "--grants", "read", "usage"), "#usage");
  await page.getByRole("row", { name: 'team-b/ 256 B 1 25% of 1 KiB on "team-b"' }).waitFor();
  await saveFile("team-b/second", "x".repeat(256));
  await page.getByRole("row", { name: 'team-b/ 512 B 2 50% of 1 KiB on "team-b"' }).waitFor();
  await page.route("**/v1/usage?*", (route) => route.abort());
  await page.getByRole("alert").getByText("does not answer").waitFor();
  await page.locator(".stale").getByText("Measured at").waitFor();
  await page.unrouteAll();
  await page.locator(".stale").waitFor({ state: "detached" });
});

testPage("a token with several prefixes starts at their list", async (page) => {
  await signIn(page, runCommand("token", "create", "--grants", "read", "--prefix", "builds/", "--prefix", "team/a/", "two"));
  await page.getByRole("link", { name: "team/a/" }).waitFor();
  assert.deepEqual(await page.getByRole("navigation").getByRole("link").allInnerTexts(), ["Files", "Usage", "Find"]);
  await clickLink(page, "Usage");
  await page.getByRole("row", { name: /builds\/ 120 KiB/ }).waitFor();
  assert.equal(await page.getByRole("alert").count(), 0);
});

testPage("downloads on a phone keep their name and report failures", async (page) => {
  const name = "torch-2.1%2Bcu118+a b-cp311-cp311-manylinux_2_28_x86_64.whl";
  await page.setViewportSize({ width: 360, height: 700 });
  await signIn(page, rootToken, "#files?prefix=wheels%2F");
  await waitForText(page, "No path starts");
  await saveFile(`wheels/${name}`, "wheel");
  await page.getByRole("button", { name: "List" }).click();
  const button = page.getByRole("button", { name: "Download" });
  const { x, width } = await button.boundingBox();
  assert.ok(x + width <= 360, `the button ends at ${x + width}`);
  const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
  assert.equal(download.suggestedFilename(), name);
  runCommand("rm", `wheels/${name}`);
  await button.click();
  await page.getByRole("alert").getByText("The download failed: not found").waitFor();
  assert.equal(page.context().pages().length, 1);
});

testPage("the latency plot shows an outlier and keeps its readout", async (page) => {
  let refreshCount = 0;
  await page.route("**/v1/traffic", (route) => {
    const latencies = [0.005, 0.02, 30, 0.005, refreshCount++ ? 0.021 : 0.02, 0.005, 0.02, 0.005, 0.005];
    const periods = latencies.map((p99_seconds) => {
      const rates = { requests_per_second: 1, errors_per_second: 0, bytes_per_second: 1 };
      return { reads: { ...rates, p99_seconds }, writes: rates };
    });
    return route.fulfill({ json: { period_seconds: 15, periods } });
  });
  await signIn(page);
  const plot = page.getByRole("img", { name: "Latency" });
  await plot.hover();
  await waitForText(page, /Read p99\s*21 ms/);
  const heights = (await plot.locator("path.reads:not(.dashed)").getAttribute("d")).match(/[\d.]+(?=h0)/g).map(Number);
  assert.ok(heights[1] - heights[2] > 0.1, `5 ms and 20 ms are at ${heights[1]} and ${heights[2]}`);
});

testPage("a token sees its own files until it is revoked", async (page) => {
  const token = runCommand("token", "create", "--grants", "read", "--prefix", "builds/", "reader");
  await signIn(page, ` ${token} `);
  await clickLink(page, "Next page");
  await page.getByRole("cell", { name: "1119", exact: true }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 20);
  await clickLink(page, "Previous page");
  await page.getByRole("cell", { name: "1000", exact: true }).waitFor();
  await page.getByLabel("Path prefix").fill("other/");
  await page.keyboard.press("Enter");
  await waitForText(page, "outside the prefixes");
  runCommand("token", "revoke", token.split(".")[0]);
  await page.reload();
  await page.getByLabel("Token").waitFor();
  assert.ok(!(await page.evaluate(() => JSON.stringify(sessionStorage))).includes(token));
});

testPage("paths stay text and files download unchanged", async (page) => {
  const content = `<script>${SCRIPT}</script>`;
  await saveFile(`${MARKUP}/../${MARKUP} 100%+?#é\n.html`, content, "text/html");
  await signIn(page, rootToken, "#files");
  await clickLink(page, `${MARKUP}/`);
  await clickLink(page, "../");
  await waitForText(page, `${MARKUP} 100%+?#é`);
  assert.equal(await page.locator("main img").count(), 0);
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name: "Download" }).click()]);
  assert.equal(readFileSync(await download.path(), "utf8"), content);
  assert.match(download.suggestedFilename(), /é.*\.html$/);
});

testPage("stored HTML and SVG get no script and no origin", async (page) => {
  await signIn(page);
  await page.setExtraHTTPHeaders({ Authorization: `Bearer ${rootToken}` });
  for (const type of ["image/svg+xml", "text/html"]) {
    await saveFile(`active/${type}`, `<svg xmlns="http://www.w3.org/2000/svg"><script>${SCRIPT}</script></svg>`, type);
    const response = await page.goto(`${ORIGIN}/v1/files/active/${type}`);
    assert.equal(response.headers()["content-type"], type);
    assert.deepEqual(await page.evaluate(() => [window.origin, document.title]), ["null", ""]);
  }
});

testPage("1,000 nodes and 5,000 shards stay navigable", async (page) => {
  const status = await sendRequest("/v1/status");
  const nodes = Array.from({ length: 1000 }, (_, index) =>
    ({ ...status.nodes[0], id: `id${index}`, host: `store-${index}`, blob_count: index, liveness: index % 25 ? "alive" : "suspect" }));
  const shards = Array.from({ length: 5000 }, (_, index) => {
    const voters = [0, 1, 2, 3, 4].map((offset) => nodes[(index + offset) % nodes.length].id);
    return { ...status.shards[1], id: `shard${index}`, start: MARKUP, leader: voters[0], voters };
  });
  const problems = nodes.filter((node) => node.liveness !== "alive")
    .map((node) => ({ code: "node_unreachable", message: `${node.host} does not answer`, action: MARKUP }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, healthy: false, nodes, shards, problems } }));
  await signIn(page, rootToken, "#shards");
  await waitForText(page, "1–50 of 5,000");
  await page.getByLabel("Filter").fill("Degraded");
  await page.getByRole("button", { name: "Next" }).click();
  await waitForText(page, "51–100 of 1,000");
  assert.equal(await page.locator("tbody tr").count(), 50);
  await clickLink(page, "Overview");
  await clickLink(page, "40 suspect");
  await waitForText(page, "1–40 of 40");
  await page.getByRole("button", { name: "Blobs" }).dblclick();
  assert.equal(await page.getByRole("cell").first().textContent(), "store-975");
  await clickLink(page, "Overview");
  await waitForText(page, "37 more of this kind");
});

testPage("the overview leads to the hottest host", async (page) => {
  await saveFile("hot", "x");
  const status = await sendRequest("/v1/status");
  const [node, shard] = [status.nodes[2], status.shards[1]];
  node.load.awaited_fraction = 0.47;
  Object.assign(shard, { start: MARKUP, load: { writes: { per_second: 2700, p99_seconds: 0.5 } } });
  const slowWrites = { per_second: 12, mean_seconds: 0.2, steps: [{ name: "link", mean_seconds: 0.15 }] };
  Object.assign(status.load, { hottest_nodes: [node.id], hottest_shards: [shard.id], slow_writes: slowWrites });
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await signIn(page);
  await waitForText(page, "12 per second, with a mean of 200 ms");
  await page.getByRole("row", { name: `namespace ${MARKUP}` }).getByText("2,700").waitFor();
  await page.getByRole("row", { name: `${node.host} 47%` }).getByRole("link").click();
  await waitForText(page, "1–1 of 1");
  await page.getByRole("row", { name: node.id }).getByText("47%").waitFor();
});

testPage("usage shows the trash and exact percentages, as du does", async (page) => {
  runCommand("protect", "set", "--trash", "1d", "protected/");
  runCommand("quota", "set", "protected/", "100B");
  await saveFile("protected/file", "x".repeat(40));
  await saveFile("protected/file", "x".repeat(29));
  assert.match(runCommand("du", "--json", "protected/"), /"trash_bytes":\s*40/);
  await signIn(page, rootToken, "#usage");
  await page.getByRole("row", { name: /protected\/ 29 B 1 29% of 100 B 40 B/ }).first().waitFor({ timeout: 10_000 });
});

testPage("a view loads after an outage", async (page) => {
  await page.route("**/v1/shared", (route) => route.fulfill({ status: 503, json: { message: "shard 7: no quorum" } }), { times: 1 });
  await signIn(page, rootToken, "#shared");
  await waitForText(page, "do not answer at the moment");
  assert.ok(await page.getByRole("status").isVisible());
  assert.doesNotMatch(await page.locator("body").innerText(), /shard 7/);
  await page.getByRole("link", { name: "All 120" }).waitFor({ timeout: 10_000 });
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await page.getByRole("status").waitFor({ state: "hidden" });
});

testPage("a frozen server is not shown as healthy", async (page) => {
  await signIn(page);
  await page.getByRole("heading", { name: "Healthy" }).waitFor();
  await page.route("**/v1/status", () => {});
  await page.getByText("Status unknown").waitFor({ timeout: 12_000 });
});

testPage("an unreachable server is not shown as healthy", async (page) => {
  await signIn(page, rootToken, "#shards");
  await waitForText(page, "Healthy");
  await page.route("**/v1/status", (route) => route.abort());
  await waitForText(page, "Status unknown");
  await page.unrouteAll();
  await page.getByRole("alert").waitFor({ state: "hidden" });
});

testPage("a killed node appears with the action to take", async (page) => {
  await signIn(page);
  killNode(3);
  await waitForText(page, /host \S*3 does not answer/);
  await waitForText(page, "check its process");
  await clickLink(page, "Nodes");
  await page.getByRole("row", { name: /3 suspect/ }).waitFor();
});

testPage("figures of unreachable nodes are unknown", async (page) => {
  killNode(2);
  killNode(3);
  await signIn(page, rootToken, "#nodes");
  await page.getByRole("row", { name: /2 suspect.* unknown unknown unknown unknown/ }).waitFor();
  await clickLink(page, "Overview");
  await waitForText(page, /Free space\s*≥ .*no report from 2 nodes/);
});

testPage("the death of the serving node leads to the others", async (page) => {
  const status = await sendRequest("/v1/status");
  const endpoints = [{ url: ORIGIN }, { url: `http://127.0.0.1:${BASE_PORT + 2}` }, { url: `javascript:${SCRIPT}` }];
  const nodes = endpoints.map((endpoint, index) => ({ ...status.nodes[index], ...endpoint, liveness: "alive" }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, healthy: true, nodes } }), { times: 1 });
  await signIn(page, rootToken, "#overview");
  await page.locator(".health").waitFor();
  killNode(1);
  await waitForText(page, `127.0.0.1:${BASE_PORT} does not answer. Sign in on another node`);
  assert.equal(await page.getByRole("alert").getByRole("link").getAttribute("href"), `${endpoints[1].url}/-/ui/#overview`);
  assert.ok(await page.locator(".health").isHidden());
  assert.doesNotMatch(await page.locator("body").innerText(), /TypeError/);
});

testPage("an outage keeps its advice, and offers only live nodes", async (page) => {
  await signIn(page);
  await page.locator(".health").waitFor();
  killNode(2);
  await waitForText(page, "check its process");
  await page.route("**/v1/status", (route) => route.abort());
  await waitForText(page, "These are the last known problems");
  assert.ok(await page.getByText("check its process").isVisible());
  assert.equal(await page.locator(".health").evaluate((card) => getComputedStyle(card).opacity), "1");
  const status = await sendRequest("/v1/status");
  const expected = new URL(status.nodes.find((node) => node.host.endsWith("3")).url).host;
  assert.deepEqual(await page.getByRole("alert").getByRole("link").allTextContents(), [expected]);
});

testPage("a page that opens without a quorum says that it is loading", async (page) => {
  killNode(2);
  killNode(3);
  await signIn(page, rootToken, "#files");
  await page.getByRole("status").waitFor();
  await waitForText(page, "do not answer at the moment");
  assert.doesNotMatch(await page.locator("body").innerText(), /unavailable:|deadline/);
});
