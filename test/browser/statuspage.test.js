// Drives the status page of a real cluster in headless Chromium. Run it with `make test-browser`.
// With $SCREENSHOT_DIRECTORY set, it also saves a screenshot at the end of each test.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const BASE_PORT = 14000;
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

const clickLink = (page, name) => page.getByRole("link", { name, exact: true }).click();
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
  runCommand("cluster", "up", "--dir", clusterDirectory, "--nodes", "3", "--base-port", String(BASE_PORT));
  rootToken = readFileSync(join(clusterDirectory, "env"), "utf8").match(/DEDUPVOL_TOKEN=\W?([\w.]+)/)[1];
  await Promise.all(Array.from({ length: 120 }, (_, index) => saveFile(`builds/${1000 + index}`, "x".repeat(1024))));
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"] });
});

after(async () => {
  await browser?.close();
  runCommand("cluster", "down", "--dir", clusterDirectory);
  rmSync(clusterDirectory, { recursive: true });
});

testPage("overview shows health, savings and traffic", async (page) => {
  await signIn(page);
  await page.getByRole("heading", { name: "Healthy" }).waitFor();
  await waitForText(page, "119 KiB");
  const writer = setInterval(() => saveFile("empty", ""), 200);
  await waitForText(page, /Write p99\s*\d/).finally(() => clearInterval(writer));
});

testPage("most shared content links to a path", async (page) => {
  await signIn(page, rootToken, "#shared");
  await page.getByRole("row", { name: /120 1 KiB 119 KiB/ }).getByRole("link").click();
  await page.getByRole("button", { name: /Download builds/ }).waitFor();
  await page.goBack();
  await waitForText(page, "119 KiB");
});

testPage("a token sees its own files until it is revoked", async (page) => {
  const token = runCommand("token", "create", "--grants", "read", "--prefix", "builds/", "reader");
  await signIn(page, ` ${token} `);
  await waitForText(page, "outside the prefixes");
  await page.getByLabel("Path prefix").fill("builds/");
  await page.keyboard.press("Enter");
  await clickLink(page, "Next page");
  await page.getByRole("cell", { name: "1119", exact: true }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 20);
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
  process.kill(Number(readFileSync(join(clusterDirectory, "node-3/pid"), "utf8")), "SIGKILL");
  await waitForText(page, /host \S*3 does not answer/);
  await waitForText(page, "check its process");
  await clickLink(page, "Nodes");
  await page.getByRole("row", { name: /3 suspect/ }).waitFor();
});
