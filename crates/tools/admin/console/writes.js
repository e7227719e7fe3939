// The tables of the Audit page.

import { badge, h, table } from "./dom.js";
import { millis, whole } from "./format.js";

/**
 * @typedef {{ cell: string, index: number, time: ?string, hash: string, signed?: boolean }} Entry
 * @typedef {{ name: string, address: number, count: number, text: string, bit?: number,
 *   value: unknown, old?: unknown }} Tag
 * @typedef {Entry & { station: string, station_name?: string, controller: string, unit: number,
 *   function: number, pdu: string, outcome: string, retry_of: ?number, table: ?string,
 *   address: ?number, values: number[], old_values?: (number | null)[], tags?: Tag[],
 *   and_mask?: number, or_mask?: number, reason?: string, waited_us?: number, answer?: string,
 *   exception?: number, late_us?: number, maybe_late_us?: number, overtaken?: boolean,
 *   early_ms?: number, undated?: boolean, rejected?: boolean, odd_answer?: string, reads?: string,
 *   denied?: boolean, limit?: string }} Write
 * @typedef {Entry & { event: string, node: ?string, details: string }} CellEvent
 */

/** @import { Zone } from "./form.js" */

const VALUES_SHOWN = 8;

/**
 * @param {Write[]} writes
 * @param {URLSearchParams} search
 * @param {Zone} zone
 */
export function writeTable(writes, search, zone) {
  const rows = writes.map((write) => [
    ...place(write, zone),
    write.station_name ? [write.station_name, h("small", {}, write.station)] : write.station,
    [write.controller, h("small", {}, `unit ${write.unit}`)],
    h("div", { class: "values" }, command(write, search), !!write.reads && h("mark", {}, `then reads ${write.reads}`)),
    outcome(write),
    proof(write),
  ]);
  return table([`Time (${zone.name})`, "Cell", "Station", "Controller", "Command", "Outcome", "Chain"], rows);
}

/** @type {(events: CellEvent[], zone: Zone) => HTMLElement} */
export function eventTable(events, zone) {
  const rows = events.map((event) => [
    ...place(event, zone),
    event.event.replace("_", " "),
    event.node,
    h("div", { class: "values" }, event.details),
    proof(event),
  ]);
  return table([`Time (${zone.name})`, "Cell", "Event", "Node", "Details", "Chain"], rows);
}

/**
 * @param {Entry} entry
 * @param {Zone} zone
 */
function place({ time, cell, index }, zone) {
  return [
    time && Date.parse(time) ? zone.show(time) + time.slice(19, 23) + zone.offsetIfRepeated(time) : (time ?? ""),
    [h("a", { href: `#/cell/${cell}` }, cell), h("small", {}, `record ${whole(index)}`)],
  ];
}

/** @param {Entry} entry */
function proof({ signed, hash }) {
  return [
    signed ? badge("ok", "signed") : badge("plain", "not signed yet"),
    h("small", {}, h("code", { title: hash }, hash.slice(0, 8))),
  ];
}

/**
 * Only a write that its controller confirmed in time is green.
 * @param {Write} write
 */
function verdict({ outcome, answer, exception, rejected, odd_answer, late_us, maybe_late_us }) {
  if (late_us !== undefined) return badge("critical", "acknowledged late");
  if (outcome === "in_doubt") return badge("critical", "in doubt");
  if (outcome === "dropped") return badge("warning", "dropped");
  if (outcome === "pending") return badge("plain", "pending");
  if (rejected) return badge("warning", "rejected");
  if (exception !== undefined || odd_answer) return badge("warning", "forwarded");
  if (answer === undefined) return badge("warning", "no answer");
  return badge(maybe_late_us === undefined ? "ok" : "plain", "forwarded");
}

/** @param {Write} write */
function outcome(write) {
  const { exception, late_us, maybe_late_us, waited_us, retry_of, early_ms } = write;
  const details = [
    write.reason?.replaceAll("_", " "),
    write.denied && "against the rules",
    write.limit,
    exception !== undefined && `exception ${exception}${write.rejected ? "" : ", and it may have run"}`,
    write.odd_answer,
    waited_us !== undefined && `sent after ${millis(waited_us)}`,
    late_us !== undefined && `${millis(late_us)} past its deadline`,
    maybe_late_us !== undefined && `perhaps up to ${millis(maybe_late_us)} past its deadline`,
    write.overtaken && "perhaps after a later write",
    retry_of !== null && `retry of ${whole(retry_of)}`,
    early_ms !== undefined && `came up to ${whole(early_ms)} ms earlier`,
    write.undated && "undated",
  ];
  return [verdict(write), ...details.flatMap((text) => (text ? h("small", {}, text) : []))];
}

/**
 * What a write does. The values that were searched for, that changed or that have a tag come first.
 * @param {Write} write
 * @param {URLSearchParams} search
 */
function command(write, search) {
  const { table, address, values, and_mask, or_mask } = write;
  if (address === null) return [`function ${write.function}, PDU ${write.pdu}`];
  if (and_mask !== undefined && or_mask !== undefined) {
    const bits = write.tags?.map((tag) => h("mark", {}, tag.text)) ?? [];
    return [...bits, `${table} ${address} masked with AND ${hex(and_mask)}, OR ${hex(or_mask)}`];
  }
  const span = values.length > 1 ? `${address}–${address + values.length - 1}` : address;
  const picked = pick(write, address, search);
  if (picked.length === 1 && values.length === 1 && !write.tags) return [h("mark", {}, picked[0])];
  const start = `${table} ${span} = ${values.slice(0, VALUES_SHOWN).join(" ")}`;
  const rest = values.slice(VALUES_SHOWN).join(" ");
  const all = rest ? h("details", {}, h("summary", {}, `${start} …`), rest) : start;
  const marks = picked.map((text) => h("mark", {}, text));
  // Changes are what was asked for, so none of them is folded away.
  const folded = write.old_values ? [] : marks.splice(VALUES_SHOWN);
  const more = folded.length > 0 && h("details", {}, h("summary", {}, `and ${folded.length} more`), folded);
  return picked.length ? [...marks, more, h("small", {}, all)] : [all];
}

/**
 * @param {Write} write
 * @param {number} address
 * @param {URLSearchParams} search
 */
function pick({ table, values, old_values, tags = [] }, address, search) {
  const asked = (search.get("register") || search.get("coil"))?.split("-").map(Number);
  const askedTag = search.get("tag")?.trim().toLowerCase();
  // A write that sets only a part of the tag has no value for it, so its registers stand in.
  const hasTag = tags.some((tag) => tag.name.toLowerCase() === askedTag);
  const texts = values.flatMap((value, i) => {
    const at = address + i;
    const here = tags.filter((tag) => tag.address <= at && at < tag.address + tag.count);
    const named = here.filter((tag) => !hasTag || tag.name.toLowerCase() === askedTag);
    const isAsked = hasTag ? named.length > 0 : !asked || (asked[0] <= at && at <= asked[asked.length - 1]);
    if (!isAsked || old_values?.[i] === value) return [];
    const changed = named.filter((tag) => hasTag || tag.bit === undefined || tag.old !== tag.value);
    if (changed.length) return changed.map((tag) => tag.text);
    if (old_values) return [`${table} ${at} = ${old_values[i] ?? "?"} → ${value}`];
    return asked ? [`${table} ${at} = ${value}`] : [];
  });
  return [...new Set(texts)];
}

/** @param {number} word */
function hex(word) {
  return `0x${word.toString(16).padStart(4, "0")}`;
}
