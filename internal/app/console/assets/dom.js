// Builds DOM nodes. A string always becomes a text node.

/** @typedef {Record<string, string | number | boolean | undefined | ((event: any) => unknown)>} Attributes */

/**
 * @param {Content} content
 * @returns {(Node | string)[]}
 */
function flattenContent(content) {
  if (Array.isArray(content)) return content.flatMap(flattenContent);
  return content ? [content] : [];
}

/** @param {Element} element @param {Content[]} content */
export function setContent(element, ...content) {
  element.replaceChildren(...flattenContent(content));
}

/**
 * Is setContent, except that it keeps equal content, and with it the focus and the selection.
 * @param {Element} element @param {Content[]} content
 */
export function updateContent(element, ...content) {
  const replacement = /** @type {Element} */ (element.cloneNode());
  setContent(replacement, content);
  if (!replacement.isEqualNode(element)) setContent(element, [...replacement.childNodes]);
}

/**
 * @template {Element} Type
 * @param {Type} element @param {Attributes | string} attributes @param {Content} content
 */
function initializeElement(element, attributes, content) {
  for (const [name, value] of Object.entries(typeof attributes === 'string' ? { class: attributes || undefined } : attributes)) {
    if (typeof value === 'function') element.addEventListener(name.replace(/^on/, ''), value);
    else if (value !== undefined && value !== false) element.setAttribute(name, value === true ? '' : String(value));
  }
  setContent(element, content);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes | string} attributes A string is the class. A function under "onEVENT" listens to EVENT.
 * @param {Content[]} content
 */
export function createElement(tag, attributes = {}, ...content) {
  return initializeElement(document.createElement(tag), attributes, content);
}

/** @param {keyof SVGElementTagNameMap} tag @param {Attributes} attributes @param {Content[]} content */
export function createSVGElement(tag, attributes, ...content) {
  return initializeElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, content);
}
