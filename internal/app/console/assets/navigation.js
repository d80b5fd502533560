// A view's state is in the URL fragment, as "#/VIEW?PARAMETERS", so that links, reloading and Back work.
//
// A browser keeps addresses after a logout. So a parameter that can name a person is replaced by NAME_ref, a
// random reference to a value that ends with the login.

/** @typedef {Record<string, string | number | boolean | undefined>} Parameters */
/** @typedef {{parameters: Record<string, string>, signal: AbortSignal}} ViewContext `signal` aborts when the view is replaced. */

const referenceSuffix = '_ref';

/** @type {Map<string, string>} */
const referencesByValue = new Map();
/** Only the references that were followed are also in sessionStorage, whose size is limited. @type {Map<string, string>} */
const valuesByReference = new Map();

/**
 * Returns a query string with its question mark, without the parameters that have a zero value.
 * @param {Parameters} parameters
 */
export function encodeParameters(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value).map(([name, value]) => [name, String(value)]);
  return entries.length ? `?${new URLSearchParams(entries)}` : '';
}

/** A key of integers is public, so that a link to its row can be shared. @param {string} name @param {string} value */
function isPrivateParameter(name, value) {
  return ['search', 'message', 'user', 'after_key', 'before_key'].includes(name) || (name === 'row_key' && !/^\[[\d,]+\]$/.test(value));
}

/** @param {string} value */
function getReference(value, reference = referencesByValue.get(value) ?? Math.random().toString(36).slice(2)) {
  referencesByValue.set(value, reference);
  valuesByReference.set(reference, value);
  return reference;
}

/** Returns null for a reference of another login. @param {string} reference */
function followReference(reference) {
  const storageKey = `meshdb-reference-${reference}`;
  const value = valuesByReference.get(reference) ?? sessionStorage.getItem(storageKey);
  if (value !== null) {
    getReference(value, reference);
    sessionStorage.setItem(storageKey, value);
  }
  return value;
}

/** @param {string} view @param {Parameters} parameters */
export function buildURL(view, parameters = {}) {
  const entries = Object.entries(parameters).map(([name, value]) =>
    (value && isPrivateParameter(name, String(value)) ? [name + referenceSuffix, getReference(String(value))] : [name, value]));
  return `#/${view}${encodeParameters(Object.fromEntries(entries))}`;
}

/** `isExpired` is true if the address holds a reference of another login. */
export function parseLocation() {
  const [view, query] = location.hash.replace(/^#\/?/, '').split('?');
  const entries = [...new URLSearchParams(query)].map(([name, value]) =>
    (name.endsWith(referenceSuffix) ? [name.slice(0, -referenceSuffix.length), followReference(value)] : [name, value]));
  return { view, parameters: Object.fromEntries(entries), isExpired: entries.some(([, value]) => value === null) };
}

/**
 * Returns the current view's URL with some parameters changed.
 * @param {Parameters} changes
 */
export function modifyURL(changes) {
  const { view, parameters } = parseLocation();
  return buildURL(view, { ...parameters, ...changes });
}

export function reloadView() {
  dispatchEvent(new HashChangeEvent('hashchange'));
}

/** @param {string} url */
export function navigateTo(url) {
  if (url === location.hash) reloadView();
  else location.hash = url;
}
