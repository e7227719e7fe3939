// Shows the report on a lot or a period. A node makes the page, which is the one that qgate report prints.

import { action, addressOf, notice, orFailure } from "./actions.js";
import { get } from "./api.js";
import { h, panel } from "./dom.js";
import { Zone, form, input } from "./form.js";

/**
 * @param {HTMLElement} main
 * @param {URLSearchParams} search
 * @param {Promise<?import("./api.js").Names>} names
 * @param {AbortSignal} signal
 */
export async function reportPage(main, search, names, signal) {
  const zone = new Zone(search, await names);
  signal.throwIfAborted();
  const fields = [
    input(search, "Cell", "cell", { list: "cells", required: true }),
    input(search, "Lot", "lot", { placeholder: "or only give times" }),
    zone.input(search, "From", "from"),
    zone.input(search, "To", "to"),
    zone.field(),
    h("button", { id: "search" }, "Make report"),
  ];
  const status = notice(search.has("cell") ? "Reading…" : "Choose a cell, and a lot or some times.");
  main.replaceChildren(panel("What happened during a lot or a shift?", form("report", names, ...fields)), status);
  return search.has("cell") ? () => orFailure(results(search, zone, status, signal), status, "There is no report") : null;
}

/**
 * @param {URLSearchParams} search
 * @param {Zone} zone
 * @param {HTMLElement} status
 * @param {AbortSignal} signal
 */
async function results(search, zone, status, signal) {
  const fields = [...search].map(([name, text]) => [name, text && ["from", "to"].includes(name) ? zone.exact(text) : text]);
  const query = new URLSearchParams(fields);
  query.set("time_zone", zone.name);
  const response = await get(`/api/report?${query}`, signal);
  const href = addressOf(await response.blob(), signal);
  // The page can run no script. It shares this one's origin only so that it can be measured and printed.
  const frame = h("iframe", { src: href, title: "The report", sandbox: "allow-same-origin allow-modals" });
  const fit = () => (frame.height = String(frame.contentDocument?.documentElement.offsetHeight));
  frame.addEventListener("load", fit);
  addEventListener("resize", fit, { signal });
  const print = action("Print", async () => frame.contentWindow?.print());
  const download = `qgate-${search.get("cell")}-${search.get("lot") ?? search.get("from")}.html`;
  status.replaceWith(h("div", { class: "actions" }, print, h("a", { class: "button", href, download }, "Download")), frame);
}
