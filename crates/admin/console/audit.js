// Searches a cell's chain. The search lives in the address, so it can be bookmarked and shared.

import { Unauthorised, get } from "./api.js";
import { badge, h, panel, table } from "./dom.js";
import { NONE, millis, whole } from "./format.js";

/**
 * @typedef {{ index: number, time: string, station: string, controller: string, unit: number,
 *   function: number, pdu: string, outcome: string, retry_of: ?number, hash: string,
 *   table?: ?string, address?: ?number, values?: ?number[], reason?: ?string,
 *   waited_us?: ?number, exception?: ?number, signed?: boolean }} Write
 */

const PAGE_ROWS = 100;
const VALUES_SHOWN = 6;
/** @type {Record<string, string>} */
const TONES = { forwarded: "ok", dropped: "warning", in_doubt: "critical", pending: "plain" };

/**
 * @param {HTMLElement} main
 * @param {URLSearchParams} search
 * @param {AbortSignal} signal
 */
export async function auditPage(main, search, signal) {
  document.title = "Audit · qgate";
  /** @type {import("./api.js").Plant} */
  const plant = await (await get("/api/plant", signal)).json();
  const cells = plant.cells.map((cell) => cell.name);
  const cell = search.get("cell") ?? cells[0];
  const waiting = notice("Searching…");
  main.replaceChildren(
    panel("Who set what, when, and did it get there?", form(cells, search)),
    waiting,
  );
  const found = await find(cell, search, signal).catch((error) => {
    if (error instanceof Unauthorised) throw error;
    return panel("The search failed", h("p", { class: "critical", role: "alert" }, error.message));
  });
  waiting.replaceWith(found);
}

/**
 * @param {string[]} cells
 * @param {URLSearchParams} search
 */
function form(cells, search) {
  /** @type {(label: string, name: string, more: import("./dom.js").Attributes) => HTMLElement} */
  const input = (label, name, more) =>
    h("label", {}, label, h("input", { name, value: search.get(name) ?? "", ...more }));
  /** @type {(label: string, name: string, values: string[]) => HTMLElement} */
  const select = (label, name, values) => {
    const options = values.map((value) =>
      h("option", { value, selected: value === search.get(name) }, value || "any"),
    );
    return h("label", {}, label, h("select", { name }, options));
  };
  const time = { type: "datetime-local", step: 1 };
  const element = h(
    "form",
    { class: "search" },
    select("Cell", "cell", cells),
    input("Controller", "controller", { placeholder: "any" }),
    input("Register", "register", { placeholder: "any, counted from 0" }),
    input("Station", "station", { placeholder: "any address" }),
    select("Outcome", "outcome", ["", ...Object.keys(TONES)]),
    input("From (UTC)", "from", time),
    input("To (UTC)", "to", time),
    h("button", {}, "Search"),
  );
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    const fields = [...new FormData(element)].map(([name, value]) => [name, String(value).trim()]);
    const hash = `#/audit?${new URLSearchParams(fields.filter(([, value]) => value))}`;
    if (location.hash === hash) dispatchEvent(new HashChangeEvent("hashchange"));
    else location.hash = hash;
  });
  return element;
}

/**
 * @param {string} cell
 * @param {URLSearchParams} search
 * @param {AbortSignal} signal
 */
async function find(cell, search, signal) {
  const query = new URLSearchParams(search);
  query.delete("cell");
  query.set("last", String(PAGE_ROWS));
  query.set("partial", "true");
  for (const name of ["from", "to"]) {
    if (query.has(name)) query.set(name, new Date(`${query.get(name)}Z`).toISOString());
  }
  const response = await get(`/api/cell/${encodeURIComponent(cell)}/log?${query}`, signal);
  const lines = (await response.text())
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
  const archived = lines[0]?.archived_before
    ? `Records before ${whole(lines.shift().archived_before)} are archived, and were not ` +
      "searched. Use `qgate log` on the archive."
    : "";
  /** @type {Write[]} */
  const writes = lines.reverse();
  if (!writes.length) {
    return notice(archived ? `No newer write matches. ${archived}` : "No logged write matches.");
  }

  const older = new URLSearchParams(search);
  older.set("before", String(writes[writes.length - 1].index));
  const headings = ["Time (UTC)", "Station", "Controller", ">Unit", "Address", "Values", "Outcome"];
  return panel(
    `${cell}, newest first, from the copy on ${response.headers.get("qgate-node")}`,
    table([">Record", ...headings, ">Wait", "Chain"], writes.map(row)),
    writes.length === PAGE_ROWS &&
      h("a", { class: "button", href: `#/audit?${older}` }, "Older writes"),
    archived !== "" && h("p", {}, archived),
  );
}

/** @param {Write} write */
function row(write) {
  const { values, address } = write;
  const span =
    values && values.length > 1 ? `${address}–${Number(address) + values.length - 1}` : address;
  const shown = values?.slice(0, VALUES_SHOWN).join(" ") ?? `PDU ${write.pdu}`;
  const details = [
    write.reason?.replace("_", " "),
    write.exception && `exception ${write.exception}`,
    write.retry_of !== null && `retry of ${whole(write.retry_of)}`,
  ];
  return [
    whole(write.index),
    write.time.replace("T", " ").slice(0, 23),
    write.station,
    write.controller,
    String(write.unit),
    write.table ? `${write.table} ${span}` : `function ${write.function}`,
    values && values.length > VALUES_SHOWN
      ? h("details", {}, h("summary", {}, `${shown} …`), values.join(" "))
      : h("span", { class: "values" }, shown),
    [
      badge(TONES[write.outcome], write.outcome.replace("_", " ")),
      details.filter(Boolean).join(", "),
    ],
    write.waited_us ? millis(write.waited_us) : NONE,
    [
      write.signed ? badge("ok", "signed") : badge("plain", "not signed yet"),
      h("code", { title: write.hash }, write.hash.slice(0, 8)),
    ],
  ];
}

/** @param {string} text */
function notice(text) {
  return h("p", { class: "panel empty" }, text);
}
