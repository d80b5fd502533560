// A view's state is in the URL fragment, as "#/VIEW?PARAMETERS", so that links, reloading and Back work.

/** @typedef {Record<string, string | number | boolean | undefined>} Parameters */
/** @typedef {{parameters: Record<string, string>, signal: AbortSignal}} ViewContext `signal` aborts when the view is replaced. */

/**
 * Returns a query string with its question mark, without the parameters that have a zero value.
 * @param {Parameters} parameters
 */
export function encodeParameters(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => value).map(([name, value]) => [name, String(value)]);
  return entries.length ? `?${new URLSearchParams(entries)}` : '';
}

/** @param {string} view @param {Parameters} parameters */
export function buildURL(view, parameters = {}) {
  return `#/${view}${encodeParameters(parameters)}`;
}

export function parseLocation() {
  const [view, query] = location.hash.replace(/^#\/?/, '').split('?');
  return { view: view || 'conflicts', parameters: Object.fromEntries(new URLSearchParams(query)) };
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
