// What the rows of a search may lack.

import { h } from "./dom.js";

/** @typedef {{ note?: string, count?: number, cells?: string[] }} Line */

/** @param {string} text */
function noteElement(text) {
  return h("p", { class: "panel note", role: "status" }, text);
}

export class Notes {
  element = h("div", { class: "notes" });
  /** For the end of a long list: the notes that came after its top had gone out of sight. */
  later = h("div", { class: "notes" });
  /** @type {?string[]} */
  #seen = null;
  /** @type {Set<string>} */
  #plain = new Set();
  /** @type {string[]} */
  #counts = [];
  #isCounting = false;
  #askForAll;

  /** @param {() => Promise<Line[]>} askForAll Gets the notes on the whole search, which may be slow. */
  constructor(askForAll) {
    this.#askForAll = askForAll;
  }

  isEmpty() {
    return !this.element.hasChildNodes();
  }

  /**
   * Takes in a page's notes. If one counts writes, the count for the whole search follows.
   * @param {Line[]} lines
   * @param {boolean} isPart Whether the search has other pages.
   */
  add(lines, isPart) {
    lines.forEach((line) => line.note && line.count === undefined && this.#plain.add(inFull(line)));
    if (!this.#isCounting && lines.some(({ note, count }) => note && count)) {
      this.#isCounting = isPart;
      this.#count(lines, isPart ? " That covers only part of the search." : "");
      // If this fails, the note goes on saying that it covers only a part.
      if (isPart) this.#askForAll().then((all) => this.#count(all, " That covers the whole search."), () => {});
    }
    this.#show();
  }

  /**
   * @param {Line[]} lines
   * @param {string} scope
   */
  #count(lines, scope) {
    this.#counts = lines.flatMap((line) => (line.note && line.count ? `${inFull(line)}.${scope}` : []));
    this.#show();
  }

  /** Says that the reader has left the top of the list. */
  leaveTop() {
    this.#seen ??= this.#texts();
  }

  #texts() {
    return [...[...this.#plain].map((note) => `${note}.`), ...this.#counts];
  }

  #show() {
    const texts = this.#texts();
    this.element.replaceChildren(...texts.map(noteElement));
    this.later.replaceChildren(...texts.filter((text) => !(this.#seen ?? texts).includes(text)).map(noteElement));
  }
}

/**
 * A note starts with its first few cells. This names them all.
 * @param {Line} line
 */
function inFull({ note = "", cells }) {
  return cells ? cells.join(", ") + note.slice(note.indexOf(": ")) : note;
}
