// Fetches the matches of a search, newest first and a page at a time.

import { Explained, get } from "./api.js";
import { toQuery } from "./search-form.js";

/**
 * A cell without a match is read to the start of the time asked for. So a search of the plant that
 * has no start goes back in these steps, and its newest rows don't wait for years of history.
 */
const STEPS_MINUTES = [1, 15, 4 * 60, 3 * 24 * 60, 60 * 24 * 60];

export class Matches {
  /** @type {{ from: string, to: string }[]} The stretches of time that are left, newest first. */
  #stretches;
  #cursor = "newest";
  /** @type {Set<string>} A write whose time is a span can lie in two stretches. */
  #seen = new Set();
  #search;
  #signal;
  #pages = 0;

  /**
   * @param {URLSearchParams} search
   * @param {AbortSignal} signal
   */
  constructor(search, signal) {
    this.#search = search;
    this.#signal = signal;
    const query = toQuery(search);
    const [from, to] = [query.get("from") ?? "", query.get("to") ?? ""];
    const steps = from || query.get("cell") || query.has("events") ? [] : STEPS_MINUTES;
    const end = to ? Date.parse(to) : Date.now();
    const edges = [to, ...steps.map((minutes) => new Date(end - 60_000 * minutes).toJSON()), from];
    this.#stretches = edges.slice(1).map((from, i) => ({ from, to: edges[i] }));
  }

  hasMore() {
    return this.#stretches.length > 0;
  }

  /** The time before which it has yet to search, or "" at first. */
  reached() {
    return this.#stretches[0]?.to ?? "";
  }

  /**
   * Up to `count` more matches, the notes on them, and whether the search has other pages.
   * @param {number} count
   */
  async next(count) {
    // Each step to an older page of one cell adds a `before`, so the way back is in the address too.
    const before = this.#search.getAll("before").at(-1) ?? "";
    const lines = await this.#ask({ ...this.#stretches[0], before, last: String(count), cursor: this.#cursor });
    const cursor = lines.at(-1)?.cursor;
    this.#cursor = cursor ?? "newest";
    if (!cursor) this.#stretches.shift();
    const found = lines.filter(({ hash }) => hash && !this.#seen.has(hash)).reverse();
    found.forEach(({ hash }) => this.#seen.add(hash));
    const isPart = ++this.#pages > 1 || this.hasMore() || before !== "";
    return { found, notes: lines.filter(({ note }) => note), isPart };
  }

  /** The notes on the whole search, for which all of its time is read. */
  allNotes() {
    return this.#ask({ notes_only: "true" });
  }

  /** @param {Record<string, string>} fields */
  async #ask(fields) {
    const query = toQuery(this.#search);
    Object.entries({ ...fields, partial: "true" }).forEach(([name, value]) => query.set(name, value));
    const response = await get("/api/log", this.#signal, query);
    const text = await response.text().catch(() => {
      throw new Explained("The answer broke off. Search again, or use another node's console.");
    });
    const lines = text
      .split("\n")
      .filter(Boolean)
      .map((line) => JSON.parse(line));
    const warning = response.headers.get("qgate-warning");
    return warning ? [{ note: `The tags can't be read: ${warning}` }, ...lines] : lines;
  }
}
