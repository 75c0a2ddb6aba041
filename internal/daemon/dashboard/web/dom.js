// Builds elements and puts them on the page. A string only ever becomes a text node or an attribute's value.

/** @typedef {Node | string | number | false | undefined} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/** @type {(element: Element, attributes: Attributes, children: (Child | Child[])[]) => Element} */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) element.setAttribute(name, String(value));
  }
  for (const child of children.flat()) {
    if (child !== false && child !== undefined) element.append(child instanceof Node ? child : String(child));
  }
  return element;
}

/** @typedef {(tag: string, attributes: Attributes, ...children: (Child | Child[])[]) => Element} Builder */

/** @type {Builder} */
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {Builder} */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(id: string) => HTMLElement} */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

/** @type {(id: string) => HTMLInputElement} */
export const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * Makes an element's content equal to children. It changes only what differs, so focus, selection and scrolling stay.
 * An element with a data-key is only ever changed into one with the same key, so focus stays with what it stands for.
 * @type {(id: string, ...children: (Child | Child[])[]) => void}
 */
export const show = (id, ...children) => mend(byId(id), html("div", {}, ...children));

/** @type {(node: Node) => string | null} */
const keyOf = (node) => (node instanceof Element ? node.getAttribute("data-key") : null);

/** @type {(shown: Element, wanted: Element) => void} */
function mend(shown, wanted) {
  const nodes = [...wanted.childNodes];
  const keys = new Set(nodes.map(keyOf));
  for (const old of [...shown.children]) if (keyOf(old) !== null && !keys.has(keyOf(old))) old.remove();
  nodes.forEach((node, i) => {
    const old = shown.childNodes[i];
    if (!old) shown.append(node);
    else if (keyOf(old) !== keyOf(node)) old.before(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (old instanceof Element && node instanceof Element) {
      for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
      mend(old, node);
    } else if (old.nodeValue !== node.nodeValue) old.nodeValue = node.nodeValue;
  });
  while (shown.childNodes.length > nodes.length) shown.lastChild?.remove();
}
