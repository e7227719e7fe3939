// Uses the console as an engineer would. main.rs starts the plant, and says where it is.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { connect } from "node:net";
import { chromium } from "playwright-core";

/**
 * @type {{ url: string, key: string, home: string, cell: string, gateHost: string,
 *   gatePort: number, servingPid: number, farPid: number }}
 */
const { url, key, home, cell, gateHost, gatePort, servingPid, farPid } = JSON.parse(
  process.argv[2],
);
const MARKUP = "<img src=x onerror=alert(1)>";

const browser = await launchTrusting(`${home}/authority.pem`);
const page = await browser.newPage();
/** @type {string[]} */
const surprises = [];
page.on("pageerror", (error) => surprises.push(error.message));
page.on("request", (request) => request.url().startsWith(url) || surprises.push(request.url()));
page.on("console", (line) => /Security Policy/.test(line.text()) && surprises.push(line.text()));
try {
  await signIn();
  await openCell();
  await findAWrite();
  await gapsInProofShow();
  await markupStaysText();
  await troubleShows();
  assert.deepEqual(surprises, []);
} finally {
  await browser.close();
}

/** @param {string} authority */
function launchTrusting(authority) {
  const store = `${home}/.pki/nssdb`;
  mkdirSync(store, { recursive: true });
  execFileSync("certutil", ["-d", `sql:${store}`, "-N", "--empty-password"]);
  execFileSync("certutil", [
    "-d",
    `sql:${store}`,
    "-A",
    "-t",
    "C,,",
    "-n",
    "gate",
    "-i",
    authority,
  ]);
  return chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    env: { HOME: home },
    args: ["--no-proxy-server"],
  });
}

async function signIn() {
  await page.goto(url);
  await page.getByLabel("Read-only key").fill("a guess");
  await page.keyboard.press("Enter");
  await page.getByText("Refused:").waitFor();
  assert.equal(await page.locator("a.tile").count(), 0);

  await page.getByLabel("Read-only key").fill(` ${key} `);
  await page.keyboard.press("Enter");
  await page.locator(".figure", { hasText: /Nodes up6of 6/ }).waitFor();
  assert.equal(await page.locator(".hall").count(), 2);
  assert.equal(await page.locator("a.tile").count(), 4);
}

async function openCell() {
  await page.locator(`a.tile[href$="${cell}"]`).click();
  await page.locator(".seat .badge", { hasText: "leader" }).waitFor();
  assert.equal(await page.locator(".seat").count(), 3);
  await page.locator(".seat", { hasText: /Signed by two nodes[1-9]/ }).first().waitFor();
  // A line needs two samples of real waits.
  await page.locator('.plot path.blue[d*="L"]').waitFor({ state: "attached" });
}

async function findAWrite() {
  // Sets holding register 60000, which the load never touches, to 4321.
  const station = connect(gatePort, gateHost);
  const send = () => station.write(Buffer.from("0007000000060106ea6010e1", "hex"));
  // Like any station, it tries again if a write times out.
  const retries = setInterval(send, 500);
  await once(station, "data");
  clearInterval(retries);
  station.destroy();

  await page.getByText("Search its audit log").click();
  await page.locator("tbody tr").first().waitFor();
  await page.getByLabel("Register").fill("60000");
  await page.getByLabel("From (UTC)").fill("2020-01-01T00:00");
  const found = page.locator("tbody tr", { hasText: /holding 60000\s*4321\s*forwarded/ });
  const signed = found.getByText("signed", { exact: true }).first();
  // Nodes sign about once a second.
  let tries = 0;
  do {
    assert.ok(tries++ < 40, await page.locator("main").innerText());
    await page.getByRole("button", { name: "Search" }).click();
    await page.waitForURL(/register=60000/);
    await page.waitForTimeout(500);
  } while (!(await signed.isVisible()));
  assert.equal(await page.locator("tbody tr", { hasNotText: "holding 60000" }).count(), 0);
}

/** A young plant has archived nothing and signs within a second, so a real answer is edited. */
async function gapsInProofShow() {
  const search = /\/log\?.*partial=true/;
  const real = await page.evaluate(
    async ([path, key]) =>
      (await fetch(path, { headers: { authorization: `Bearer ${key}` } })).text(),
    [`/api/cell/${cell}/log?last=1`, key],
  );
  const unsigned = JSON.stringify({ ...JSON.parse(real), signed: false });
  const body = `{"archived_before":1048576}\n${unsigned}\n`;
  await page.route(search, (route) => route.fulfill({ body }), { times: 1 });
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByText(/Records before 1.048.576 are archived/).waitFor();
  await page.locator("tbody tr", { hasText: "not signed yet" }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 1);
}

async function markupStaysText() {
  // The node's refusal quotes the unknown field of a link that someone has sent.
  await page.goto(
    `${url}#/audit?${new URLSearchParams({ cell, controller: MARKUP, [MARKUP]: "1" })}`,
  );
  await page.getByRole("alert").getByText(MARKUP).waitFor();
  assert.equal(await page.getByLabel("Controller").inputValue(), MARKUP);
  assert.equal(await page.locator("main img").count(), 0);
}

async function troubleShows() {
  await page.getByRole("link", { name: "Plant" }).click();
  process.kill(farPid, "SIGSTOP");
  await page.locator(".problem", { hasText: "Node unreachable" }).getByText(cell).waitFor();
  await page.locator(`a.tile:not(.ok)[href$="${cell}"]`).waitFor();
  process.kill(servingPid, "SIGKILL");
  await page.getByText("Not live").waitFor();
}
