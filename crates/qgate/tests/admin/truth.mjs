// A quiet plant of two halls, whose pages must say no more than is known.

import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { appendFileSync } from "node:fs";
import { browse, download, log, search, send, setting, signIn } from "./session.mjs";

/** @import { Page } from "playwright-core" */

const { url, key, home, plant, cell, cells, servingPid, otherPids } = setting;

await browse(async (page) => {
  await page.goto(url);
  await signIn(page, key);
  await page.locator("a.tile").first().waitFor();
  await aListOfWholePagesEndsWell(page);
  await aLongListIsEasyToUse(page);
  await halfATagKeepsItsOldValue(page);
  await anAnswerIsShownForWhatItSays(page);
  await aLinksOwnFilterIsShown(page);
  await aCellIsShownAsItIs(page);
  await aBadListOfTagsIsNamed(page);
  await aPausedPeerHoldsUpNoDownload(page);
  await aSilentCellIsUnknown(page);
  await aReleasePromisesNoLog(page);
  await aReleaseWithoutAQuorumIsNoted(page);
});

/**
 * Sends writes, and waits until the log has their outcomes.
 * @param {string[]} pdus
 */
async function write(pdus) {
  const count = () => log(["--plant", plant, "--cell", cell, "--outcome", "forwarded", "--format", "jsonl"]).length;
  const wanted = count() + pdus.length;
  await send(pdus);
  for (let tries = 0; count() < wanted; tries++) assert.ok(tries < 1000, "the writes are never logged");
}

/** @param {Page} page */
async function aListOfWholePagesEndsWell(page) {
  // The register is above 40000, which earns a hint wherever nothing matches.
  await write(Array.from({ length: 101 }, (_, n) => `069c41${n.toString(16).padStart(4, "0")}`));
  const all = log(["--plant", plant, "--cell", cell, "--register", "40001", "--format", "jsonl"]);
  await search(page, { cell, register: "40001", before: all[100].index });
  await page.getByText("The newest 100").waitFor();
  await page.getByRole("button", { name: "Show more" }).click();
  await page.getByText(/^100 found/).waitFor();
  assert.equal(await page.locator("tbody tr").count(), 100);
  assert.equal(await page.getByText("Live at").count(), 0);

  await search(page, { register: "40001" });
  await page.getByText("The newest 100").waitFor();
  await page.getByRole("button", { name: "Show more" }).click();
  await page.getByText(`${all.length} found`).waitFor();
  assert.equal(await page.getByText("addresses count from 0").count(), 0);
}

/** @param {Page} page */
async function aLongListIsEasyToUse(page) {
  await search(page, { cell });
  await page.getByLabel("Register").fill("40001");
  await page.keyboard.press("Enter");
  await page.locator("mark").first().waitFor();
  assert.equal(await page.locator(":focus").getAttribute("name"), "register");

  const more = page.getByRole("button", { name: "Show more" });
  await more.click();
  await more.waitFor({ state: "hidden" });
  await page.locator("tbody a").last().click();
  await page.locator(".title").waitFor();
  await page.goBack();
  await page.locator("tbody tr").nth(100).waitFor();

  for (const width of [360, 768, 1024, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    const hidden = await page.locator(".writes").evaluate((it) => it.scrollWidth - it.clientWidth);
    assert.equal(hidden, 0, `columns are out of view at ${width} px`);
  }

  await page.getByRole("button", { name: "Search" }).click();
  await more.waitFor();
  await page.evaluate('sessionStorage.setItem("qgate key", "replaced")');
  await more.click();
  await signIn(page, key);
}

/** @param {Page} page */
async function anAnswerIsShownForWhatItSays(page) {
  await write(["170064000200c8000102" + "0007"]);
  await search(page, { cell, register: "101" });
  await page.locator("mark", { hasText: "then reads holding 100-101" }).first().waitFor();

  // The plant's controllers give no such answers, so they are put into a true line.
  const [line] = log(["--plant", plant, "--cell", cell, "--last", "1", "--format", "jsonl"]);
  const plain = { ...line, answer: "00", exception: undefined, rejected: undefined, late_us: undefined };
  const answers = [{ exception: 2, rejected: true }, { exception: 4 }, { odd_answer: "it confirmed 2000" }];
  const lines = answers.map((it, n) => JSON.stringify({ ...plain, ...it, hash: `${n}` })).reverse();
  await page.route("**/api/log", (route) => route.fulfill({ body: lines.join("\n") }), { times: 1 });
  await search(page, { cell, register: "200" });
  await page.getByText("it confirmed 2000").waitFor();
  await page.getByText("exception 4, and it may have run").waitFor();
  assert.deepEqual(await page.locator("td .badge.warning").allInnerTexts(), ["rejected", "forwarded", "forwarded"]);
}

/** @param {Page} page */
async function halfATagKeepsItsOldValue(page) {
  await write(["100000000204" + "00010002", "0600010009"]);
  await search(page, { cell, tag: "total", show: "changes" });
  await page.locator("mark", { hasText: "holding 1 = 2 → 9" }).waitFor();
}

/** @param {Page} page */
async function aLinksOwnFilterIsShown(page) {
  await search(page, { cell, reason: "denied" });
  await page.getByText("The link also asks for reason = denied").waitFor();
}

/** @param {Page} page */
async function aCellIsShownAsItIs(page) {
  await page.goto(`${url}#/cell/nowhere`);
  await page.getByText("This page can't be shown (this node knows no cell of that name)").waitFor();
  await page.goto(`${url}#/cell/${cell.toUpperCase()}`);
  await page.getByText("Wait in ms, of 1000 to 4000 allowed").waitFor();
  await page.locator(".title .badge.ok", { hasText: "writable" }).waitFor();
}

/** @param {Page} page */
async function aPausedPeerHoldsUpNoDownload(page) {
  process.kill(otherPids[0], "SIGSTOP");
  await search(page, { register: "40001" });
  await page.getByText("The newest 100").waitFor();
  const began = Date.now();
  await download(page);
  assert.ok(Date.now() - began < 50_000, "it waited until a question to that peer timed out");
  process.kill(otherPids[0], "SIGCONT");
}

/** @param {Page} page */
async function aBadListOfTagsIsNamed(page) {
  await search(page, { tag: "total", controller: "Ovn" });
  await page.getByRole("alert").getByText('no controller named "Ovn"').waitFor();
  appendFileSync(`${home}/tags.csv`, "broken,oven,nowhere,u16\n");
  await search(page, { tag: "total" });
  await page.getByRole("alert").getByText("the tags can't be read").waitFor();
}

/** @param {Page} page */
async function aSilentCellIsUnknown(page) {
  const otherHall = setting.pids.filter((pid) => pid !== servingPid && !otherPids.includes(pid));
  otherHall.forEach((pid) => process.kill(pid, "SIGKILL"));
  await page.goto(`${url}#/cell/${cells[1]}`);
  await page.locator(".title .badge", { hasText: "unknown" }).waitFor();
  await page.locator(".figure", { hasText: "Polls–unknown" }).waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /record 0|refusing writes|once there is a quorum/);

  await search(page, { controller: "Ovn" });
  await page.getByRole("alert").getByText('no controller named "Ovn"').waitFor();
}

/** @param {Page} page */
async function aReleasePromisesNoLog(page) {
  execFileSync(setting.qgate, ["release", plant, "--cell", cell]);
  await page.goto(`${url}#/cell/${cell}`);
  await page.locator(".title .badge", { hasText: "released" }).waitFor();
  await page.getByText("are never logged").waitFor();
  assert.equal(await page.getByText("once there is a quorum").count(), 0);
}

/** @param {Page} page */
async function aReleaseWithoutAQuorumIsNoted(page) {
  const undo = () => spawnSync(setting.qgate, ["release", plant, "--cell", cell, "--undo"]).status;
  for (let tries = 0; undo() !== 0; tries++) assert.ok(tries < 100, "the release never ends");
  otherPids.forEach((pid) => process.kill(pid, "SIGKILL"));
  const from = new Date().toJSON();
  spawnSync(setting.qgate, ["release", plant, "--cell", cell]);
  await page.locator(".problem", { hasText: "may still serve stations" }).waitFor();
  await search(page, { cell, from });
  await page.locator(".note", { hasText: "writes may have passed the gate unlogged" }).waitFor();
}
