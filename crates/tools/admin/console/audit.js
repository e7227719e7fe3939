// Searches the log of one cell or of the whole plant.

import { action, notice, orFailure, saveCsv } from "./actions.js";
import { Explained, get, nodeTime } from "./api.js";
import { h, panel } from "./dom.js";
import { Zone } from "./form.js";
import { whole } from "./format.js";
import { Matches } from "./matches.js";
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
 * @param {?import("./api.js").Names} known
 */
export async function auditPage(main, search, names, signal, known) {
  const zone = new Zone(search, known);
  const status = notice("Searching…");
  main.replaceChildren(
    panel("Who set what, when, and did it get there?", searchForm(search, names, zone)),
    status,
  );
  return () => orFailure(results(search, names, zone, status, signal), status, "The search failed");
}

/**
 * Puts the rows before `status` as they come. The list only grows, so it stays in one piece however
 * many writes the log gains meanwhile.
 * @param {URLSearchParams} search
 * @param {Promise<?import("./api.js").Names>} names
 * @param {Zone} zone
 * @param {HTMLElement} status
 * @param {AbortSignal} signal
 */
async function results(search, names, zone, status, signal) {
  const matches = new Matches(search, await names, signal);
  const began = zone.show(nodeTime()).slice(11);
  // The node's time is known only to the second, so the newest row may be later.
  let until = nodeTime();
  const notes = new Notes(() => matches.allNotes());
  const hall = (await names)?.caller.hall;
  if (hall && !search.get("cell")) notes.add([{ note: `Your token covers only hall ${hall}, so no other was searched` }], false);
  /** @param {any[]} found */
  const tableOf = (found) => (toQuery(search).get("events") === "true" ? eventTable(found, zone) : writeTable(found, search, zone));
  const table = tableOf([]);
  table.classList.add("writes");
  const name = search.get("cell") || (hall ? `hall-${hall}` : "plant");
  const [list, actions] = [panel("", table), h("div", { class: "actions" }, download(search, name, () => until, signal))];
  let rows = 0;
  const addPage = async (size = PAGE_ROWS) => {
    for (const wanted = rows + size; rows < wanted && matches.hasMore(); ) {
      const reached = matches.reached();
      status.textContent = reached ? `Searching before ${zone.show(reached)}…` : "Searching…";
      status.hidden = false;
      const page = await matches.next(wanted - rows).finally(() => (status.hidden = true));
      notes.add(page.notes, page.isPart);
      rows += page.found.length;
      until = Math.max(until, ...page.found.map((it) => Date.parse(it.time) + 1 || 0));
      table.querySelector("tbody")?.append(...tableOf(page.found).querySelectorAll("tbody tr"));
      const count = matches.hasMore() ? `The newest ${whole(rows)}` : `${whole(rows)} found, newest first`;
      list.querySelector("h2")?.replaceChildren(`${count}, as of ${began}`);
      if (rows && !list.parentNode) status.before(actions, list);
    }
  };
  status.before(notes.element);
  // The browser keeps this for a page that the user comes back to.
  await addPage(history.state?.rows);
  if (matches.revision) notes.element.before(h("small", { class: "source" }, `This searched the cells of revision ${matches.revision}.`));
  if (history.state && !signal.aborted) scrollTo(0, history.state.scrollY);
  const remember = () => history.replaceState({ rows: Math.max(rows, PAGE_ROWS), scrollY }, "");
  addEventListener("scrollend", remember, { signal });

  if (!rows) {
    status.replaceWith(notice(notes.isEmpty() ? "Nothing in the log matches." : "Nothing else matches."));
  } else if (matches.hasMore()) {
    const more = action("Show more", async () => {
      notes.leaveTop();
      await addPage();
      remember();
      more.hidden = !matches.hasMore();
    });
    list.append(notes.later, h("div", { class: "more" }, more));
  }
}

/**
 * @param {URLSearchParams} search
 * @param {string} name
 * @param {() => number} until The page has no later row, so the file gets none either.
 * @param {AbortSignal} signal
 */
function download(search, name, until, signal) {
  return action("Download all as CSV", async () => {
    const query = toQuery(search);
    const to = Math.min(until(), Date.parse(query.get("to") ?? "") || Infinity);
    if (!(to <= Date.parse(query.get("from") ?? ""))) query.set("to", new Date(to).toJSON());
    const response = await get(`/api/log?${query}&format=csv&partial=true`, signal);
    saveCsv(await gather(response), `qgate-${name}`, signal);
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
