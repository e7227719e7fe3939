// The form of the Audit page.

import { Explained } from "./api.js";
import { h } from "./dom.js";
import { Zone, form, input, select } from "./form.js";

/** @import { Names } from "./api.js" */

const OUTCOMES = { "": "any", forwarded: "forwarded", dropped: "dropped", in_doubt: "in doubt", pending: "pending" };
/** What can be shown, each with its label and the field that asks for it. */
const KINDS = {
  "": ["all writes"],
  changes: ["changes only", "changes", "true"],
  denied: ["denied writes", "reason", "denied"],
  out_of_range: ["out of range", "reason", "out_of_range"],
  reported: ["would be denied", "reported", "true"],
  events: ["events", "events", "true"],
};

/**
 * @param {URLSearchParams} search
 * @param {Promise<?Names>} names
 * @param {Zone} zone
 */
export function searchForm(search, names, zone) {
  /** @type {(label: string, name: string) => HTMLElement} */
  const time = (label, name) => {
    const text = search.get(name) ?? "";
    const [only, other] = instants(text, search);
    return zone.input(new URLSearchParams({ [name]: only && !other ? only : text }), label, name);
  };
  const tag = input(search, "Tag", "tag", { placeholder: "any" });
  tag.hidden = !search.has("tag");
  const element = form(
    "audit",
    names,
    input(search, "Cell", "cell", { placeholder: "all", list: "cells" }),
    input(search, "Controller", "controller", { placeholder: "any", list: "controllers" }),
    input(search, "Unit", "unit", { placeholder: "any", inputmode: "numeric" }),
    input(search, "Register", "register", { placeholder: "40, or 40-49" }),
    input(search, "Coil", "coil", { placeholder: "counted from 0" }),
    tag,
    input(search, "Station", "station", { placeholder: "name or address", list: "stations" }),
    select(search, "Outcome", "outcome", OUTCOMES),
    select(search, "Show", "show", Object.fromEntries(Object.entries(KINDS).map(([kind, [label]]) => [kind, label]))),
    time("From", "from"),
    time("To", "to"),
    zone.field(),
    h("button", { id: "search" }, "Search"),
  );
  // A link can ask for more than the form can show, and the rows obey it.
  const shown = new FormData(element);
  const others = [...search].filter(([name, value]) => value && (!shown.has(name) || isLost(name, value)));
  /** @type {(name: string, value: string) => boolean} */
  function isLost(name, value) {
    return (name === "outcome" || name === "show") && shown.get(name) !== value;
  }
  if (others.length) {
    const text = others.map(([name, value]) => `${name} = ${value}`).join(", ");
    element.append(h("small", {}, `The link also asks for ${text}. Search again to drop that.`));
  }
  names.then((found) => found?.has_tags && (tag.hidden = false));
  return element;
}

/**
 * What to ask the node for every match of `search`.
 * @param {URLSearchParams} search
 */
export function toQuery(search) {
  const query = new URLSearchParams(search);
  query.delete("show");
  query.delete("time_zone");
  const [, field, value] = Object.entries(KINDS).find(([kind]) => kind === search.get("show"))?.[1] ?? [];
  if (field) query.set(field, value);
  for (const name of ["from", "to"]) {
    const text = search.get(name);
    if (!text) continue;
    const [time, other] = instants(text, search);
    if (other) throw new Explained(`${text} came twice, as the clocks went back. Choose which of the two you mean.`);
    if (!time) throw new Explained(`"${text}" is not a time such as 2027-01-05T02:00:00Z, or the clocks skipped it.`);
    query.set(name, time);
  }
  return query;
}

/**
 * What a time from the form or a link may mean, in RFC 3339. It is in UTC unless it has an offset, or
 * the link names a zone.
 * @param {string} text
 * @param {URLSearchParams} search
 */
function instants(text, search) {
  // In a link, the plus sign of an offset reads as a space.
  const parts = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d(?::[\d.]+)?)(Z|[-+ ]\d\d:\d\d)?)?$/i.exec(text);
  if (!parts) return [];
  const [, date, time = "00:00", offset] = parts;
  // A browser takes 30 February for 2 March.
  if (!new Date(date).toJSON()?.startsWith(date)) return [];
  const local = `${date}T${time}`;
  const offsets = offset || !search.has("time_zone") ? [offset?.replace(" ", "+") ?? "Z"] : new Zone(search, null).offsets(local);
  return offsets.flatMap((offset) => new Date(local + offset).toJSON() ?? []);
}
