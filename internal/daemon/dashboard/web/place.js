// Remembers the scroll and the link in focus at each step of the history. The browser cannot: pages are drawn after it has looked.

/** @type {Map<string, {scroll: number, link?: string | null}>} */
const places = new Map();
let current = "";
let restored = false;

history.scrollRestoration = "manual";

/** Notes the place on the page that is being left. Call it whenever the address has changed. @param {boolean} keepScroll on a new page */
export function leavePlace(keepScroll) {
  if (restored) places.set(current, { scroll: scrollY, link: document.activeElement?.closest("main a")?.getAttribute("href") });
  if (!history.state) history.replaceState(`${performance.timeOrigin} ${performance.now()}`, "");
  current = history.state;
  if (keepScroll && !places.has(current)) places.set(current, { scroll: scrollY });
  restored = false;
}

/** Goes back to the place, or to the top of a new page. Call it whenever the page has been drawn. */
export function restorePlace() {
  if (restored) return;
  restored = true;
  const { scroll = 0, link } = places.get(current) ?? {};
  scrollTo(0, scroll);
  const links = /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll("main:not([hidden]) a"));
  [...links].find((a) => a.getAttribute("href") === link)?.focus({ preventScroll: true });
}
