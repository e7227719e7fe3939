// A browser that trusts one node. main.rs starts the plant, and says where it is.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync } from "node:fs";
import { chromium } from "playwright-core";

/**
 * @type {{ url: string, key: string, home: string, qgate: string, plant: string, cell: string,
 *   cells: string[], data: string, controller: string, gateHost: string, gatePort: number,
 *   stationsPid: number, servingPid: number, otherPids: number[] }} The other pids are those of
 *   the cell's nodes, without the serving one. The data folder is the serving node's.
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
  await page.getByLabel("Read token").fill(key);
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
