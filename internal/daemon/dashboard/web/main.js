// Signs in, picks the page from the address, keeps it fed, and says how fresh it is.

import { call, Failure, Feed } from "./api.js";
import { byId, input, show } from "./dom.js";
import { span } from "./format.js";
import { historyPage } from "./history.js";
import { jobPage } from "./job.js";
import { jobsPage, listLink, typedUser } from "./jobs.js";
import { nodePage } from "./node.js";
import { nodesPage, typedNodesLink } from "./nodes.js";
import { tag } from "./parts.js";
import { leavePlace, restorePlace } from "./place.js";
import { projectsPage } from "./projects.js";
import { forget, keep, leave, share, token, viaGateway } from "./session.js";
import { offerSignIn, signIn } from "./signin.js";
import { sitePage } from "./site.js";
import { usagePage } from "./usage.js";

/**
 * @typedef {object} Page
 * @property {string} id of its element
 * @property {string} [section] the link of the header that it lies under
 * @property {string} title
 * @property {boolean} [hasControls] it is shown without an answer too, so that a request can be put right
 * @property {boolean} [keepsScroll] it stays where it is scrolled to when only its parameters change
 * @property {Feed<{freshness?: pb.Freshness, demo?: boolean}>} main the feed without which it is empty
 * @property {Feed<unknown>[]} others
 * @property {() => void} draw
 */

const pollMs = 100;
const redrawMs = 1000;
const complaintMs = 8000;
const playedMs = 6000;
const lingerS = 0.5;
/** The codes with which a controller that was reached declines a sound request. */
const refusals = ["resource_exhausted", "failed_precondition", "unimplemented"];

/** Unset while nobody is signed in. @type {Page | undefined} */
let page;
/** @type {Feed<pb.WhoAmIResponse> | undefined} */
let reader;
/** Why the reader's last action failed. */
let complaint = "";
let drawing = false;

/** The key in a gateway's link. @type {(link: string) => string | undefined} */
const keyIn = (link) => /#key=(\w+)$/.exec(link)?.[1];

/** @type {(address: string) => Page} */
function pageAt(address) {
  const [path, query] = address.split("?");
  if (path.startsWith("#/job/")) return jobPage(path.slice("#/job/".length));
  if (path === "#/jobs") return jobsPage(new URLSearchParams(query));
  if (path.startsWith("#/node/")) return nodePage(path.slice("#/node/".length));
  if (path === "#/nodes") return nodesPage(new URLSearchParams(query));
  if (path === "#/history") return historyPage(new URLSearchParams(query));
  if (path === "#/projects") return projectsPage(new URLSearchParams(query));
  if (path === "#/usage") return usagePage(new URLSearchParams(query));
  if (path === "" || path === "#/") return sitePage();
  const missing = new Failure("not_found", `there is no page at ${path.slice(0, 40)}`);
  return { id: "", title: "No such page", main: new Feed(60, () => Promise.reject(missing)), others: [], draw() {} };
}

function route() {
  const key = keyIn(location.hash);
  if (key) {
    keep(key);
    history.replaceState(null, "", location.hash.replace(/#key=\w+$/, "") || "#/");
  }
  const last = page;
  page = token() ? pageAt(location.hash) : undefined;
  leavePlace(page?.keepsScroll === true && page.id === last?.id);
  reader = page && new Feed(10, () => call("WhoAmI", {}));
  if (page) complaint = "";
  else if (!viaGateway) offerSignIn();

  document.title = `${page?.title ?? "Sign in"} · splay`;
  for (const link of document.querySelectorAll("header nav a")) {
    link.ariaCurrent = link.getAttribute("href") === page?.section ? "page" : null;
  }
  poll();
  redraw();
}

/** @param {string} why */
function signOut(why) {
  forget();
  complaint = why;
  route();
}

function poll() {
  const polled = page;
  if (!polled || !reader || document.hidden) return;
  for (const feed of [polled.main, ...polled.others, reader]) {
    feed.poll().then((called) => {
      if (!called || polled !== page) return;
      // A page may be forbidden to a sound token. One that may not even say whose it is can read none.
      const refusal = polled.main.failure?.code === "unauthenticated" ? polled.main.failure : reader?.failure;
      if (refusal?.code === "unauthenticated" || refusal?.code === "permission_denied") signOut(`Not signed in: ${refusal.message}.`);
      redraw();
    });
  }
}

/** A word and a sentence on how far the page can be believed. @type {(main: Page["main"]) => [Element, string]} */
function condition({ value, failure, age, lasts }) {
  if (failure && ["not_found", "invalid_argument", "permission_denied"].includes(failure.code))
    return [tag("live", "good"), `Cannot show this: ${failure.message}.`];
  const left = value ? ` What is shown is ${span(age)} old.` : "";
  if (failure && refusals.includes(failure.code)) return [tag("refused", "bad"), `Refused: ${failure.message}.${left} Trying again.`];
  if (failure || age > lasts) {
    return [tag("no connection", "bad"), `No connection: ${failure?.message ?? "no answer yet"}.${left} Trying again.`];
  }
  if (!value?.freshness?.stale) return [value ? tag("live", "good") : tag("connecting"), ""];
  const { controller, age_s, reason } = value.freshness;
  return [
    tag("stale", "warn"),
    `Stale: this is what controller ${controller} knew ${age_s === undefined ? "at some time" : `${span(age_s)} ago`} (${reason}).`,
  ];
}

function redraw() {
  if (drawing) return;
  drawing = true;
  requestAnimationFrame(() => {
    drawing = false;
    // The last page stays for a moment, and keeps the focus. After that it would pass for this one.
    if (page && !page.main.value && !page.main.failure && page.main.age < lingerS) return;
    const visible = page ? (page.main.value || page.hasControls) && page.id : "login";
    for (const main of document.querySelectorAll("main")) main.hidden = main.id !== visible;
    const [word, sentence] = page ? condition(page.main) : [undefined, ""];
    show("link", word);
    show("notice", `${complaint} ${sentence}`.trim() || undefined);
    const demo = page?.main.value?.demo ?? false;
    byId("simulated").hidden = !demo;
    for (const id of ["lock", "stall"]) byId(id).hidden = !demo || reader?.value?.token?.role !== "operator";
    byId("leave").hidden = !page;
    page?.draw();
    if (page?.main.value) restorePlace();
  });
}

/**
 * Makes a button do something to the simulated fleet.
 * @param {string} id of the button
 * @param {"Lock" | "Stall"} name of the call
 * @param {string} done what the button says for a moment afterwards
 * @param {string} what is done to the fleet
 */
function onPlay(id, name, done, what) {
  const label = byId(id).textContent;
  byId(id).addEventListener("click", async () => {
    try {
      await call(name, {});
      show(id, done);
      setTimeout(() => show(id, label), playedMs);
    } catch (error) {
      if (!(error instanceof Failure)) throw error;
      complaint = `The fleet may not have been ${what}: ${error.message}.`;
      setTimeout(() => {
        complaint = "";
      }, complaintMs);
      redraw();
    }
  });
}

function switchTheme() {
  const { dataset } = document.documentElement;
  const dark = dataset.theme ? dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
  dataset.theme = dark ? "light" : "dark";
  localStorage.setItem("theme", dataset.theme);
}

/** @type {(id: string, act: () => void) => void} */
const onSubmit = (id, act) =>
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });

onSubmit("login-form", () => {
  const typed = input("token").value.trim();
  input("token").value = "";
  const secret = viaGateway ? keyIn(typed) : typed;
  if (!secret) return signOut("Not signed in: that is not a link with a key. This address takes no token.");
  if (!/^[!-~]+$/.test(secret)) return signOut("Not signed in: a token is one word of ASCII.");
  keep(secret);
  route();
});
onSubmit("user-form", () => location.assign(listLink({ user: typedUser() })));
onSubmit("job-form", () => location.assign(`#/job/${input("job-id").value}`));
onSubmit("nodes-form", () => location.assign(typedNodesLink()));
onPlay("lock", "Lock", "Thrown: watch the draw", "thrown into step");
onPlay("stall", "Stall", "Stalled for 20 s", "stalled");
byId("theme").addEventListener("click", switchTheme);
byId("provider-begin").addEventListener("click", async () => {
  try {
    const secret = await signIn();
    if (!secret) return;
    keep(secret);
    route();
  } catch (error) {
    if (!(error instanceof Failure)) throw error;
    signOut(`Not signed in: ${error.message}.`);
  }
});
byId("leave").addEventListener("click", async () => {
  // The browser forgets the token even if no controller answers.
  if (!viaGateway && reader?.value?.token?.renewed) await call("SignOut", {}).catch(() => undefined);
  leave();
});
byId("user").addEventListener("input", redraw); // the links to other states carry what is typed
if (viaGateway) {
  show("token-name", "Link");
  show("login-help", "Open the link that splay up or splay dashboard printed, or paste it here.");
}
share(route);
addEventListener("hashchange", route);
addEventListener("resize", redraw);
document.documentElement.dataset.theme = localStorage.getItem("theme") ?? "";
setInterval(poll, pollMs);
setInterval(redraw, redrawMs);
route();
