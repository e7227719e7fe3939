// The pages' forms. A question lives in the address, so it can be bookmarked and shared.

import { Explained } from "./api.js";
import { h } from "./dom.js";

/** @import { Names } from "./api.js" */

/**
 * A labelled field, which starts with what `search` has under its name.
 * @param {URLSearchParams} search
 * @param {string} label
 * @param {string} name
 * @param {import("./dom.js").Attributes} more
 */
export function input(search, label, name, more) {
  return h("label", {}, label, h("input", { name, id: `by-${name}`, value: search.get(name) ?? "", ...more }));
}

/**
 * @param {URLSearchParams} search
 * @param {string} label
 * @param {string} name
 * @param {Record<string, string>} choices
 */
export function select(search, label, name, choices) {
  const options = Object.entries(choices).map(([value, text]) =>
    h("option", { value, selected: value === search.get(name) }, text),
  );
  return h("label", {}, label, h("select", { name, id: `by-${name}` }, options));
}

/**
 * A form that leads to `page`. It is shown at once, and gets its suggestions when they come.
 * @param {string} page
 * @param {Promise<?Names>} names
 * @param {HTMLElement[]} fields
 */
export function form(page, names, ...fields) {
  const element = h("form", { class: "search" }, fields);
  names.then((found) => {
    for (const id of /** @type {const} */ (["cells", "controllers", "stations"])) {
      const options = found?.[id].map((value) => h("option", { value })) ?? [];
      element.append(h("datalist", { id }, options));
    }
  });
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    // A time and its offset are two fields of one name.
    const fields = new FormData(element);
    const filled = [...new Set(fields.keys())].map((name) => [name, fields.getAll(name).join("").trim()]);
    const hash = `#/${page}?${new URLSearchParams(filled.filter(([, value]) => value))}`;
    if (location.hash !== hash) return void (location.hash = hash);
    // The same question is asked again from its beginning.
    history.replaceState(null, "");
    dispatchEvent(new HashChangeEvent("hashchange"));
  });
  return element;
}

/** The times of one zone. */
export class Zone {
  #format;

  /**
   * A link's times are in the zone that it names. Otherwise that is the plant's, or the browser's.
   * @param {URLSearchParams} search
   * @param {?Names} names
   */
  constructor(search, names) {
    const timeZone = search.get("time_zone") ?? names?.time_zone ?? undefined;
    try {
      this.#format = new Intl.DateTimeFormat("sv", { timeZone, dateStyle: "short", timeStyle: "medium" });
    } catch {
      throw new Explained(`the ${search.has("time_zone") ? "link" : "plant file"}'s time_zone "${timeZone}" is unknown`);
    }
    this.name = timeZone ?? this.#format.resolvedOptions().timeZone;
  }

  /** The field that puts its name in a form's link. */
  field() {
    return h("input", { type: "hidden", name: "time_zone", value: this.name });
  }

  /** @param {string | number} time In RFC 3339, or in milliseconds of Unix time. */
  show(time) {
    return this.#format.format(new Date(time));
  }

  /**
   * The offset of a time that its clocks have shown twice, and otherwise "".
   * @param {string} time
   */
  offsetIfRepeated(time) {
    return this.offsets(this.show(time).replace(" ", "T")).length > 1 ? this.#offsetAt(Date.parse(time)) : "";
  }

  /**
   * A time from a field or a link, as a node takes it. The node refuses one that a change of the
   * clocks repeats or skips.
   * @param {string} text
   */
  exact(text) {
    return /\d(Z|[-+]\d\d:\d\d)$/i.test(text) ? text : `${text}[${this.name}]`;
  }

  /**
   * The offsets that a time on its clocks may have: two in an hour that is repeated, and none in one
   * that is skipped.
   * @param {string} text
   */
  offsets(text) {
    const [asUtc, day] = [Date.parse(`${text}Z`), 86_400_000];
    const around = asUtc ? new Set([this.#offsetAt(asUtc - day), this.#offsetAt(asUtc + day)]) : [];
    return [...around].filter((offset) => this.#offsetAt(Date.parse(text + offset)) === offset);
  }

  /** @param {number} time */
  #offsetAt(time) {
    const minutes = Math.round((Date.parse(`${this.show(time).replace(" ", "T")}Z`) - time) / 60_000);
    return (minutes < 0 ? "-" : "+") + new Date(60_000 * Math.abs(minutes)).toJSON().slice(11, 16);
  }

  /**
   * A field for a time. In a repeated hour, it also asks which of the two is meant.
   * @param {URLSearchParams} search
   * @param {string} label
   * @param {string} name
   */
  input(search, label, name) {
    const text = search.get(name) ?? "";
    const time = this.exact(text) === text && Date.parse(text);
    const element = input(search, `${label} (${this.name})`, name, { type: "datetime-local", step: 1, value: time ? this.show(time) : text });
    const field = /** @type {HTMLInputElement} */ (element.lastChild);
    /** @param {string | false} chosen */
    const offerOffsets = (chosen) => {
      element.querySelector("select")?.remove();
      const offsets = this.offsets(field.value);
      if (offsets.length < 2) return;
      const options = offsets.map((value, i) => h("option", { value, selected: value === chosen }, `${i ? "after" : "before"} the clocks went back (${value})`));
      element.append(h("select", { name, required: true, "aria-label": "Which of the two?" }, h("option", { value: "" }, "This time came twice…"), options));
    };
    offerOffsets(!!time && this.#offsetAt(time));
    field.addEventListener("input", () => offerOffsets(false));
    return element;
  }
}
