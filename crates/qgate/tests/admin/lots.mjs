// A quality engineer looks up a state and a lot's report. The plant's zone is Asia/Tokyo.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, readFileSync } from "node:fs";
import { browse, download, log, send, setting, signIn } from "./session.mjs";

/** @import { Page } from "playwright-core" */

const { url, key, plant, cell } = setting;
const MARKUP = '<img src=x onerror="alert(1)">';

await browse(async (page) => {
  await page.goto(url);
  await signIn(page, key);
  await page.locator("a.tile").first().waitFor();
  const recorder = qgate("token", "new", plant, "mes", "--role", "recorder");
  qgate("apply", plant, "--reason", "the batch server's token");

  await send(["0600280708", "0600290001"]);
  assert.equal(await note(page, key, { lot: MARKUP }), 403);
  assert.equal(await note(page, recorder, { text: "x".repeat(1001) }), 400);
  assert.equal(await note(page, recorder, { lot: MARKUP, user: "ann", text: `</td>${MARKUP}` }), 200);
  await send([`100000000408${Buffer.from("<b>x</b>").toString("hex")}`, "0600280721"]);
  qgate("note", plant, "--cell", cell, "--lot", MARKUP, "--end", "done");
  // The controller rejects function 22.
  await send(["160029fffe0000", "06002803e7", "0600c80007"]);

  await theStateIsShownAtAnyTime(page);
  await aLotsReportCanBeReadAndSaved(page);
  await aQuestionWithoutAnAnswerSaysWhy(page);
  await aDownloadHasNoWriteThatItsPageLacks(page);
  await aDownloadHasNoEventThatItsPageLacks(page);
  await anOpenPageNoticesItsNewCell(page);
  await aPausedNodeLeavesTheBanner(page);
});

/** @param {string[]} words */
function qgate(...words) {
  return execFileSync(setting.qgate, words, { encoding: "utf8" }).trim();
}

/** @type {(page: Page, token: string, fields: Record<string, string>) => Promise<number>} */
function note(page, token, fields) {
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
  const request = { method: "POST", headers, body: JSON.stringify({ cell, ...fields }) };
  return page.evaluate(async (request) => (await fetch("/api/note", request)).status, request);
}

/** @type {(page: Page, selector: string) => Promise<void>} */
async function fitsAnyWidth(page, selector) {
  for (const width of [360, 768, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    const hidden = await page.locator(selector).evaluateAll((all) => all.map((it) => it.scrollWidth - it.clientWidth));
    assert.deepEqual(hidden.filter(Boolean), [], `something is out of view at ${width} px`);
  }
}

/** @param {Page} page */
async function theStateIsShownAtAnyTime(page) {
  const writes = () => log(["--plant", plant, "--cell", cell, "--outcome", "forwarded", "--format", "jsonl"]);
  for (let tries = 0; writes().at(-1)?.address !== 200; tries++) assert.ok(tries < 1000);
  const row = (/** @type {string} */ hasText) => page.locator("tbody tr", { hasText }).innerText();
  await page.getByRole("link", { name: "State" }).click();
  await page.getByLabel("Cell").fill(cell);
  await page.keyboard.press("Enter");
  assert.match(await row("setpoint"), /99\.9 °C/);
  assert.match(await row("mode"), /auto \(1\)[^]*not carried out[^]*of off \(0\), was rejected/);
  assert.match(await row("total"), /uncertain[^]*only some of its registers/);
  assert.match(await row("recipe"), /"<b>x<\/b>"/);
  assert.equal(await page.locator(":focus").getAttribute("name"), "cell");
  await send(["0600290000"]);
  assert.match(readFileSync(await download(page), "utf8"), /,setpoint,99\.9,[^]*,mode,1,/);
  await fitsAnyWidth(page, "html, .writes");

  const first = writes().find((it) => it.values[0] === 1800);
  await page.goto(`${url}#/state?cell=${cell}&before=${first.index + 1}`);
  const inTokyo = new Date(Date.parse(first.time) + 9 * 3_600_000).toJSON().slice(0, 19);
  assert.match(await row("180.0 °C"), new RegExp(inTokyo.replace("T", " ")));
  await page.getByLabel("Asia/Tokyo").fill(inTokyo.slice(0, 16));
  await page.getByRole("button", { name: "Show", exact: true }).click();
  await page.getByText("The log has no such write up to that time.").waitFor();
  assert.match(page.url(), /time_zone=Asia%2FTokyo/);
  await page.goto(page.url().replace("Asia%2FTokyo", "UTC"));
  await page.getByRole("alert").getByText("still to come").waitFor();
}

/** @param {Page} page */
async function aLotsReportCanBeReadAndSaved(page) {
  await page.getByRole("link", { name: "Report" }).click();
  await page.getByLabel("Lot").fill(MARKUP);
  await page.getByLabel("Cell").fill(cell);
  await page.keyboard.press("Enter");
  const report = page.frameLocator("iframe");
  assert.equal(await report.locator("h1").innerText(), `Lot ${MARKUP} in ${cell}`);
  assert.match(await report.locator("#period").innerText(), /JST/);
  assert.match(await report.locator("#findings").innerText(), /The gate ran throughout[^]*2 changes to 2 values/);
  assert.match(await report.locator("#changes").innerText(), /180\.0 °C → 182\.5 °C/);
  assert.ok((await report.locator("#events").innerText()).includes(`mes for ann on lot ${MARKUP}: </td>${MARKUP}`));
  assert.doesNotMatch(await report.locator("body").innerText(), /99\.9/);
  assert.equal(await report.locator("img, td b b").count(), 0);
  const line = report.getByRole("img", { name: "setpoint" }).locator("path");
  assert.equal(await line.evaluate((it) => it.ownerDocument.defaultView?.getComputedStyle(it).fill), "none");
  assert.ok(Number((await line.boundingBox())?.height) > 50, "the plot has no step");
  await fitsAnyWidth(page, "html");

  const started = page.waitForEvent("download");
  await page.getByRole("link", { name: "Download" }).click();
  assert.match(readFileSync(await (await started).path(), "utf8"), /^<!DOCTYPE html>[^]*182\.5 °C[^]*<\/html>/);
}

/** @param {Page} page */
async function aQuestionWithoutAnAnswerSaysWhy(page) {
  const cases = [
    [`report?cell=${cell}&lot=B-1`, 'has no lot named "B-1"'],
    [`report?cell=${cell}`, "name a lot, or a time"],
    ["state?cell=nowhere", 'no cell named "nowhere"'],
    [`state?cell=${cell}&at=2999-01-01T00:00`, "still to come"],
  ];
  for (const [path, words] of cases) {
    await page.goto(`${url}#/${path}`);
    await page.getByRole("alert").getByText(words).waitFor();
  }
}

/** @param {Page} page */
async function aDownloadHasNoWriteThatItsPageLacks(page) {
  await page.goto(`${url}#/audit?cell=${cell}&register=200-201`);
  await page.getByText("found, newest first").waitFor();
  await send(["0600c9d431"]);
  const rows = readFileSync(await download(page), "utf8");
  assert.deepEqual([rows.includes(",200,"), rows.includes(",201,")], [true, false], rows);
}

/** @param {Page} page */
async function aDownloadHasNoEventThatItsPageLacks(page) {
  await page.goto(`${url}#/audit?cell=${cell}&events=true`);
  await page.getByRole("cell", { name: "genesis" }).first().waitFor();
  qgate("note", plant, "--cell", cell, "an afterthought");
  const rows = readFileSync(await download(page), "utf8");
  assert.deepEqual(["genesis", "done", "afterthought"].map((it) => rows.includes(it)), [true, true, false], rows);
}

/** @param {Page} page */
async function anOpenPageNoticesItsNewCell(page) {
  await page.goto(`${url}#/cell/dry`);
  await page.getByText("knows no cell of that name").waitFor();
  const nodes = /^nodes = \[[^\]]*\]/m.exec(readFileSync(plant, "utf8"))?.[0];
  const controller = `name = "fan"\naddress = "${setting.gateHost}:1"\nport = ${setting.gatePort + 1}`;
  appendFileSync(plant, `\n[[cell]]\nname = "dry"\n${nodes}\n[[cell.controller]]\n${controller}\n`);
  qgate("apply", plant, "--reason", "a new cell");
  await page.getByRole("heading", { name: "dry", exact: true }).waitFor();
}

/** @param {Page} page */
async function aPausedNodeLeavesTheBanner(page) {
  process.kill(setting.servingPid, "SIGSTOP");
  try {
    await page.getByRole("link", { name: "State" }).click();
    await page.locator("#to-state[aria-current]").waitFor();
    await page.getByText("Not live (this node isn't answering)").waitFor();
  } finally {
    process.kill(setting.servingPid, "SIGCONT");
  }
}
