// Fetches the matches of a search, newest first and a page at a time.

import { get, linesOf, nodeTime } from "./api.js";
import { toQuery } from "./search-form.js";

/**
 * A cell without a match is read to the start of the time asked for. So a search of the plant that
 * has no start goes back in these steps, and its newest rows don't wait for years of history.
 */
const STEPS_MINUTES = [1, 15, 4 * 60, 3 * 24 * 60, 60 * 24 * 60];

/** The notes that are meant for a search with no match at all. */
const HINTS = ["numbering", "future"];

export class Matches {
  /** @type {{ from: string, to: string }[]} The stretches of time that are left, newest first. */
  #stretches;
  #cursor = "newest";
  /** @type {Set<string>} A write whose time is a span can lie in two stretches. */
  #seen = new Set();
  #search;
  #signal;
  #pages = 0;
  /** @type {?string} The number of the revision whose cells the node has searched. */
  revision = null;

  /**
   * @param {URLSearchParams} search
   * @param {?import("./api.js").Names} names
   * @param {AbortSignal} signal
   */
  constructor(search, names, signal) {
    this.#search = search;
    this.#signal = signal;
    const query = toQuery(search);
    const [from, to] = [query.get("from") ?? "", query.get("to") ?? ""];
    const isWhole = from || query.get("cell") || query.has("events") || hasStrangeName(query, names);
    const steps = isWhole ? [] : STEPS_MINUTES;
    const end = to ? Date.parse(to) : nodeTime();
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
    const lines = await this.#ask({ ...this.#stretches[0], last: String(count), cursor: this.#cursor });
    const cursor = lines.at(-1)?.cursor;
    this.#cursor = cursor ?? "newest";
    if (!cursor) this.#stretches.shift();
    const found = lines.filter(({ hash }) => hash && !this.#seen.has(hash)).reverse();
    found.forEach(({ hash }) => this.#seen.add(hash));
    const isPart = ++this.#pages > 1 || this.hasMore();
    const isHintDue = !this.hasMore() && !this.#seen.size;
    return { found, notes: lines.filter(({ note, gap }) => note && (isHintDue || !HINTS.includes(gap))), isPart };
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
    const lines = await linesOf(response);
    this.revision = response.headers.get("qgate-revision");
    const warning = response.headers.get("qgate-warning");
    return warning ? [{ note: `The tags can't be read: ${warning}` }, ...lines] : lines;
  }
}

/**
 * Whether it names a controller or a station that the plant file may lack. A node judges such a name
 * by the time that is searched, so steps would get other answers than the whole.
 * @param {URLSearchParams} query
 * @param {?import("./api.js").Names} names
 */
function hasStrangeName(query, names) {
  /** @type {(field: string, known?: string[]) => boolean} */
  const isStrange = (field, known = []) => {
    const name = query.get(field)?.trim().toLowerCase();
    return !!name && !known.some((it) => it.toLowerCase() === name);
  };
  const isAddress = /^\d+\.|:/.test(query.get("station") ?? "");
  return isStrange("controller", names?.controllers) || (!isAddress && isStrange("station", names?.stations));
}
