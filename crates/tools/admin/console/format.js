// Numbers as people read them.

export const NONE = "–";

/** @param {number} value */
export function whole(value) {
  return Math.round(value).toLocaleString("en-US");
}

/** @param {?number} [micros] */
export function millis(micros) {
  return typeof micros === "number" ? `${(micros / 1000).toFixed(1)} ms` : NONE;
}

/** @param {number} unixMillis */
export function clock(unixMillis) {
  return `${new Date(unixMillis).toISOString().slice(11, 19)} UTC`;
}

/** @param {?{ free_bytes: number, days_left: ?number }} disk */
export function room(disk) {
  if (!disk) return NONE;
  const free = `${whole(disk.free_bytes / 2 ** 30)} GiB`;
  return disk.days_left === null ? free : `${free}, ${whole(disk.days_left)} days`;
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number} value
 */
export function sum(items, value) {
  return items.reduce((total, item) => total + value(item), 0);
}
