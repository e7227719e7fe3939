// Takes the quorum from a cell whose leaders were paused and restarted, and then holds the console's
// totals and plots against `qgate log`.

import assert from "node:assert/strict";
import { browse, log, setting, signIn } from "./session.mjs";

/** @import { Page } from "playwright-core" */

const { url, key, plant, cell, cells, data, stationsPid, otherPids } = setting;
const SAMPLE_MS = 2000;

await browse(async (page) => {
  await page.goto(url);
  await signIn(page, key);
  await checkRate(page, []);
  await page.goto(`${url}#/cell/${cell}`);
  await page.locator(".replica").first().waitFor();
  await checkRate(page, ["--cell", cell]);
  await pollsEndAtTheRestart(page);

  otherPids.forEach((pid) => process.kill(pid, "SIGSTOP"));
  await page.locator(".figure", { hasText: /Writes refused[1-9]/ }).waitFor();
  await page.locator(".figure", { hasText: /Writes forwarded0/ }).waitFor();
  // No log has these drops yet, and the page must not deny them.
  const [stated, shown] = await statedAndShownDrops(page);
  await page.locator(".plot .legend", { hasText: "dropped–" }).waitFor();
  assert.ok(shown >= stated, `${shown} dropped, beside a problem that has ${stated}`);
  otherPids.forEach((pid) => process.kill(pid, "SIGCONT"));
  await page.locator(".figure", { hasText: /Writes forwarded[1-9]/ }).waitFor();
  await page.getByText("left out").waitFor({ state: "detached" });

  // A busy node can take seconds to log a drop, so the totals are final only once the load is over.
  process.kill(stationsPid, "SIGSTOP");
  const settledAt = Date.now() + SAMPLE_MS;
  const { until, plots } = await checkTotals(page, ["--cell", cell], settledAt);
  const writes = logged(["--cell", cell], until - 600_000, until);
  checkPlot(plots[1], "teal", samples(writes, "forwarded", until), SAMPLE_MS / 1000);
  checkPlot(plots[2], "warning", samples(writes, "dropped", until), 1);
  checkPlot(plots[2], "critical", samples(writes, "in_doubt", until), 1);
  await page.getByRole("link", { name: "Plant" }).click();
  await page.locator("a.tile").first().waitFor();
  await checkTotals(page, [], settledAt);
});

/** @param {Page} page */
async function statedAndShownDrops(page) {
  const found = await page.waitForFunction(() => {
    const text = document.querySelector("main")?.textContent?.replaceAll(",", "") ?? "";
    const counts = [...text.matchAll(/(\d+) writes? (?:dropped|refused) in the last/g)];
    const stated = counts.reduce((total, [, count]) => total + Number(count), 0);
    return stated > 0 && [stated, Number(/Dropped(\d+)/.exec(text)?.[1])];
  });
  return /** @type {number[]} */ (await found.jsonValue());
}

/**
 * The restarted node has forgotten its share of the earlier polls, so their line is the shorter one.
 * @param {Page} page
 */
async function pollsEndAtTheRestart(page) {
  const { paths } = (await page.evaluate(snapshot)).plots[1];
  const [polls, writes] = [paths.faint, paths.teal].map((path) => path.split("h0").length);
  assert.ok(polls + 3 < writes, `${polls} samples of polls, and ${writes} of writes`);
  assert.ok(paths.blue.includes("h0"), "the other nodes' earlier polls are gone");
}

/**
 * What the page shows, once its counts reach beyond the time `since`.
 * @param {Page} page
 * @param {number} since
 */
async function shownAfter(page, since) {
  await page.waitForFunction(
    (since) => Number(document.querySelector("[data-until]")?.getAttribute("data-until")) > since,
    since,
  );
  return page.evaluate(snapshot);
}

/**
 * @param {Page} page
 * @param {string[]} scope
 */
async function checkRate(page, scope) {
  const { until, figures } = await shownAfter(page, Date.now());
  const [count] = samples(written(scope, until - SAMPLE_MS, until), "forwarded", until);
  assert.equal(figures["Writes forwarded"], Math.round((1000 * count) / SAMPLE_MS));
}

/**
 * @param {Page} page
 * @param {string[]} scope
 * @param {number} since
 */
async function checkTotals(page, scope, since) {
  const shown = await shownAfter(page, since);
  const minute = logged(scope, shown.until - 60_000, shown.until);
  const count = (/** @type {string} */ outcome) => minute.filter((w) => w.outcome === outcome).length;
  const { Dropped, "In doubt": inDoubt } = shown.figures;
  assert.deepEqual([Dropped, inDoubt], [count("dropped"), count("in_doubt")]);
  assert.ok(Dropped > 0);
  console.log(`${scope[1] ?? "the plant"}: ${Dropped} dropped of ${minute.length}, as logged`);
  return shown;
}

/** Runs in the page, between two of its refreshes. */
function snapshot() {
  const all = (/** @type {ParentNode} */ parent, /** @type {string} */ selector) => [
    ...parent.querySelectorAll(selector),
  ];
  const number = (/** @type {?Node | undefined} */ node) =>
    Number(node?.textContent?.replace(/[^\d.]/g, ""));
  const inLog = (/** @type {Element} */ figure) =>
    all(figure, "small").find((note) => note.textContent?.endsWith("in the log"));
  return {
    until: Number(document.querySelector("[data-until]")?.getAttribute("data-until")),
    figures: Object.fromEntries(
      all(document, ".figure").map((f) => [f.firstChild?.textContent, number(inLog(f) ?? f.lastChild?.firstChild)]),
    ),
    plots: all(document, ".plot svg").map((plot) => {
      const [lines, values] = [all(plot, "line"), all(plot, "[text-anchor=end]")];
      const [left, right, bottom] = ["x1", "x2", "y1"].map((at) => Number(lines[0].getAttribute(at)));
      const paths = all(plot, "path").map((path) => [path.getAttribute("class"), path.getAttribute("d")]);
      return {
        right,
        bottom,
        msPerPixel: (60_000 * number(plot.querySelector("[text-anchor=middle]"))) / (right - left),
        perPixel: number(values.at(-1)) / (bottom - Number(lines.at(-1)?.getAttribute("y1"))),
        paths: /** @type {Record<string, string>} */ (Object.fromEntries(paths)),
      };
    }),
  };
}

/**
 * Reads a line's points off the plot's own axes.
 * @param {ReturnType<typeof snapshot>["plots"][0]} plot
 * @param {string} tone
 * @param {number[]} counts Newest first.
 * @param {number} per
 */
function checkPlot({ right, bottom, msPerPixel, perPixel, paths }, tone, counts, per) {
  const points = [...paths[tone].matchAll(/[ML]([\d.]+) ([\d.]+)/g)];
  assert.ok(points.length > counts.findLastIndex((count) => count > 0));
  for (const [, x, y] of points) {
    const age = Math.round(((right - Number(x)) * msPerPixel) / SAMPLE_MS);
    const error = Math.abs(bottom - Number(y) - counts[age] / per / perPixel);
    assert.ok(error <= 0.1, `the ${tone} line is ${error} pixels off at sample ${age}`);
  }
}

/**
 * @param {string[]} scope
 * @param {number} from
 * @param {number} to
 * @returns {{ time: string, outcome: string }[]}
 */
function written(scope, from, to) {
  const window = ["--from", new Date(from).toJSON(), "--to", new Date(to).toJSON()];
  return log(["--plant", plant, "--format", "jsonl", ...scope, ...window]);
}

/**
 * The same, with the writes that were only counted.
 * @type {typeof written}
 */
function logged(scope, from, to) {
  const counted = (scope.length ? [scope[1]] : cells).flatMap(onlyCounted);
  const within = counted.filter((time) => from <= time && time < to);
  return [
    ...written(scope, from, to),
    ...within.map((time) => ({ time: new Date(time).toJSON(), outcome: "dropped" })),
  ];
}

/**
 * A time for each write that a busy node had no room to log. Those of one record are shared out
 * evenly among the samples that it spans.
 * @param {string} name
 */
function onlyCounted(name) {
  const records = log([data, "--cell", name, "--format", "raw"]);
  return records.filter(({ kind }) => kind === "refused").flatMap(({ body }) => {
    const fields = Buffer.from(body, "hex").subarray(-24);
    const [start, end, count] = [0, 8, 16].map((at) => Number(fields.readBigInt64BE(at)));
    const [first, last] = [start, end].map((us) => Math.floor(us / 1000 / SAMPLE_MS));
    const sampleOf = (/** @type {number} */ n) => Math.ceil(((n + 1) * (last + 1 - first)) / count) - 1;
    return Array.from({ length: count }, (_, n) => (first + sampleOf(n)) * SAMPLE_MS);
  });
}

/**
 * How many writes of each sample ended this way, newest first.
 * @param {{ time: string, outcome: string }[]} writes
 * @param {string} outcome
 * @param {number} until
 */
function samples(writes, outcome, until) {
  const counts = Array(300).fill(0);
  for (const write of writes.filter((write) => write.outcome === outcome)) {
    counts[Math.floor((until - 1 - Date.parse(write.time)) / SAMPLE_MS)] += 1;
  }
  return counts;
}
