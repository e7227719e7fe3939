// How much of a node's capacity is sure to be free. Requests get cheaper in a crowd, so it may be more.

import { badge, figure } from "./dom.js";
import { NONE } from "./format.js";

/** @import { GateNode } from "./api.js" */

/** @param {GateNode} node */
export function headroom(node) {
  return node.headroom === null ? NONE : percent(node.headroom);
}

/** @param {GateNode} node */
export function headroomWithoutPeer(node) {
  const least = Math.min(...Object.values(node.headroom_without));
  if (!hasSpare(node)) return NONE;
  return least < 0 ? badge("warning", "may not be enough") : percent(least);
}

/**
 * The fullest node.
 * @param {GateNode[]} nodes
 */
export function headroomFigure(nodes) {
  const [fullest] = nodes.filter((node) => node.headroom !== null).toSorted((a, b) => (a.headroom ?? 0) - (b.headroom ?? 0));
  if (!fullest) return figure("Headroom", NONE, "unknown");
  const least = Math.min(...nodes.filter(hasSpare).flatMap((node) => Object.values(node.headroom_without)));
  const lost = least === Infinity ? "" : least < 0 ? ", perhaps none with a node lost" : `, ${percent(least)} with a node lost`;
  return figure("Headroom, at least", headroom(fullest), `on ${fullest.name}${lost}`, least < 0 && "warning");
}

/**
 * Once one of its two peers is lost, a node has no figure for the other.
 * @param {GateNode} node
 */
function hasSpare(node) {
  return Object.keys(node.headroom_without).length > 1;
}

/** @param {number} share */
function percent(share) {
  return `${Math.floor(100 * Math.max(share, 0))}%`;
}
