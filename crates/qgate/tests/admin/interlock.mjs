// A gateway whose unit 1 may start only after its own two setpoints, and one of unit 2.

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { browse, search, setting, signIn } from "./session.mjs";

const { url, key, cell, controller } = setting;
/** The gateway gives exception 11 for this value, as if its unit were off. */
const LOST = 0xdead;

const station = connect(setting.gatePort, setting.gateHost);
let count = 0;

await browse(async (page) => {
  await page.goto(url);
  await signIn(page, key);
  const problem = page.locator(".problem", { hasText: "An interlock has refused a start" });
  assert.deepEqual([await write(1, 0, 5), await write(1, 1, 5), await write(2, 0, 5), await write(1, 100, 1)], [0, 0, 0, 0]);

  // The same address of another unit is no setpoint, and no start.
  assert.deepEqual([await write(3, 0, LOST), await write(1, 100, 1)], [11, 0]);
  assert.deepEqual([await write(2, 0, LOST), await write(3, 100, 1)], [11, 0]);
  await onlyAStopPasses();
  await problem.getByText("since unit 2 holding 0 may be missing").waitFor();
  await problem.getByRole("link", { name: `${cell}/${controller}` }).waitFor();
  // The page may have had that from another node, whose copy is a moment ahead of this one's.
  const metrics = () => page.evaluate(async (key) => (await fetch("/metrics", { headers: { authorization: `Bearer ${key}` } })).text(), key);
  const missing = /qgate_interlock_missing_setpoints\{.*setpoints="unit 2 holding 0".*\} 1\n/;
  for (let tries = 0; tries < 300 && !missing.test(await metrics()); tries++) await page.waitForTimeout(100);
  assert.match(await metrics(), missing);

  assert.equal(await write(1, 0, 6), 0);
  await onlyAStopPasses();
  assert.equal(await write(2, 0, 6), 0);
  await problem.waitFor({ state: "hidden" });
  assert.equal(await write(1, 100, 1), 0);
  await search(page, { cell, outcome: "dropped" });
  await page.locator("tbody tr", { hasText: "interlock" }).first().waitFor();
}).finally(() => station.destroy());

/** A start that had run would be answered ahead of the Stop. */
async function onlyAStopPasses() {
  send(1, 100, 1);
  assert.equal(await write(1, 100, 0), 0);
}

/**
 * @param {number} unit
 * @param {number} address
 * @param {number} value
 */
function send(unit, address, value) {
  station.write(Buffer.from([0, ++count, 0, 0, 0, 6, unit, 6, 0, address, value >> 8, value & 0xff]));
}

/**
 * Writes one register, and gives the reply's exception code, or 0.
 * @param {Parameters<typeof send>} request
 */
async function write(...request) {
  send(...request);
  const [reply] = await once(station, "data", { signal: AbortSignal.timeout(30_000) });
  assert.equal(reply[1], count, "an earlier write was answered");
  return reply[7] === 6 ? 0 : reply[8];
}
