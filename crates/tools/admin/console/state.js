// Shows what each of a cell's addresses had been set to at some time.

import { action, notice, orFailure, saveCsv } from "./actions.js";
import { get, linesOf, nodeTime } from "./api.js";
import { badge, h, panel, table } from "./dom.js";
import { Zone, form, input, select } from "./form.js";
import { whole } from "./format.js";
import { Notes } from "./notes.js";

/**
 * @typedef {{ cell: string, controller: string, unit: number, table: string, address: number,
 *   count: number, bit?: number, tag?: string, text?: string, since?: string, index?: number,
 *   by?: string, observed?: boolean, why?: string, why_time?: string,
 *   missed?: string, missed_time?: string }} Value
 */

const PAGE_ROWS = 500;

/**
 * @param {HTMLElement} main
 * @param {URLSearchParams} search
 * @param {Promise<?import("./api.js").Names>} names
 * @param {AbortSignal} signal
 */
export async function statePage(main, search, names, signal) {
  const zone = new Zone(search, await names);
  signal.throwIfAborted();
  const fields = [
    input(search, "Cell", "cell", { list: "cells", required: true }),
    input(search, "Controller", "controller", { placeholder: "all", list: "controllers" }),
    select(search, "Show", "tagged", { "": "all addresses", true: "only tags" }),
    zone.input(search, "Time, if not now", "at"),
    zone.field(),
    h("button", { id: "search" }, "Show"),
  ];
  const status = notice(search.has("cell") ? "Reading…" : "Choose a cell.");
  main.replaceChildren(panel("What was each value set to, since when, and by whom?", form("state", names, ...fields)), status);
  return search.has("cell") ? () => orFailure(results(search, zone, status, signal), status, "There is no answer") : null;
}

/**
 * @param {URLSearchParams} search
 * @param {Zone} zone
 * @param {HTMLElement} status
 * @param {AbortSignal} signal
 */
async function results(search, zone, status, signal) {
  const [query, at] = [new URLSearchParams(search), search.get("at")];
  if (at) query.set("at", zone.exact(at));
  query.delete("time_zone");
  // The file comes with the table, since a second answer could have newer values.
  const lines = await linesOf(await get(`/api/state?${query}&with_csv=true`, signal));
  const { csv } = lines.pop();
  const [values, notes] = [lines.filter((line) => !line.note), new Notes(async () => [])];
  notes.add(lines, false);
  const lacksTags = search.get("tagged") && lines.some((line) => line.gap === "tags_missing");
  const nothing = lacksTags ? "Without those tags, show all addresses." : "The log has no such write up to that time.";
  if (!values.length) return status.replaceWith(notes.element, notice(nothing));

  const uncertain = values.filter((value) => value.why).length;
  const when = at && zone.exact(at) !== at ? at.replace("T", " ") : zone.show(at || nodeTime());
  const time = search.has("before") ? `before record ${search.get("before")}` : `at ${when} (${zone.name})`;
  const title = `Values ${time}: ${whole(values.length)}, of which ${whole(uncertain)} uncertain`;
  const nextRows = () => table(["Controller", "Tag or address", "Value", "Since", "By"], values.splice(0, PAGE_ROWS).map((it) => row(it, zone)));
  const rows = nextRows();
  rows.classList.add("writes");
  const more = action("Show more", async () => {
    rows.querySelector("tbody")?.append(...nextRows().querySelectorAll("tbody tr"));
    more.hidden = !values.length;
  });
  more.hidden = !values.length;
  const name = `qgate-state-${search.get("cell")}-${time}`.replace(/[^\w-]+/g, "-").replace(/-$/, "");
  const download = action("Download as CSV", async () => saveCsv([csv], name, signal));
  status.replaceWith(notes.element, h("div", { class: "actions" }, download), panel(title, rows, h("div", { class: "more" }, more)));
}

/**
 * @param {Value} value
 * @param {Zone} zone
 */
function row(value, zone) {
  const { cell, controller, unit, table, address, count, bit, tag, since, index, by } = value;
  const span = count > 1 ? `${address}-${address + count - 1}` : `${address}`;
  const place = `${table} ${span}${bit === undefined ? "" : ` bit ${bit}`}`;
  const writes = new URLSearchParams({ cell, controller, [table === "coil" ? "coil" : "register"]: span, show: "changes" });
  return [
    [controller, h("small", {}, `unit ${unit}`)],
    [h("a", { href: `#/audit?${writes}` }, tag ?? place), !!tag && h("small", {}, place)],
    h("div", { class: "values" }, reading(value, zone), miss(value, zone)),
    since && index !== undefined ? [zone.show(since), h("small", {}, `record ${whole(index)}`)] : "",
    value.observed ? badge("warning", by ?? "") : (by ?? ""),
  ];
}

/**
 * @param {Value} value
 * @param {Zone} zone
 */
function reading({ text, why, why_time }, zone) {
  if (!why) return [h("mark", {}, text ?? "")];
  const cause = why_time ? `${why}, by a record of ${zone.show(why_time)}` : why;
  return [badge("warning", "uncertain"), h("small", {}, cause), !!text && h("small", {}, `last confirmed ${text}`)];
}

/**
 * @param {Value} value
 * @param {Zone} zone
 */
function miss({ missed, missed_time }, zone) {
  if (!missed || !missed_time) return [];
  return [badge("warning", "not carried out"), h("small", {}, `${missed} at ${zone.show(missed_time)}`)];
}
