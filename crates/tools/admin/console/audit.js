// Searches the log of one cell or of the whole plant.

import { Unauthorised, get } from "./api.js";
import { h, panel } from "./dom.js";
import { whole } from "./format.js";
import { searchForm, toQuery } from "./search-form.js";
import { eventTable, writeTable } from "./writes.js";

const PAGE_ROWS = 100;
/** The plant has no order of its own to page through, so its list grows instead, up to this. */
const PLANT_ROWS_MAX = 1600;
/** A download is held in the browser's memory until it is whole. */
const DOWNLOAD_BYTES_MAX = 200e6;

/**
 * @param {HTMLElement} main
 * @param {URLSearchParams} search
 * @param {Promise<?import("./api.js").Names>} names
 * @param {AbortSignal} signal
 */
export async function auditPage(main, search, names, signal) {
  document.title = "Audit · qgate";
  const waiting = notice("Searching…");
  main.replaceChildren(
    panel("Who set what, when, and did it get there?", searchForm(search, names)),
    waiting,
  );
  const found = await results(search, signal).catch((error) => {
    if (error instanceof Unauthorised) throw error;
    return [panel("The search failed", failure(error))];
  });
  waiting.replaceWith(...found);
}

/**
 * @param {URLSearchParams} search
 * @param {AbortSignal} signal
 */
async function results(search, signal) {
  const query = toQuery(search);
  const rows = Math.min(Number(search.get("rows")) || PAGE_ROWS, PLANT_ROWS_MAX);
  // Each step to an older page adds a `before`, so the way back is in the address too.
  query.set("before", search.getAll("before").at(-1) ?? "");
  // On a live plant, a longer list must end where the shorter one did.
  const until = search.get("until");
  if (until) query.set("to", until);
  query.set("last", String(rows));
  query.set("partial", "true");
  const response = await get(`/api/log?${query}`, signal);
  const text = await response.text().catch(() => {
    throw new Error("The answer broke off, perhaps because none of some cell's nodes answers.");
  });
  const lines = text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
  const warning = response.headers.get("qgate-warning");
  const found = lines.filter((line) => !line.note).reverse();
  const isPart = found.length === rows || search.has("before") || until;
  const scope = isPart ? "On this page alone, " : "";
  const gaps = lines.filter(({ note }) => note).map(({ note }) => scope + note);
  const notes = [warning && `The tags can't be read: ${warning}`, ...gaps]
    .filter(Boolean)
    .map((note) => h("p", { class: "panel note", role: "status" }, `${note}.`));
  if (!found.length) {
    return [...notes, notice(notes.length ? "Nothing else matches." : "Nothing in the log matches.")];
  }
  const list = search.get("show") === "events" ? eventTable(found) : writeTable(found, search);
  list.classList.add("writes");
  const actions = h("div", { class: "actions" }, pager(search, rows, found), download(search, signal));
  return [...notes, actions, panel(`${whole(found.length)} found, newest first`, list)];
}

/**
 * @param {URLSearchParams} search
 * @param {number} rows
 * @param {{ index: number, time: ?string }[]} found The rows on the page, newest first.
 */
function pager(search, rows, found) {
  /** @type {(text: string, changes: Record<string, (string | number)[]>) => HTMLElement} */
  const link = (text, changes) => {
    const changed = new URLSearchParams(search);
    for (const [name, values] of Object.entries(changes)) {
      changed.delete(name);
      values.forEach((value) => changed.append(name, String(value)));
    }
    return h("a", { class: "button", href: `#/audit?${changed}` }, text);
  };
  const hasMore = found.length === rows;
  if (search.get("cell")) {
    const trail = search.getAll("before");
    return [
      trail.length > 0 && link("Newer", { before: trail.slice(0, -1) }),
      hasMore && link("Older", { before: [...trail, found[rows - 1].index] }),
    ];
  }
  const times = found.flatMap(({ time }) => time ?? []).sort();
  if (!hasMore || !times.length) return [];
  if (rows >= PLANT_ROWS_MAX) return [link("Older", { until: [justAfter(times[0])] })];
  const until = search.get("until") ?? justAfter(times[times.length - 1]);
  return [link("Show more", { rows: [2 * rows], until: [until] })];
}

/**
 * The next microsecond, since a search leaves out the time at which it ends.
 * @param {string} time In UTC, with six decimals.
 */
function justAfter(time) {
  const micros = Number(time.slice(20, 26)) + 1;
  const second = new Date(Date.parse(`${time.slice(0, 19)}Z`) + Math.floor(micros / 1e6) * 1000);
  return `${second.toJSON().slice(0, 20)}${String(micros % 1e6).padStart(6, "0")}Z`;
}

/**
 * @param {URLSearchParams} search
 * @param {AbortSignal} signal
 */
function download(search, signal) {
  const button = h("button", { class: "quiet" }, "Download all as CSV");
  button.addEventListener("click", async () => {
    button.disabled = true;
    button.nextElementSibling?.remove();
    try {
      const response = await get(`/api/log?${toQuery(search)}&format=csv&partial=true`, signal);
      const rows = await new Response(response.body?.pipeThrough(limited())).blob();
      // Without a byte order mark, Excel reads "°C" in a legacy encoding.
      const file = new Blob(["\ufeff", rows]);
      const href = URL.createObjectURL(file);
      h("a", { href, download: `qgate-${search.get("cell") || "plant"}.csv` }).click();
      signal.addEventListener("abort", () => URL.revokeObjectURL(href));
    } catch (error) {
      button.after(failure(error, " If it is very large, narrow it or use `qgate log`."));
    }
    button.disabled = false;
  });
  return button;
}

/** Passes bytes on until there are too many. */
function limited() {
  let bytes = 0;
  return new TransformStream({
    transform(chunk, stream) {
      bytes += chunk.length;
      if (bytes > DOWNLOAD_BYTES_MAX) stream.error(new Error("too large"));
      else stream.enqueue(chunk);
    },
  });
}

/**
 * @param {unknown} error
 * @param {string} advice
 */
function failure(error, advice = "") {
  const reason = error instanceof Error ? error.message : String(error);
  return h("p", { class: "critical", role: "alert" }, reason.replace(/\.?$/, "."), advice);
}

/** @param {string} text */
function notice(text) {
  return h("p", { class: "panel empty" }, text);
}
