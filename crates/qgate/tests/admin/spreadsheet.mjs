// Opens a CSV file in LibreOffice, as a user of some language would.

import { execFileSync } from "node:child_process";
import { copyFileSync, readFileSync } from "node:fs";
import { setting } from "./session.mjs";

/** Windows' numbers for the languages, which LibreOffice's filters take. */
export const [ENGLISH, FRENCH] = [1033, 1036];

/**
 * Each row by its columns' titles. Text comes back in quotes, and a number or a date doesn't.
 * @param {string} file
 * @param {number} language
 * @returns {Record<string, string>[]}
 */
export function openInSpreadsheet(file, language) {
  const { home } = setting;
  copyFileSync(file, `${home}/sheet.csv`);
  // It reads commas and UTF-8 and detects special numbers. It writes tabs, and quotes all text.
  const filters = [`--infilter=CSV:44,34,76,1,,${language},false,true`, "--convert-to", "txt:Text - txt - csv (StarCalc):9,34,76,1,,1033,true,false,false"];
  execFileSync("soffice", ["--headless", ...filters, "--outdir", home, `${home}/sheet.csv`], { env: { ...process.env, HOME: home } });
  const [titles, ...rows] = readFileSync(`${home}/sheet.txt`, "utf8").trimEnd().split("\n").map((row) => row.split("\t"));
  return rows.map((row) => Object.fromEntries(row.map((field, i) => [JSON.parse(titles[i]), field])));
}
