// One cell: its nodes, its controllers and its last ten minutes.

import { badge, h, panel, table } from "./dom.js";
import { NONE, millis, room, sum, whole } from "./format.js";
import { nodeState, problemList, source, traffic } from "./plant.js";
import { plot } from "./plot.js";
import { lacksQuorum, stateOf } from "./cell-state.js";
import { headroom, headroomWithoutPeer } from "./headroom.js";

/** @import { CellPage, Controller, Line, Replica, Tally } from "./api.js" */

/** @param {CellPage} page */
export function cellPage(page) {
  const { cell, replicas, problems, logged, served_by, revision, newest_revision } = page;
  const absent = replicas.filter((replica) => !replica.view).map((replica) => replica.node.name);
  const state = stateOf(cell);
  document.title = `${cell.name} · qgate`;
  return h(
    "main",
    {},
    h(
      "div",
      { class: "title" },
      h("h1", {}, cell.name),
      badge(state === "writable" ? "ok" : state === "unknown" ? "plain" : "critical", state),
      cell.answered_by.length > 0 && h("span", {}, `record ${whole(cell.commit_index)} committed`),
      page.may_search && h("a", { class: "button", href: `#/audit?cell=${cell.name}` }, "Search its audit log"),
    ),
    (revision ?? 0) < (newest_revision ?? 0) &&
      h("p", { class: "panel note", role: "status" }, `This console's node, ${served_by}, lacks revision ${newest_revision}, so it may show other controllers and deadlines than the cell has.`),
    problems.length > 0 && problemList(problems),
    h("div", { class: "figures" }, traffic([cell], page)),
    source([cell], logged, absent.length > 0 && `Polls through ${absent.join(" and ")} are left out.`),
    h("div", { class: "thirds" }, plots(page)),
    h(
      "div",
      { class: "thirds" },
      replicas.map((replica) => replicaCard(replica, cell.leader, newest_revision)),
    ),
    panel("Controllers", controllerTable(page)),
    panel("Their requests, in the last minute", trafficTable(page)),
  );
}

/** @param {CellPage} page */
function plots({ cell, controllers, trend, polls, sample_seconds }) {
  const deadlines = controllers.map((controller) => controller.deadline_ms);
  const allowed = [...new Set([Math.min(...deadlines), Math.max(...deadlines)])].join(" to ");
  /** @param {Tally} tally */
  const isBusy = (tally) => tally.forwarded + tally.dropped + tally.in_doubt > 0;
  // Without a quorum, the log knows nothing of the losses since its last write.
  const unlogged = lacksQuorum(cell) ? [...trend.map(isBusy), true].indexOf(true) : 0;
  /** @type {(name: string, tone: string, isWhole: boolean) => import("./plot.js").Series} */
  const pollSeries = (name, tone, isWhole) => ({
    name,
    tone,
    values: polls.map(({ count, is_whole }) => (is_whole === isWhole ? count / sample_seconds : null)),
  });
  /** @type {(name: string, tone: string, count: keyof Tally, per?: number) => import("./plot.js").Series} */
  const series = (name, tone, count, per = 1) => ({
    name,
    tone,
    values: trend.map((tally) => (tally[count] === null ? null : tally[count] / per)),
  });
  const waits = [
    series("slowest", "faint", "max_us", 1000),
    series("p99", "blue", "p99_us", 1000),
    series("median", "teal", "p50_us", 1000),
  ];
  const rates = [
    ...(polls.every(({ is_whole }) => is_whole) ? [] : [pollSeries("some nodes' polls", "blue", false)]),
    pollSeries("polls", "faint", true),
    series("writes forwarded", "teal", "forwarded", sample_seconds),
  ];
  const losses = [
    series("in doubt", "critical", "in_doubt"),
    series("dropped", "warning", "dropped"),
  ];
  losses.forEach(({ values }) => values.fill(null, 0, unlogged));
  const busy = trend.findLastIndex(isBusy);
  const axis = { sampleSeconds: sample_seconds, samples: Math.max(busy + 1, polls.length) };
  return [
    panel(deadlines.length ? `Wait in ms, of ${allowed} allowed` : "Wait in ms", plot(waits, axis)),
    panel("Requests a second", plot(rates, axis)),
    panel(`Writes lost in each ${sample_seconds} s`, plot(losses, axis)),
  ];
}

/**
 * @param {Replica} replica
 * @param {?string} leader
 * @param {?number} newest The highest revision that any node runs.
 */
function replicaCard({ node, view }, leader, newest) {
  const phase = view?.status.phase;
  const role =
    phase === "active"
      ? badge(node.name === leader ? "lead" : "ok", node.name === leader ? "leader" : "follower")
      : phase && badge(phase === "halted" ? "critical" : "warning", phase);
  const facts = view
    ? {
        Term: whole(view.status.term),
        "Records committed": whole(view.status.committed),
        "Signed by two nodes": whole(view.signed),
        "Can't hear": view.status.silent.join(", ") || NONE,
        Headroom: headroom(node),
        "With a peer lost": headroomWithoutPeer(node),
        Revision: (node.revision ?? 0) < (newest ?? 0) ? badge("warning", `lacks ${newest}`) : String(node.revision ?? NONE),
        "Flush p99": millis(node.flush_p99_us),
        "Disk left": room(node.disk),
        Fence: node.fence ?? NONE,
      }
    : { Cause: node.error ?? "its plant file doesn't have this cell" };
  const rows = Object.entries(facts).flatMap(([name, fact]) => [
    h("dt", {}, name),
    h("dd", {}, fact),
  ]);
  const heading = h("h3", {}, node.name, role || nodeState(node));
  return h("section", { class: "panel replica" }, heading, h("dl", {}, rows));
}

/** @param {CellPage} page */
function controllerTable({ cell, controllers, replicas, may_search }) {
  const rows = controllers.map(({ name, address, port }) => {
    const lines = replicas
      .flatMap((replica) => replica.view?.controllers ?? [])
      .filter((line) => line.name === name);
    const line =
      lines.find(({ line }) => line === "up") ?? lines.find(({ line }) => line === "down");
    /** @type {("stations" | "connects" | "timeouts" | "bad_answers" | "malformed")[]} */
    const counts = ["stations", "connects", "timeouts", "bad_answers", "malformed"];
    return [
      may_search ? h("a", { href: `#/audit?cell=${cell.name}&controller=${name}` }, name) : name,
      connection(line, name, cell),
      address,
      String(port),
      ...counts.map((count) => (lines.length ? whole(sum(lines, (each) => each[count])) : NONE)),
    ];
  });
  const counts = [">Stations", ">Connects", ">Timeouts", ">Bad answers", ">Malformed frames"];
  return table(["Controller", "Connection", "Device", ">Port", ...counts], rows);
}

/** @param {CellPage} page */
function trafficTable({ controllers, was_paused, cell }) {
  /** @type {(count?: number) => import("./dom.js").Child} */
  const losses = (count) => (count ? badge("warning", whole(count)) : count === 0 ? "0" : NONE);
  const rows = controllers.map((controller) => {
    const { name, logged, polls_per_second, deadline_ms } = controller;
    const arePollsKnown = !was_paused && cell.answered_by.includes(cell.leader ?? "");
    return [
      name,
      logged ? whole(logged.forwarded_per_second) : NONE,
      arePollsKnown ? whole(polls_per_second) : NONE,
      ...[logged?.p50_us, logged?.p99_us, logged?.max_us].map(millis),
      `${whole(deadline_ms)} ms`,
      deadlineUsed(controller),
      losses(logged?.dropped),
      losses(logged?.in_doubt),
    ];
  });
  const waits = [">Median wait", ">p99", ">Slowest", ">Deadline", ">Used by p99"];
  return table(["Controller", ">Writes/s", ">Polls/s", ...waits, ">Dropped", ">In doubt"], rows);
}

/** @param {Controller} controller */
function deadlineUsed({ logged, deadline_ms }) {
  if (typeof logged?.p99_us !== "number") return NONE;
  const share = logged.p99_us / 1000 / deadline_ms;
  const text = `${whole(100 * share)}%`;
  return share > 0.5 ? badge("warning", text) : text;
}

/**
 * Only a controller at which writes arrive is green.
 * @param {Line | undefined} line
 * @param {string} name
 * @param {import("./api.js").Cell} cell
 */
function connection(line, name, { controllers_down, controllers_unknown }) {
  const isUnknown = controllers_unknown.includes(name);
  const known = line?.hung ? "hung" : controllers_down.includes(name) ? "down" : null;
  const state = known ?? (isUnknown ? "unknown" : (line?.line ?? "idle"));
  const tone = state === "up" ? "ok" : ["unknown", "idle"].includes(state) ? "plain" : "critical";
  return [badge(tone, state), line?.diagnosis ? h("div", { class: "diagnosis" }, line.diagnosis) : null];
}
