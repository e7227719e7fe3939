// A plant with rules, tags and a hung controller, one of whose cells then dies.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { browse, download, log, search, send, setting, signIn } from "./session.mjs";
import { ENGLISH, FRENCH, openInSpreadsheet } from "./spreadsheet.mjs";

/** @import { Page } from "playwright-core" */

const { url, key, plant, cell, cells, gateHost, gatePort, servingPid, otherPids } = setting;
/** These are more than a node logs in full. */
const DENIED = 3000;

await browse(async (page) => {
  await page.goto(url);
  await signIn(page, key);
  await everyChangeShows(page);
  await spreadsheetsChangeNoValue(page);
  await oldWritesAreFoundInSteps(page);
  await aBrokenLimitIsQuoted(page);
  await deniedWritesAreListedAndCounted(page);
  await aStateWithoutItsTagsDeniesNoWrite(page);
  await aHungControllerIsNotGreen(page);
  await problemsComeFirst(page);
  await aDeadCellLeavesTheRest(page);
});

/**
 * A write of registers from 0 on.
 * @param {number[]} values
 */
function registers(values) {
  const hex = (/** @type {number} */ value, digits = 4) => value.toString(16).padStart(digits, "0");
  return `100000${hex(values.length)}${hex(2 * values.length, 2)}${values.map((value) => hex(value)).join("")}`;
}

/**
 * Searches until the page shows `text`, since a node's copy is a moment behind.
 * @param {Page} page
 * @param {Record<string, string>} fields
 * @param {string | RegExp} text
 */
async function searchUntil(page, fields, text) {
  await search(page, fields);
  for (let pause = 250; !(await page.getByText(text).first().isVisible()); pause *= 2) {
    assert.ok(pause < 60_000, `${text} never shows`);
    await page.getByRole("button", { name: "Search" }).click();
    await page.waitForTimeout(pause);
  }
}

/** @param {Page} page */
async function everyChangeShows(page) {
  await send([registers(Array(12).fill(1)), registers(Array(12).fill(2)), registers([5, 100])]);
  await searchUntil(page, { cell, show: "changes" }, "holding 1 = 2 → 100");
  assert.ok(await page.getByText("holding 11 = 1 → 2").isVisible());
}

/** @param {Page} page */
async function spreadsheetsChangeNoValue(page) {
  const file = await download(page);
  for (const language of [ENGLISH, FRENCH]) {
    const { cell: name, values, old_values, tags, pdu, time } = openInSpreadsheet(file, language).at(-1) ?? {};
    const expected = [cell, "[5 100]", "[2 2]", "setpoint 0.2 → 0.5 °C", `0x${registers([5, 100])}`];
    assert.deepEqual([name, values, old_values, tags, pdu], expected.map((text) => `"${text}"`));
    assert.match(time, /^"\d{4}-.*\.\d{6}Z"$/);
  }
}

/**
 * The search ends so much later that the three writes lie in a different step each time.
 * @param {Page} page
 */
async function oldWritesAreFoundInSteps(page) {
  for (const hours of [0.1, 24, 100_000]) {
    await search(page, { to: new Date(Date.now() + hours * 3_600_000).toJSON(), show: "changes" });
    await page.getByText(/^3 found/).waitFor();
    await page.getByText("Searching").waitFor({ state: "hidden" });
    assert.equal(await page.locator("tbody tr").count(), 3);
  }
  await search(page, { cell, show: "changes" });
}

/** @param {Page} page */
async function aBrokenLimitIsQuoted(page) {
  await send(["06005a270f"]);
  await searchUntil(page, { cell, show: "out_of_range" }, "bake 999.9 °C, limit 220");
}

/** @param {Page} page */
async function deniedWritesAreListedAndCounted(page) {
  await send(Array(DENIED).fill("0603e80001"));
  await page.getByLabel("Show").selectOption("denied writes");
  await page.getByRole("button", { name: "Search" }).click();
  await page.waitForURL(/show=denied/);
  await searchUntil(page, { show: "denied" }, "holding 1000 = 1");
  assert.equal(await page.locator("tbody tr", { hasNotText: "denied" }).count(), 0);

  // The count is logged a few seconds later, and other writes then push it off the first page.
  const refused = () => log(["--plant", plant, "--events", "--format", "jsonl"]).filter(({ event }) => event === "refused");
  const whole = () => log(["--plant", plant, "--reason", "denied", "--format", "jsonl"]).length;
  const counted = () => refused().reduce((total, { details }) => total + parseInt(details), 0);
  for (let tries = 0; whole() + counted() < DENIED; tries++) {
    assert.ok(tries < 120, "the denied writes are never counted");
    await page.waitForTimeout(500);
  }
  const note = `refused ${counted()} writes more`;
  await search(page, {});
  await page.locator(".note", { hasText: note }).getByText("That covers the whole search").waitFor();
  assert.match(readFileSync(await download(page), "utf8"), new RegExp(`Note: .*${note}`));
}

/** @param {Page} page */
async function aStateWithoutItsTagsDeniesNoWrite(page) {
  // This is the answer if the only node that answers lacks the chain's revision.
  const lines = [{ note: `${cell}: no tags`, gap: "tags_missing" }, { csv: "" }];
  await page.route(/api\/state/, (route) => route.fulfill({ body: lines.map((it) => JSON.stringify(it)).join("\n") }), { times: 1 });
  await page.goto(`${url}#/state?cell=${cell}&tagged=true`);
  await page.getByText("Without those tags, show all addresses.").waitFor();
}

/** @param {Page} page */
async function aHungControllerIsNotGreen(page) {
  const station = connect(gatePort + 1, gateHost);
  const polls = setInterval(() => station.write(Buffer.from("000100000006010300000001", "hex")), 200);
  await page.goto(`${url}#/cell/${cell}`);
  const row = page.locator("tbody tr", { has: page.locator(".badge.critical", { hasText: "hung" }) });
  await row.locator(".diagnosis").waitFor();
  await page.locator(".title .badge.critical", { hasText: "a controller is down" }).waitFor();
  const hidden = (/** @type {Element} */ list) => list.scrollWidth - list.clientWidth;
  for (const table of await page.locator(".scroll").all()) assert.equal(await table.evaluate(hidden), 0);
  // `qgate status` counts that cell as writable too.
  await page.getByRole("link", { name: "Plant" }).click();
  await page.locator(".figures > *", { hasText: /Cells writable\s*2\s*of 2, 1 controller down/ }).waitFor();
  await page.goto(`${url}#/cell/${cell}`);
  await row.waitFor();
  clearInterval(polls);
  station.destroy();
}

/** @param {Page} page */
async function problemsComeFirst(page) {
  await page.setViewportSize({ width: 360, height: 800 });
  const [problem, plot] = await Promise.all([".problem", ".plot"].map((it) => page.locator(it).first().boundingBox()));
  assert.ok(problem && plot && problem.y < plot.y);

  await page.setViewportSize({ width: 1280, height: 800 });
  await page.getByRole("link", { name: "Plant" }).click();
  await page.locator("a.tile").first().waitFor();
  await page.getByRole("button", { name: "Sign out" }).focus();
  await page.keyboard.press("Tab");
  assert.equal(await page.locator(".problem:focus").count(), 1);
}

/** @param {Page} page */
async function aDeadCellLeavesTheRest(page) {
  const otherHall = setting.pids.filter((pid) => pid !== servingPid && !otherPids.includes(pid));
  otherHall.forEach((pid) => process.kill(pid, "SIGKILL"));
  await search(page, { show: "changes" });
  await page.getByText(`${cells[1]}: no node answered`).waitFor();
  await page.getByText("holding 1000 = ? → 1").first().waitFor();
  await search(page, { cell: cells[1] });
  await page.getByRole("alert").getByText("its admin port refuses connections").waitFor();

  process.kill(servingPid, "SIGKILL");
  await page.locator("#stale", { hasText: "the connection to this node failed" }).waitFor();
}
