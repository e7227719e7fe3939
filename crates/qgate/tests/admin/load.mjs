// A plant of two halls in Berlin. The cell's first controller rests for two thirds of its deadline after
// each request.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { appendFileSync } from "node:fs";
import { connect } from "node:net";
import { browse, log, search, setting, signIn } from "./session.mjs";

/** @import { Page } from "playwright-core" */

const { url, key, plant, cell, controller } = setting;

await browse(async (page) => {
  await page.goto(url);
  await signIn(page, key);
  await everyNodeHasItsHeadroom(page);
  await aSlowControllerIsNamedBeforeItDropsWrites(page);
  await theLogIsInThePlantsZone(page);
  await aRepeatedHourAsksWhichIsMeant(page);
  await aNodeSaysThatItLacksARevision(page);
});

/** @param {Page} page */
async function everyNodeHasItsHeadroom(page) {
  await page.locator(".figure", { hasText: /Headroom, at least\d+%on \S+, \d+% with a node lost/ }).waitFor();
  await page.locator("tbody tr", { hasText: /\d of 1\d+%\d+%/ }).nth(5).waitFor();

  // No test can fill a node of every machine by just so much, so the figure is put into a true answer.
  await page.route("**/api/plant", async (route) => {
    const json = await page.evaluate(async (key) => (await fetch("/api/plant?true", { headers: { authorization: `Bearer ${key}` } })).json(), key);
    const [node] = /** @type {any} */ (json).nodes;
    Object.assign(node, { name: "<b>full</b>", headroom: 0.009, headroom_without: { b: -0.2, c: 0.001 } });
    await route.fulfill({ json }).catch(() => {});
  });
  await page.locator(".figure .warning", { hasText: "0%on <b>full</b>, perhaps none with a node lost" }).waitFor();
  await page.locator("td .badge.warning", { hasText: "may not be enough" }).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
}

/** @param {Page} page */
async function aSlowControllerIsNamedBeforeItDropsWrites(page) {
  const station = connect(setting.gatePort, setting.gateHost);
  let count = 0;
  const write = () => {
    const id = (++count).toString(16).padStart(4, "0");
    station.write(Buffer.from(`${id}000000060906002a${id}`, "hex"));
  };
  station.on("data", write).on("timeout", write).setTimeout(5000);
  write();
  try {
    const problem = page.locator(".problem", { hasText: "use over half of their deadline" });
    await page.locator(".figure", { hasText: "99th percentile" }).getByRole("link", { name: cell }).waitFor();
    await problem.getByRole("link", { name: `${cell}/${controller}` }).click();
    const rows = page.locator(".panel", { hasText: "Their requests" }).locator("tbody tr");
    await rows.first().locator(".badge.warning", { hasText: /^\d\d%$/ }).waitFor();
    const [slow, idle] = (await rows.allInnerTexts()).map((row) => row.split("\t"));
    assert.deepEqual([slow[0], slow[6]], [controller, "3,000 ms"]);
    // A wait is shown as soon as its write leaves, and logged only with the outcome.
    const waits = () => log(["--plant", plant, "--cell", cell, "--format", "jsonl"]).map((it) => it.waited_us);
    for (let tries = 1; !waits().some((us) => `${(us / 1000).toFixed(1)} ms` === slow[5]); tries++) {
      assert.ok(tries < 20, `no write waited for ${slow[5]}`);
      await page.waitForTimeout(500);
    }
    assert.deepEqual(idle.slice(1), ["0", "0", "–", "–", "–", "1,000 ms", "–", "0", "0"]);
  } finally {
    station.destroy();
  }
}

/** @param {Page} page */
async function theLogIsInThePlantsZone(page) {
  const [{ time }] = log(["--plant", plant, "--cell", cell, "--format", "jsonl"]);
  const local = (ms = 0) => new Date(Date.parse(time) + ms).toLocaleString("sv", { timeZone: "Europe/Berlin" });
  await search(page, { cell });
  await page.getByText("Time (Europe/Berlin)").waitFor();
  await page.locator("td", { hasText: local() }).first().waitFor();

  // The same time on a clock in UTC would be after that write, and a link without a zone still means that.
  await page.getByLabel("To (Europe/Berlin)").fill(local(-120_000).replace(" ", "T").slice(0, 16));
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByText(/^Nothing (in the log|else) matches|ends before|came twice/).or(page.locator("select:invalid")).waitFor();
  await search(page, { cell, from: "2026-01-05T02:00:00" });
  await page.getByText("Time (Europe/Berlin)").waitFor();
  assert.equal(await page.getByLabel("From (Europe/Berlin)").inputValue(), "2026-01-05T03:00");
}

/** @param {Page} page */
async function aRepeatedHourAsksWhichIsMeant(page) {
  await page.goto(`${url}#/state?cell=${cell}`);
  await page.getByLabel("Time, if not now").fill("2025-10-26T02:30");
  await page.getByLabel("Which of the two?", { exact: true }).selectOption("+01:00");
  const asked = page.waitForRequest(/api\/state.*at=2025-10-26T02%3A30%2B01%3A00/);
  await page.getByRole("button", { name: "Show", exact: true }).click();
  await (await asked).response();
  await page.getByText("no such write up to that time").waitFor();
  assert.equal(await page.getByLabel("Which of the two?", { exact: true }).inputValue(), "+01:00");

  await search(page, { cell, from: "2025-10-26T02:30", time_zone: "Europe/Berlin" });
  await page.getByRole("alert").getByText("came twice").waitFor();
}

/** @param {Page} page */
async function aNodeSaysThatItLacksARevision(page) {
  execFileSync(setting.qgate, ["apply", plant, "--reason", "first"]);
  // The file ends with a controller of the second hall.
  appendFileSync(plant, "repeat_window_ms = 0\n");
  spawnSync(setting.qgate, ["apply", plant, "--reason", "second", "--hall", "h2"], { stdio: "inherit" });
  await page.goto(`${url}#/cell/${cell}`);
  await page.locator(".note", { hasText: "lacks revision 2" }).waitFor();
  await page.locator(".replica .badge", { hasText: "lacks 2" }).nth(2).waitFor();
}
