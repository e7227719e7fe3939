// Searches the log of one cell or of the whole plant.

import { Explained, Unauthorised, get, reason } from "./api.js";
import { h, panel } from "./dom.js";
import { whole } from "./format.js";
import { Notes } from "./notes.js";
import { searchForm, toQuery } from "./search-form.js";
import { eventTable, writeTable } from "./writes.js";

const PAGE_ROWS = 100;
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
 * One cell is paged through by index. The plant's list grows instead, from where each cell's ended.
 * @param {URLSearchParams} search
 * @param {AbortSignal} signal
 */
async function results(search, signal) {
  const notes = new Notes(() => lines(toQuery(search), { notes_only: "true" }, signal));
  // Each step to an older page adds a `before`, so the way back is in the address too.
  const trail = search.getAll("before");
  /** @param {string} cursor */
  const load = async (cursor) => {
    const fields = { before: trail.at(-1) ?? "", last: String(PAGE_ROWS), cursor };
    const all = await lines(toQuery(search), fields, signal);
    const next = all.at(-1)?.cursor;
    notes.add(all, next !== undefined || cursor !== "newest" || trail.length > 0);
    const found = all.filter((line) => line.hash).reverse();
    const table = search.get("show") === "events" ? eventTable(found) : writeTable(found, search);
    return { found, next, table };
  };
  let { found, next, table } = await load("newest");
  if (!found.length && !trail.length) {
    return [notes.element, notice(notes.isEmpty() ? "Nothing in the log matches." : "Nothing else matches.")];
  }
  table.classList.add("writes");
  const title = () => `${whole(found.length)} found, newest first`;
  const list = panel(title(), table);
  const actions = h("div", { class: "actions" }, download(search, signal));
  if (search.get("cell")) {
    if (next) actions.prepend(pageLink("Older", search, [...trail, found[found.length - 1].index]));
    if (trail.length) actions.prepend(pageLink("Newer", search, trail.slice(0, -1)));
  } else if (next) {
    const more = action("Show more", async () => {
      const page = await load(next);
      [found, next] = [[...found, ...page.found], page.next];
      table.querySelector("tbody")?.append(...page.table.querySelectorAll("tbody tr"));
      list.querySelector("h2")?.replaceChildren(title());
      more.hidden = !next;
    });
    list.append(h("div", { class: "more" }, more));
  }
  return [notes.element, actions, list];
}

/**
 * The lines of an answer, which are matches, notes and a cursor.
 * @param {URLSearchParams} query
 * @param {Record<string, string>} fields
 * @param {AbortSignal} signal
 */
async function lines(query, fields, signal) {
  Object.entries({ ...fields, partial: "true" }).forEach(([name, value]) => query.set(name, value));
  const response = await get("/api/log", signal, query);
  const text = await response.text().catch(() => {
    throw new Explained("The answer broke off. Search again, or use another node's console.");
  });
  const all = text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
  const warning = response.headers.get("qgate-warning");
  return warning ? [{ note: `The tags can't be read: ${warning}` }, ...all] : all;
}

/**
 * @param {string} text
 * @param {URLSearchParams} search
 * @param {(string | number)[]} trail
 */
function pageLink(text, search, trail) {
  const changed = new URLSearchParams(search);
  changed.delete("before");
  trail.forEach((index) => changed.append("before", String(index)));
  return h("a", { class: "button", href: `#/audit?${changed}` }, text);
}

/**
 * A button that does one job at a time, and says if that fails.
 * @param {string} text
 * @param {() => Promise<void>} job
 */
function action(text, job) {
  const button = h("button", { class: "quiet" }, text);
  button.addEventListener("click", async () => {
    // Disabling it would take the keyboard's focus away.
    if (button.ariaBusy) return;
    button.ariaBusy = "true";
    button.nextElementSibling?.remove();
    await job().catch((error) => button.after(failure(error)));
    button.ariaBusy = null;
  });
  return button;
}

/**
 * @param {URLSearchParams} search
 * @param {AbortSignal} signal
 */
function download(search, signal) {
  return action("Download all as CSV", async () => {
    const response = await get(`/api/log?${toQuery(search)}&format=csv&partial=true`, signal);
    const rows = await gather(response);
    // Without a byte order mark, Excel reads "°C" in a legacy encoding.
    const href = URL.createObjectURL(new Blob(["\ufeff", ...rows]));
    h("a", { href, download: `qgate-${search.get("cell") || "plant"}.csv` }).click();
    signal.addEventListener("abort", () => URL.revokeObjectURL(href));
  });
}

/** @param {Response} response */
async function gather(response) {
  const [chunks, reader] = [/** @type {BlobPart[]} */ ([]), response.body?.getReader()];
  for (let bytes = 0; bytes <= DOWNLOAD_BYTES_MAX; ) {
    const chunk = (await reader?.read())?.value;
    if (!chunk) return chunks;
    chunks.push(chunk);
    bytes += chunk.length;
  }
  await reader?.cancel();
  throw new Explained("That is too much for a browser. Narrow the search, or use qgate log --plant PLANT --format csv");
}

/** @param {unknown} error */
function failure(error) {
  return h("p", { class: "critical", role: "alert" }, reason(error).replace(/\.?$/, "."));
}

/** @param {string} text */
function notice(text) {
  return h("p", { class: "panel empty" }, text);
}
