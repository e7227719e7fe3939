// Signing in, choosing the page from the address, and keeping it live.

import { Explained, Missing, Unauthorised, get, key, nodeTime, reason } from "./api.js";
import { auditPage } from "./audit.js";
import { cellPage } from "./cell.js";
import { h, patch } from "./dom.js";
import { clock } from "./format.js";
import { plantPage } from "./plant.js";
import { reportPage } from "./report.js";
import { statePage } from "./state.js";

/** @import { Names } from "./api.js" */

const REFRESH_MS = 1000;
/** A node gives its own silent peers 1.5 s, so an answer that takes longer than this is overdue. */
const OVERDUE_MS = 2000;
const TIMEOUT_MS = 8000;
const UNSHOWN = "This page can't be shown";
/** The pages that answer a question. Each shows its form, and gives what then gets the answer. */
const QUESTIONS = new Map(Object.entries({ audit: auditPage, state: statePage, report: reportPage }));

/** @param {string} selector */
const find = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
const keyField = /** @type {HTMLInputElement} */ (find("#key"));
let visit = new AbortController();
/** @type {?Names} The last answer, so that a form needn't wait for a node that has stopped. */
let knownNames = null;

async function show() {
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  const [path, query] = location.hash.slice(2).split(/\?(.*)/);
  const [page, name] = path.split("/");
  const signedIn = key.get() !== null;
  const focused = document.querySelector(".search :focus")?.id;

  patch(find("main"), h("main", {}));
  document.title = "qgate";
  find("#stale").hidden = true;
  find("#link").textContent = "";
  find("#caller").textContent = "";
  find("nav").hidden = !signedIn;
  find("#sign-in").hidden = signedIn;
  const question = QUESTIONS.get(page);
  const tab = find(question ? `#to-${page}` : "#to-plant");
  document.querySelectorAll("nav a").forEach((link) => (link.ariaCurrent = link === tab ? "page" : null));
  if (!signedIn) return keyField.focus();

  /** @type {Promise<?Names>} */
  const names = get("/api/names", signal)
    .then((answer) => answer.json())
    .catch(() => null);
  names.then((found) => {
    if (!found || signal.aborted) return;
    knownNames = found;
    find("#caller").textContent = `${found.caller.name}, ${found.caller.role}`;
    for (const page of QUESTIONS.keys()) find(`#to-${page}`).hidden = !found.may_search;
  });
  try {
    if (question) {
      nameTab();
      const ask = async () => {
        const known = knownNames ?? (await names);
        signal.throwIfAborted();
        if (known?.may_search === false) {
          const text = "A viewer's token reads no log. This page needs read.token, or a token with the role auditor.";
          return find("main").replaceChildren(h("p", { class: "panel note", role: "alert" }, text));
        }
        const answer = await question(find("main"), new URLSearchParams(query), names, signal, known);
        if (focused) document.getElementById(focused)?.focus();
        await answer?.();
      };
      // A form may wait for a node that has stopped, and the banner must say so meanwhile.
      await Promise.all([ask(), keepLive("/api/caller", null, signal)]);
    } else if (page === "cell") await keepLive(`/api/cell/${name}`, cellPage, signal);
    else await keepLive("/api/plant", plantPage, signal);
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof Unauthorised) signOut(`Refused: ${error.message}.`);
    else {
      visit.abort();
      warn(reason(error), UNSHOWN);
    }
  }
}

/**
 * Asks for `path` again and again, and says so as soon as the answers stop.
 * @template T
 * @param {string} path
 * @param {?(answer: T) => HTMLElement} render
 * @param {AbortSignal} signal
 */
async function keepLive(path, render, signal) {
  let effect = "Not live";
  while (!signal.aborted) {
    const overdue = setTimeout(
      () => signal.aborted || warn("this node isn't answering", effect),
      OVERDUE_MS,
    );
    try {
      // A tab that nobody looks at costs the plant nothing.
      if (document.hidden) throw new Explained("the tab was in the background");
      const answer = await get(path, AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]));
      const page = render?.(await answer.json());
      signal.throwIfAborted();
      if (!page) nameTab();
      else {
        patch(find("main"), page);
        effect = `Not live. This is how it was at ${clock(nodeTime())}`;
      }
      find("#stale").hidden = true;
      // Without a page to refresh, nothing that is shown is live.
      find("#link").textContent = page ? `Live at ${clock(nodeTime())}` : "";
    } catch (error) {
      if (signal.aborted || error instanceof Unauthorised) throw error;
      // A revision may add the cell, or have removed it.
      if (error instanceof Missing) patch(find("main"), h("main", {}));
      warn(reason(error), error instanceof Missing ? UNSHOWN : effect);
    } finally {
      clearTimeout(overdue);
    }
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
  }
}

function nameTab() {
  document.title = `${find("nav [aria-current]").textContent} · qgate`;
}

/**
 * Old figures must never pass for live ones.
 * @param {string} cause
 * @param {string} effect
 */
function warn(cause, effect) {
  const links = (knownNames?.consoles ?? []).map(({ node, url }) => h("a", { href: url + location.hash }, node));
  const text = `${effect} (${cause}).`;
  const elsewhere = links.length > 0 && " Try the console on:";
  patch(find("#stale"), h("p", { id: "stale", role: "alert" }, text, elsewhere, links));
  document.title = "Not live · qgate";
  find("#link").textContent = "";
}

/** @param {string} why */
function signOut(why) {
  key.forget();
  knownNames = null;
  find("#refusal").textContent = why;
  show();
}

find("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  key.set(keyField.value.trim());
  keyField.value = "";
  show();
});
find("#sign-out").addEventListener("click", () => signOut(""));
addEventListener("hashchange", show);
// A button's job runs outside `show`.
addEventListener("unhandledrejection", (event) => {
  if (!(event.reason instanceof Unauthorised)) return;
  event.preventDefault();
  signOut(`Refused: ${event.reason.message}.`);
});
show();
