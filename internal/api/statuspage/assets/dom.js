// Element builders. Strings always become text nodes; the page never parses HTML.

/**
 * @typedef {Node | string} Child
 * @typedef {"good" | "warning" | "critical" | "info"} Severity
 * @typedef {object} View
 * @property {HTMLElement} element
 * @property {(status: import("./api.js").Status) => void | Promise<void>} [update] Shows each new status.
 * @property {() => Promise<void>} [load] Fetches the view's own data, once.
 * @property {() => Promise<void>} [refresh] Fetches the view's own data, periodically.
 */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]> | string} properties A string is the class name.
 * @param {...Child} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
}

/** @param {string} title @param {...Child} children */
export const createCard = (title, ...children) => createElement("section", "card", createElement("h2", {}, title), ...children);

/** @param {string} text */
export const createNote = (text) => createElement("p", "muted", text);

/** @param {{label: string, severity: Severity}} state */
export const createBadge = ({ label, severity }) => createElement("span", `badge ${severity}`, label);

/** @param {string} sha256 */
export const createFingerprintLink = (sha256) =>
  createElement("a", { className: "fingerprint identifier", title: sha256, href: formatLocation("find", { sha256 }) }, sha256);

/** @param {number} fraction @param {Severity} severity */
export function createBar(fraction, severity = "info") {
  const fill = createElement("span", severity);
  fill.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return createElement("span", "bar", fill);
}

/** @param {string} view @param {Record<string, string> | string[][]} parameters */
export const formatLocation = (view, parameters) => `#${view}?${new URLSearchParams(parameters)}`;

/**
 * Keeps equal children in place, so that a refresh does not clear the text selection or the focus.
 * @param {Element} parent @param {...Element} children
 */
export function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const existing = parent.children[index];
    if (!existing) parent.append(child);
    else if (!existing.isEqualNode(child)) existing.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild?.remove();
}
