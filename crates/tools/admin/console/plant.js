// The whole plant: its halls and cells, its problems and its nodes.

import { badge, figure, h, panel, table } from "./dom.js";
import { NONE, clock, millis, room, sum, whole } from "./format.js";
import { lacksQuorum, stateOf } from "./cell-state.js";
import { headroom, headroomFigure, headroomWithoutPeer } from "./headroom.js";

/** @import { Cell, GateNode, Logged, Plant, Problem } from "./api.js" */

const NAMES_SHOWN = 8;
const SHADES = 4;
const STATES = ["unreachable", "recovering", "up"];

/** @param {Plant} plant */
export function plantPage(plant) {
  const { cells, nodes, problems, served_by, logged } = plant;
  const [sound, partly, unknown] = ["writable", "a controller is down", "unknown"].map((it) => cells.filter((cell) => stateOf(cell) === it).length);
  const down = sum(cells, (cell) => cell.controllers_down.length);
  const up = nodes.filter((node) => node.state === "up").length;
  /** @param {Cell} cell */
  const rate = (cell) => logged?.cells[cell.name]?.forwarded_per_second ?? null;
  const busiest = Math.max(1, ...cells.map((cell) => rate(cell) ?? 0));
  const halls = [...new Set(cells.map((cell) => cell.hall))].map((name) =>
    hall(
      name,
      cells.filter((cell) => cell.hall === name),
      rate,
      busiest,
    ),
  );
  document.title = problems.length ? `(${problems.length}) qgate` : "qgate";
  return h(
    "main",
    {},
    h(
      "div",
      { class: "figures" },
      figure(
        "Cells writable",
        whole(sound + partly),
        `of ${cells.length}${unknown ? `, ${unknown} unknown` : ""}${down ? `, ${down} controller${down > 1 ? "s" : ""} down` : ""}`,
        sound < cells.length && "critical",
      ),
      figure("Nodes up", whole(up), `of ${nodes.length}`, up < nodes.length && "warning"),
      headroomFigure(nodes),
      traffic(cells, plant),
    ),
    source(cells, logged),
    h(
      "div",
      { class: "columns" },
      problemList(problems),
      panel("Halls and cells", h("div", { class: "halls" }, halls), legend()),
    ),
    panel(`Nodes, as ${served_by} sees them`, nodeTable(nodes)),
  );
}

/**
 * @param {Cell[]} cells
 * @param {{ logged: ?Logged, refused_per_second: number, was_paused: boolean }} page
 */
export function traffic(cells, { logged, refused_per_second: refused, was_paused }) {
  const arePollsKnown = !was_paused && cells.some((cell) => cell.answered_by.length);
  const arePollsWhole = cells.every((cell) => cell.answered_by.length === 3);
  const tallies = cells.flatMap((cell) => logged?.cells[cell.name] ?? []);
  /** @type {(label: string, outcome: "dropped" | "in_doubt") => HTMLElement} */
  const losses = (label, outcome) => {
    // The problems use the nodes' counts, which can be ahead of the log, as without a quorum.
    const inLog = sum(tallies, (tally) => tally[outcome]);
    const most = Math.max(inLog, sum(cells, (cell) => cell[`${outcome}_last_minute`]));
    const note = most > inLog && tallies.length ? `last minute, ${whole(inLog)} in the log` : "last minute";
    return figure(label, tallies.length || most ? whole(most) : NONE, note, most > 0 && "warning");
  };
  const forwarded = sum(tallies, (tally) => tally.forwarded_per_second);
  /** @param {Cell} cell */
  const wait = (cell) => logged?.cells[cell.name]?.p99_us ?? cell.wait_p99_us;
  const [worst] = cells.filter((cell) => wait(cell) !== null).toSorted((a, b) => (wait(b) ?? 0) - (wait(a) ?? 0));
  // The Tab key reaches the problems first, and that cell by its tile.
  const where = worst && cells.length > 1 ? ["worst in ", h("a", { href: `#/cell/${worst.name}`, tabindex: -1 }, worst.name)] : "last minute";
  return [
    figure("Writes forwarded", tallies.length ? whole(forwarded) : NONE, "a second"),
    refused > 0 && figure("Writes refused", whole(refused), "a second", "critical"),
    arePollsKnown
      ? figure("Polls", whole(sum(cells, (cell) => cell.polls_per_second)), arePollsWhole ? "a second" : "a second or more")
      : figure("Polls", NONE, "unknown"),
    figure("Wait, 99th percentile", millis(worst && wait(worst)), where),
    losses("Dropped", "dropped"),
    losses("In doubt", "in_doubt"),
  ];
}

/**
 * Says what the counts of writes cover.
 * @param {Cell[]} cells
 * @param {?Logged} logged
 * @param {string | false} more
 */
export function source(cells, logged, more = false) {
  const unread = cells.filter((cell) => !logged?.cells[cell.name]).length;
  const sentences = logged && [
    `Writes are counted from the log, up to ${clock(logged.until_ms)}.`,
    unread > 0 && `The log of ${unread} of ${cells.length} cells can't be read.`,
    cells.some(lacksQuorum) && "Writes that are refused now are logged once there is a quorum.",
    cells.some((cell) => cell.released_on.length) && "Writes that pass a released cell by are never logged.",
    more,
  ];
  const text = sentences?.filter(Boolean).join(" ") ?? "Reading the log…";
  return h("small", { class: "source", "data-until": logged?.until_ms ?? false }, text);
}

/** @param {Problem[]} problems */
export function problemList(problems) {
  const items = problems.map(({ severity, title, advice, nodes, cells, controllers }) =>
    h(
      "article",
      { class: `problem ${severity}`, tabindex: 0, "data-key": title.replace(/[\d,]+/g, "") },
      h("h3", {}, badge(severity, severity), title),
      names(nodes, (name) => h("span", {}, name)),
      names(controllers.length ? controllers : cells, (name) =>
        h("a", { href: `#/cell/${name.split("/")[0]}` }, name),
      ),
      h(
        "p",
        {},
        advice.split("`").map((text, i) => (i % 2 ? h("code", {}, text) : text)),
      ),
    ),
  );
  const none = h("p", { class: "empty" }, "Nothing needs attention.");
  return panel("Needs attention", h("div", { class: "problems" }, items.length ? items : none));
}

/** @param {GateNode} node */
export function nodeState({ state }) {
  return badge({ up: "ok", recovering: "warning", unreachable: "critical" }[state], state);
}

/**
 * @param {string[]} list
 * @param {(name: string) => HTMLElement} render
 */
function names(list, render) {
  const rest = list.slice(NAMES_SHOWN).map(render);
  const summary = h("summary", {}, `and ${rest.length} more`);
  const more = rest.length > 0 && h("details", {}, summary, h("div", { class: "names" }, rest));
  return h("div", { class: "names" }, list.slice(0, NAMES_SHOWN).map(render), more);
}

/**
 * @param {?string} name
 * @param {Cell[]} cells
 * @param {(cell: Cell) => ?number} rate
 * @param {number} busiest
 */
function hall(name, cells, rate, busiest) {
  /** @param {Cell[]} some */
  const total = (some) => (some.some((cell) => rate(cell) !== null) ? whole(sum(some, (cell) => rate(cell) ?? 0)) : NONE);
  const tiles = cells.map((cell) => {
    const shade = Math.ceil((SHADES * (rate(cell) ?? 0)) / busiest);
    const short =
      name && cell.name.startsWith(`${name}-`) ? cell.name.slice(name.length + 1) : cell.name;
    const title = [
      `${cell.name}: ${cell.health}, ${stateOf(cell)}`,
      `leader ${cell.leader ?? NONE}`,
      `${total([cell])} writes a second, p99 wait ${millis(cell.wait_p99_us)}`,
    ].join("\n");
    return h(
      "a",
      { class: `tile ${cell.health} shade${shade}`, href: `#/cell/${cell.name}`, title },
      short,
    );
  });
  const heading = h("h3", {}, name ?? "No hall", h("small", {}, `${total(cells)} writes/s`));
  return h("div", { class: "hall" }, heading, h("div", { class: "tiles" }, tiles));
}

function legend() {
  const entries = [
    ["ok shade0", "idle"],
    ["ok shade1", "quiet"],
    [`ok shade${SHADES}`, "busiest"],
    ["warning", "warning"],
    ["critical", "critical"],
  ];
  const keys = entries.map(([tone, text]) =>
    h("span", {}, h("i", { class: `tile ${tone}` }), text),
  );
  return h("div", { class: "legend" }, keys);
}

/** @param {GateNode[]} nodes */
function nodeTable(nodes) {
  const troubleFirst = nodes.toSorted((a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state));
  return table(
    ["Node", "State", ">Leads", ">Headroom", ">With a peer lost", ">Flush p99", ">Disk left", "Fence", "Version"],
    troubleFirst.map((node) => [
      node.name,
      [nodeState(node), node.error],
      `${node.state === "unreachable" && !node.leads ? NONE : node.leads} of ${node.cells}`,
      headroom(node),
      headroomWithoutPeer(node),
      millis(node.flush_p99_us),
      room(node.disk),
      node.fence === "off" ? badge("warning", "off") : (node.fence ?? NONE),
      node.version ?? NONE,
    ]),
  );
}
