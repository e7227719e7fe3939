// Uses the console as an engineer would.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { browse, download, log, search, send, setting, signIn } from "./session.mjs";

/** @import { Page } from "playwright-core" */

const { url, key, plant, cell, controller, servingPid, otherPids } = setting;
const MARKUP = "<img src=x onerror=alert(1)>";

await browse(async (page) => {
  await onlyTheKeyGetsIn(page);
  await openCell(page);
  await findWrites(page);
  await pageAndDownload(page);
  await mistakesAreNamed(page);
  await onlyAConfirmedWriteIsGreen(page);
  await everyPageFits(page);
  await troubleShows(page);
});

/** @param {Page} page */
async function onlyTheKeyGetsIn(page) {
  await page.goto(url);
  await signIn(page, "a guess");
  await page.getByText("Refused:").waitFor();
  assert.equal(await page.locator("a.tile").count(), 0);

  await signIn(page, "x".repeat(20_000));
  await page.getByText("too long for a token").waitFor();

  await signIn(page, ` ${key} `);
  await page.locator(".figure", { hasText: /Nodes up6of 6/ }).waitFor();
  assert.equal(await page.locator(".hall").count(), 2);
  assert.equal(await page.locator("a.tile").count(), 4);
}

/** @param {Page} page */
async function openCell(page) {
  await page.locator(`a.tile[href$="${cell}"]`).click();
  await page.locator(".replica .badge", { hasText: "leader" }).waitFor();
  assert.equal(await page.locator(".replica").count(), 3);
  await page.locator(".replica", { hasText: /Signed by two nodes[1-9]/ }).first().waitFor();
  // A line needs two samples of real waits.
  await page.locator('.plot path.blue[d*="L"]').waitFor({ state: "attached" });
}

/** @param {Page} page */
async function findWrites(page) {
  // The load never touches these: registers 59999 and 60000 twice, a mask, a coil and function 65.
  const block = "10ea5f0002040007";
  await send([`${block}10e0`, `${block}10e1`, "16ea6100ff0100", "05ea60ff00", "41beef"]);

  await page.getByText("Search its audit log").click();
  await page.locator("tbody tr").first().waitFor();
  await page.getByLabel("Register").fill("60000");
  await page.getByLabel("From (UTC)").fill("2020-01-01T00:00");
  const found = page.locator("tbody tr", { has: page.locator("mark", { hasText: /^holding 60000 = 4321$/ }) });
  const signed = found.getByText("signed", { exact: true }).first();
  // Nodes sign about once a second. A click starts the search afresh, so each gets more time.
  let pause = 250;
  do {
    pause *= 2;
    assert.ok(pause < 60_000, "the write is never shown as signed");
    await page.getByRole("button", { name: "Search" }).click();
    await page.waitForURL(/register=60000/);
    await page.waitForTimeout(pause);
  } while (!(await signed.isVisible()));
  assert.equal(await page.locator("tbody tr", { hasNotText: "holding 60000" }).count(), 0);

  /** @type {[Record<string, string>, string][]} */
  const searches = [
    [{ register: "59999-60001", from: "2020-01-01T01:00:00+01:00" }, "masked with AND 0x00ff, OR 0x0100"],
    [{ coil: "60000", controller: controller.toUpperCase(), station: "127.0.0.0/8" }, "coil 60000 = 1"],
    [{ unit: "9", from: "2020-01-01T00:00:00Z" }, "function 65, PDU 41beef"],
    [{ register: "60000" }, "function that doesn't say which addresses"],
    [{ show: "events" }, "leads in term"],
  ];
  for (const [fields, text] of searches) {
    await search(page, fields);
    await page.getByText(text).first().waitFor();
  }
}

/** @param {Page} page */
async function pageAndDownload(page) {
  await search(page, { cell });
  await growsWithoutAGap(page);

  await search(page, {});
  await page.getByText("The newest 400").waitFor({ state: "detached" });
  await growsWithoutAGap(page);
  const text = readFileSync(await download(page), "utf8");
  assert.ok(text.startsWith("\ufeffcell,index,"));
  // A starved node only counts some refusals, and the file rightly says so.
  const rows = text.trim().split("\n").filter((row) => !/^"Note: .* and only counted them\./.test(row));
  assert.ok(rows.length > 200);
  assert.equal(new Set(rows.slice(1).map((row) => row.split(",")[0])).size, 4);
}

/**
 * The plant goes on writing, and each cell's rows must still be one unbroken stretch of its log.
 * @param {Page} page
 */
async function growsWithoutAGap(page) {
  const places = async () =>
    (await page.locator("td:nth-child(2)").allTextContents()).map((text) => text.replaceAll(",", "").split("record "));
  await page.getByText("The newest 100").waitFor();
  const first = await places();
  for (const rows of [200, 300, 400]) {
    await page.getByRole("button", { name: "Show more" }).click();
    await page.getByText(`The newest ${rows}`).waitFor();
  }
  const all = await places();
  assert.deepEqual(all.slice(0, first.length), first);
  for (const name of new Set(all.map(([name]) => name))) {
    const shown = all.flatMap(([cell, index]) => (cell === name ? Number(index) : [])).reverse();
    const range = ["--start", String(shown[0]), "--before", String(Math.max(...shown) + 1)];
    const logged = log(["--plant", plant, "--cell", name, "--format", "jsonl", ...range]);
    assert.deepEqual(shown, logged.map(({ index }) => index));
  }
}

/** @param {Page} page */
async function mistakesAreNamed(page) {
  /** @type {[Record<string, string>, string][]} */
  const mistakes = [
    [{ controller: "Ovn" }, 'no controller named "Ovn"'],
    [{ cell: "nowhere" }, 'no cell named "nowhere"'],
    [{ from: "2020-01-02", to: "2020-01-01" }, "the time range ends before it starts"],
    [{ unit: "300" }, "unit: write a unit id from 0 to 255."],
    [{ from: "noon" }, '"noon" is not a time'],
    [{ from: "2027-02-30" }, '"2027-02-30" is not a time'],
    [{ cell, controller: MARKUP, [MARKUP]: "1" }, MARKUP],
  ];
  for (const [fields, text] of mistakes) {
    await search(page, fields);
    await page.getByRole("alert").getByText(text).waitFor();
  }
  assert.equal(await page.getByLabel("Controller").inputValue(), MARKUP);
  assert.equal(await page.locator("main img").count(), 0);
}

/**
 * A young, healthy plant has no such lines, so a real one is edited.
 * @param {Page} page
 */
async function onlyAConfirmedWriteIsGreen(page) {
  const text = await page.evaluate(
    async ([path, key]) => (await fetch(path, { headers: { authorization: `Bearer ${key}` } })).text(),
    [`/api/log?cell=${cell}&unit=9&last=1&partial=true`, key],
  );
  const [line, ...notes] = text.split("\n").filter(Boolean);
  assert.deepEqual(notes.filter((it) => !["broadcast", "counted"].includes(JSON.parse(it).gap)), []);
  // On a busy machine the real one may be unsigned, late or dropped.
  const flaws = ["exception", "rejected", "reason", "late_us", "maybe_late_us", "overtaken"];
  const sound = Object.entries(JSON.parse(line)).filter(([field]) => !flaws.includes(field));
  const real = { ...Object.fromEntries(sound), outcome: "forwarded", answer: "06", signed: true };
  const edits = [
    { late_us: 1200 },
    { exception: 2, rejected: true },
    { answer: undefined, signed: false },
    { table: "holding", address: 4, values: [1, 2], old_values: [1, 7] },
  ];
  const lines = [{ note: "Some are archived" }, ...edits.map((edit) => ({ ...real, ...edit }))];
  const body = lines.map((line) => JSON.stringify(line)).join("\n");
  await page.route(/\/api\/log$/, (route) => route.fulfill({ body }), { times: 1 });
  await search(page, { cell, show: "changes" });
  await page.getByText("Some are archived.").waitFor();
  await page.locator("mark", { hasText: /^holding 5 = 7 → 2$/ }).waitFor();
  await page.getByText("not signed yet").waitFor();
  const outcomes = page.locator("td:nth-child(6) .badge");
  assert.deepEqual(await outcomes.allInnerTexts(), ["forwarded", "no answer", "rejected", "acknowledged late"]);
  assert.equal(await outcomes.and(page.locator(".ok")).count(), 1);
}

/** @param {Page} page */
async function everyPageFits(page) {
  for (const width of [360, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    for (const path of ["", `cell/${cell}`, "audit"]) {
      await page.goto(`${url}#/${path}`);
      await page.locator("tbody tr").first().waitFor();
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width, path);
    }
    const hidden = (/** @type {Element} */ list) => list.scrollWidth - list.clientWidth;
    assert.equal(await page.locator(".writes").evaluate(hidden), 0);
  }
}

/** @param {Page} page */
async function troubleShows(page) {
  await page.goto(`${url}#/cell/${cell}`);
  const link = page.getByRole("link", { name: controller, exact: true });
  await link.focus();
  process.kill(otherPids[2], "SIGSTOP");
  await page.locator(".problem", { hasText: "Node unreachable" }).waitFor();
  assert.ok(await link.evaluate((element) => element === document.activeElement));

  await page.getByRole("link", { name: "Plant" }).click();
  await page.locator(".problem", { hasText: "Node unreachable" }).getByText(cell).waitFor();
  await page.locator(`a.tile:not(.ok)[href$="${cell}"]`).waitFor();
  process.kill(servingPid, "SIGSTOP");
  await page.getByText("this node isn't answering").waitFor();
  assert.equal(await page.locator("#stale a[href^=https]").count(), 3);
  await page.getByRole("link", { name: "Audit" }).click();
  await page.getByLabel("Register").waitFor();
  await page.getByText("Not live").waitFor();
}
