// Signs in with named tokens. The serving node is in the first hall, and the cell in the second.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { browse, download, search, send, setting, signIn } from "./session.mjs";

/** @import { Page } from "playwright-core" */

const { url, plant, cell, cells } = setting;

await browse(async (page) => {
  const viewer = newToken("vic", "--role", "viewer");
  const ofHall = newToken("hal", "--role", "auditor", "--hall", "h1");
  const operator = newToken("ann", "--role", "operator");
  const admin = newToken("ada", "--role", "admin");
  await page.goto(url);
  await signIn(page, viewer);
  await page.getByText("Refused:").waitFor();
  apply();
  await send(["0600070001"]);

  await anAdministratorsTokenIsNeverSent(page, admin);
  await aViewerSeesNoRecord(page, viewer);
  await aHallsAuditorSeesOnlyThatHall(page, ofHall);
  await aRevokedTokensPagesGoBlank(page, operator, viewer);
  await soDoesAnExpiredOnes(page);
});

/** @param {string[]} words */
function qgate(...words) {
  return execFileSync(setting.qgate, words, { encoding: "utf8" }).trim();
}

/** @param {string[]} words */
function newToken(...words) {
  return qgate("token", "new", plant, ...words);
}

function apply() {
  qgate("apply", plant, "--reason", "tokens");
}

/** @type {(page: Page, token: string) => Promise<void>} */
async function anAdministratorsTokenIsNeverSent(page, token) {
  let isSent = false;
  page.on("request", (request) => (isSent ||= JSON.stringify(request.headers()).includes(token)));
  await signIn(page, token);
  await page.getByText("only for qgate's commands").waitFor();
  assert.ok(!isSent);
}

/** @type {(page: Page, token: string) => Promise<void>} */
async function aViewerSeesNoRecord(page, token) {
  await signIn(page, token);
  await page.getByText("vic, viewer").waitFor();
  await page.locator(`a.tile[href$="${cell}"]`).click();
  await page.getByText("Their requests").waitFor();
  assert.equal(await page.locator('a[href*="audit"]:visible, a[href*="state"]:visible').count(), 0);
  const answer = await page.evaluate(async (token) => (await fetch("/api/log", { headers: { authorization: `Bearer ${token}` } })).text(), token);
  assert.match(answer, /a token with the role auditor/);
  await search(page, { cell });
  await page.getByRole("alert").getByText("a token with the role auditor").waitFor();
  assert.equal(await page.locator("tbody tr").count(), 0);
  await page.getByRole("button", { name: "Sign out" }).click();
}

/** @type {(page: Page, token: string) => Promise<void>} */
async function aHallsAuditorSeesOnlyThatHall(page, token) {
  await signIn(page, token);
  await page.getByRole("alert").getByText("only for the cells of hall h1").waitFor();

  // The other hall has such a write, so the page mustn't say that the log has none.
  await search(page, { register: "7" });
  await page.getByText("Your token covers only hall h1").waitFor();
  await page.getByText("Nothing else matches.").waitFor();
  await page.getByText("This searched the cells of revision 1.").waitFor();

  await search(page, { show: "events" });
  await page.getByText("leads in term").first().waitFor();
  const rows = readFileSync(await download(page), "utf8").trim().split("\n").slice(1);
  assert.deepEqual(new Set(rows.map((row) => row.split(",")[0])), new Set([cells[0]]));
  await page.getByRole("button", { name: "Sign out" }).click();
}

/** @type {(page: Page, operator: string, viewer: string) => Promise<void>} */
async function aRevokedTokensPagesGoBlank(page, operator, viewer) {
  const pages = [
    ["ann", operator, `audit?cell=${cell}`, "holding 7 = 1"],
    ["vic", viewer, "", "Nodes up"],
  ];
  for (const [name, token, path, text] of pages) {
    await page.goto(`${url}#/${path}`);
    await signIn(page, token);
    await page.getByText(text).first().waitFor();
    qgate("token", "revoke", plant, name);
    apply();
    await page.getByText("Refused: this token is revoked.").waitFor();
    assert.equal(await page.locator("main").innerText(), "");
  }
}

/** @param {Page} page */
async function soDoesAnExpiredOnes(page) {
  await search(page, { cell });
  const [row, refusal] = [page.getByText("holding 7 = 1").first(), page.getByText("Refused: this token is expired.")];
  // On a busy machine, a token may expire before it has shown anything.
  for (let seconds = 5; !(await row.isVisible()); seconds *= 2) {
    const token = newToken(`eve${seconds}`, "--role", "auditor", "--expires", `${seconds}s`);
    apply();
    await page.reload();
    await signIn(page, token);
    await row.or(refusal).waitFor();
  }
  await refusal.waitFor();
  assert.equal(await page.locator("main").innerText(), "");
}
