// Builds pages from elements and text nodes, so no string is ever parsed as markup.

/**
 * @typedef {Node | string | null | false} Leaf
 * @typedef {Leaf | Leaf[]} Child
 * @typedef {Record<string, string | number | boolean>} Attributes
 */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {...Child} children
 */
export function h(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Attributes} attributes
 * @param {...Child} children
 */
export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {string} title
 * @param {...Child} children
 */
export function panel(title, ...children) {
  return h("section", { class: "panel", "data-key": title }, h("h2", {}, title), ...children);
}

/**
 * A heading that starts with ">" aligns its column to the right.
 * @param {string[]} headings
 * @param {Child[][]} rows
 */
export function table(headings, rows) {
  /** @type {(tag: "th" | "td", cells: Child[]) => HTMLElement} */
  const row = (tag, cells) =>
    h(
      "tr",
      {},
      cells.map((cell, i) => h(tag, { class: headings[i][0] === ">" && "number" }, cell)),
    );
  const head = h(
    "thead",
    {},
    row(
      "th",
      headings.map((heading) => heading.replace(">", "")),
    ),
  );
  const body = h(
    "tbody",
    {},
    rows.map((cells) => row("td", cells)),
  );
  return h("div", { class: "scroll" }, h("table", {}, head, body));
}

/**
 * @param {string} tone
 * @param {string} text
 */
export function badge(tone, text) {
  return h("span", { class: `badge ${tone}` }, text);
}

/**
 * One large number.
 * @param {string} label
 * @param {string} value
 * @param {Child} note
 * @param {string | false} tone
 */
export function figure(label, value, note = "", tone = false) {
  const number = h("strong", { class: tone }, value, h("small", {}, note));
  return h("div", { class: "figure" }, h("span", {}, label), number);
}

/**
 * Makes `shown` look like `wanted` by changing only what differs, so that a refresh doesn't
 * disturb focus, selection, scrolling or a click in progress.
 * @param {Element} shown
 * @param {Element} wanted
 */
export function patch(shown, wanted) {
  for (const name of shown.getAttributeNames()) {
    // What the user has unfolded stays so.
    if (!wanted.hasAttribute(name) && name !== "open") shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  const [before, after] = [keyed(shown), keyed(wanted)];
  before.forEach((child, key) => after.has(key) || child.remove());
  let next = shown.firstChild;
  after.forEach((child, key) => {
    const old = before.get(key);
    if (old instanceof Element && child instanceof Element) patch(old, child);
    else if (old && old.nodeValue !== child.nodeValue) old.nodeValue = child.nodeValue;
    if (old === next) next = next.nextSibling;
    else insert(shown, old ?? child, next);
  });
}

/**
 * An element's children by what they stand for, which stays the same when a sibling comes or goes.
 * @param {Element} parent
 */
function keyed(parent) {
  /** @type {Map<string, ChildNode>} */
  const children = new Map();
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const child of parent.childNodes) {
    const name =
      child instanceof Element && (child.getAttribute("data-key") ?? child.getAttribute("href"));
    const kind = `${child.nodeName} ${name}`;
    counts.set(kind, (counts.get(kind) ?? 0) + 1);
    children.set(`${kind} ${counts.get(kind)}`, child);
  }
  return children;
}

/**
 * Inserts or moves a node. Moving would take the focus from whatever inside it has that.
 * @param {Element} parent
 * @param {Node} child
 * @param {?Node} next
 */
function insert(parent, child, next) {
  const focused = document.activeElement;
  parent.insertBefore(child, next);
  if (focused instanceof HTMLElement && child.contains(focused)) {
    focused.focus({ preventScroll: true });
  }
}

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) element.setAttribute(name, String(value));
  }
  element.append(...children.flat().filter((child) => child !== null && child !== false));
  return element;
}
