// A browser that trusts one node. console.rs starts the plant, and says where it is.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { connect } from "node:net";
import { chromium } from "playwright-core";

/**
 * @type {{ url: string, key: string, home: string, qgate: string, plant: string, cell: string,
 *   cells: string[], data: string, controller: string, gateHost: string, gatePort: number,
 *   stationsPid: number, servingPid: number, otherPids: number[], pids: number[] }} The other pids
 *   are those of the cell's nodes, without the serving one. The data folder is the serving node's.
 */
export const setting = JSON.parse(process.argv[2]);

/**
 * Runs `steps` on a page, and fails if the page throws or reaches for another site.
 * @param {(page: import("playwright-core").Page) => Promise<void>} steps
 */
export async function browse(steps) {
  const browser = await launchTrusting(`${setting.home}/authority.pem`);
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  // Searches give way to all other work, so on a busy machine they are slow.
  page.setDefaultTimeout(120_000);
  /** @type {string[]} */
  const surprises = [];
  page.on("pageerror", (error) => surprises.push(error.message));
  page.on("request", (request) => request.url().includes(setting.url) || surprises.push(request.url()));
  page.on("console", (line) => /Security Policy/.test(line.text()) && surprises.push(line.text()));
  try {
    await steps(page);
    assert.deepEqual(surprises, []);
  } catch (error) {
    console.error(await page.locator("body").innerText());
    throw error;
  } finally {
    await browser.close();
  }
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} key
 */
export async function signIn(page, key) {
  await page.getByLabel("Token").fill(key);
  await page.keyboard.press("Enter");
}

/** @param {string} authority */
function launchTrusting(authority) {
  const store = `sql:${setting.home}/.pki/nssdb`;
  mkdirSync(store.slice("sql:".length), { recursive: true });
  execFileSync("certutil", ["-d", store, "-N", "--empty-password"]);
  execFileSync("certutil", ["-d", store, "-A", "-t", "C,,", "-n", "gate", "-i", authority]);
  return chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    env: { HOME: setting.home },
    args: ["--no-proxy-server"],
  });
}

/**
 * The lines that `qgate log` prints.
 * @param {string[]} words
 */
export function log(words) {
  const text = execFileSync(setting.qgate, ["log", ...words], { encoding: "utf8", maxBuffer: 1 << 28 });
  return text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
}

/**
 * @param {import("playwright-core").Page} page
 * @param {Record<string, string>} fields
 */
export function search(page, fields) {
  return page.goto(`${setting.url}#/audit?${new URLSearchParams(fields)}`);
}

/**
 * Clicks for the CSV, and gives the file's path.
 * @param {import("playwright-core").Page} page
 */
export async function download(page) {
  const started = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download" }).click();
  return (await started).path();
}

/**
 * Sends each PDU to unit 9. Like any station, it tries again if one times out, and connects again
 * if the gate has closed the connection for that.
 * @param {string[]} pdus
 */
export async function send(pdus, port = setting.gatePort) {
  const dial = () => connect(port, setting.gateHost).on("error", console.error);
  let station = dial();
  for (const pdu of pdus) {
    const length = (1 + pdu.length / 2).toString(16).padStart(4, "0");
    for (let tries = 0, answer; !answer; tries++) {
      assert.ok(tries < 240, `${pdu} gets no answer`);
      if (!station.writable) station = dial();
      station.write(Buffer.from(`00070000${length}09${pdu}`, "hex"));
      answer = await once(station, "data", { signal: AbortSignal.timeout(500) }).catch(() => null);
    }
  }
  station.destroy();
}
