// The node's answers, and how to ask for them.

/**
 * @typedef {"ok" | "warning" | "critical"} Health
 * @typedef {{ name: string, hall: ?string, leader: ?string, writable: boolean,
 *   commit_index: number, health: Health, polls_per_second: number,
 *   wait_p99_us: ?number, controllers_down: string[], dropped_last_minute: number,
 *   in_doubt_last_minute: number, controllers_unknown: string[], answered_by: string[],
 *   released_on: string[] }} Cell
 * @typedef {{ name: string, state: "up" | "recovering" | "unreachable", error: ?string,
 *   cells: number, leads: number, version: ?string, fence: ?string, flush_p99_us: ?number,
 *   revision: ?number, headroom: ?number, headroom_without: Record<string, number>,
 *   disk: ?{ free_bytes: number, days_left: ?number } }} GateNode
 * @typedef {{ severity: Health, title: string, advice: string, nodes: string[], cells: string[],
 *   controllers: string[] }} Problem
 * @typedef {{ forwarded: number, dropped: number, in_doubt: number, p50_us: ?number,
 *   p99_us: ?number, max_us: ?number }} Tally What the log says of the writes of some time.
 * @typedef {Tally & { forwarded_per_second: number }} Minute The last minute.
 * @typedef {{ until_ms: number, cells: Record<string, Minute> }} Logged
 * @typedef {{ served_by: string, cells: Cell[], nodes: GateNode[], problems: Problem[],
 *   logged: ?Logged, refused_per_second: number, was_paused: boolean }} Plant
 * @typedef {{ name: string, line: string, hung: boolean, diagnosis: ?string, connects: number,
 *   timeouts: number, bad_answers: number, stations: number, malformed: number }} Line
 * @typedef {{ status: { phase: string, term: number, committed: number, silent: string[] },
 *   signed: number, controllers: Line[] }} View
 * @typedef {{ node: GateNode, view: ?View }} Replica
 * @typedef {{ name: string, address: string, port: number, deadline_ms: number, logged: ?Minute,
 *   polls_per_second: number }} Controller
 * @typedef {{ cell: Cell, replicas: Replica[], problems: Problem[], was_paused: boolean,
 *   served_by: string, revision: ?number, newest_revision: ?number, may_search: boolean,
 *   controllers: Controller[],
 *   sample_seconds: number, logged: ?Logged, refused_per_second: number, trend: Tally[],
 *   polls: { count: number, is_whole: boolean }[] }} CellPage
 * @typedef {{ node: string, url: string }} OtherConsole
 * @typedef {{ cells: string[], controllers: string[], stations: string[], has_tags: boolean, time_zone: ?string,
 *   may_search: boolean, consoles: OtherConsole[], caller: { name: string, role: string, hall: ?string } }} Names
 */

const KEY_ITEM = "qgate key";
/** A node can't say what is wrong with a much longer one, since it refuses the whole request. */
const KEY_LENGTH_MAX = 1000;

/** The node doesn't accept the key. */
export class Unauthorised extends Error {}

/** The message is a sentence for the user. Any other error has the browser's own words. */
export class Explained extends Error {}

/** The node has no such page. */
export class Missing extends Explained {}

/**
 * Why a request failed, in words that are the same in every browser.
 * @param {unknown} error
 */
export function reason(error) {
  if (error instanceof Explained || error instanceof Unauthorised) return error.message;
  const isLate = error instanceof DOMException && error.name === "TimeoutError";
  return isLate ? "this node isn't answering" : "the connection to this node failed";
}

let clockOffsetMs = 0;

/** The time on the node's clock, to the second. The log's times go by that, and a screen's may be far off. */
export function nodeTime() {
  return Date.now() + clockOffsetMs;
}

/** Kept per tab and never in a cookie, so no other site can ride on it. */
export const key = {
  get: () => sessionStorage.getItem(KEY_ITEM),
  /** @param {string} value */
  set: (value) => sessionStorage.setItem(KEY_ITEM, value),
  forget: () => sessionStorage.removeItem(KEY_ITEM),
};

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {URLSearchParams} [body] A query that may be too long for the address.
 */
export async function get(path, signal, body) {
  if ((key.get()?.length ?? 0) > KEY_LENGTH_MAX) throw new Unauthorised("that is too long for a token");
  // It would let the node sign revisions, so it never leaves the browser.
  if (key.get()?.includes("qgate_admin_")) throw new Unauthorised("an administrator's token is only for qgate's commands");
  const authorization = `Bearer ${encodeURIComponent(key.get() ?? "")}`;
  const response = await fetch(path, { method: body ? "POST" : "GET", headers: { authorization }, body, signal });
  clockOffsetMs = Date.parse(response.headers.get("date") ?? "") - Date.now() || 0;
  if (response.ok) return response;
  const why = (await response.text()).trim() || `this node answered with status ${response.status}`;
  if (response.status === 401) throw new Unauthorised(why);
  throw response.status === 404 ? new Missing(why) : new Explained(why);
}

/**
 * The lines of an answer in JSON.
 * @param {Response} response
 */
export async function linesOf(response) {
  const text = await response.text().catch(() => {
    throw new Explained("The answer broke off. Search again, or use another node's console.");
  });
  return text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
}
