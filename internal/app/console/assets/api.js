// The client of the JSON API, and the login that it uses.

import { encodeParameters } from './navigation.js';

// sessionStorage ends with the tab, which suits shared computers. Unlike a cookie, it is separate for each port.
const tokenKey = 'meshdb-token';

const loginController = new AbortController();

/** Aborts when the login ends. */
export const loginSignal = loginController.signal;

/** Settles when a password change, which invalidates the token, has replaced it. @type {Promise<unknown>} */
let tokenRenewal = Promise.resolve();

export class APIError extends Error {
  /** @param {number} status 0 if there was no response. @param {string} message @param {{sql_code?: number, obstacle?: Obstacle}} details */
  constructor(status, message, details = {}) {
    super(message);
    this.status = status;
    this.details = details;
  }
}

/** @typedef {{query?: import('./navigation.js').Parameters, body?: object, signal?: AbortSignal, keepalive?: boolean}} RequestOptions */

/**
 * Is JSON.parse, except that an integer outside the safe range becomes a string of its digits.
 * @param {string} text
 */
export function parseJSON(text) {
  const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
  return JSON.parse(text.replace(stringOrNumber, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${token}"` : token));
}

/** @param {string} method @param {string} path @param {RequestOptions} options */
async function sendRequest(method, path, { query = {}, body, signal, keepalive }) {
  const token = sessionStorage.getItem(tokenKey);
  const headers = { Authorization: `Bearer ${token}`, 'Content-Type': 'application/json' };
  const response = await fetch(`api/v1${path}${encodeParameters(query)}`, { method, headers, body: JSON.stringify(body), signal, keepalive })
    .catch(() => {
      signal?.throwIfAborted();
      const outcome = method === 'GET' ? '' : ' The request may have run: check History before repeating it.';
      throw new APIError(0, `The node does not respond. Check that meshdb is running.${outcome}`);
    });
  if (response.ok) return response;
  if (response.status === 401 && token !== null && path !== '/password' && path !== '/login') {
    await tokenRenewal;
    if (token === sessionStorage.getItem(tokenKey)) endLogin();
  }
  const failure = await response.json().catch(() => null);
  throw new APIError(response.status, failure?.error?.message ?? `The request failed with HTTP status ${response.status}.`, failure?.error);
}

/**
 * @param {string} method @param {string} path @param {RequestOptions} options
 * @returns {Promise<any>}
 */
export async function callAPI(method, path, options = {}) {
  return parseJSON(await (await sendRequest(method, path, options)).text());
}

/** @param {string} hash @param {import('./navigation.js').Parameters} row The parameters of GET /history. */
export async function loadLazyValue(hash, row) {
  return new Uint8Array(await (await sendRequest('GET', `/values/${hash}`, { query: row, signal: loginSignal })).arrayBuffer());
}

/** Reports whether the row has that lazy value, and fetches nothing. @param {string} hash @param {import('./navigation.js').Parameters} row */
export function hasLazyValue(hash, row) {
  return sendRequest('HEAD', `/values/${hash}`, { query: row, signal: loginSignal }).then(() => true, (error) => error.status !== 404);
}

/** @param {object} request The body of POST /export. */
export async function exportCSV(request) {
  return (await sendRequest('POST', '/export', { body: { ...request, spreadsheet: true }, signal: loginSignal })).blob();
}

/**
 * @param {string} branch Empty for main. @param {AbortSignal} [signal]
 * @returns {Promise<Table[]>}
 */
export async function listTables(branch, signal) {
  return (await callAPI('GET', '/tables', { query: { branch }, signal })).tables;
}

/**
 * On a scoped node, a row without a commit since the last sync has its values and no versions.
 * @param {import('./navigation.js').Parameters} query @param {AbortSignal} [signal]
 * @returns {Promise<RowHistory>}
 */
export function loadRowHistory(query, signal) {
  return callAPI('GET', '/history', { query: { ...query, partial: true }, signal });
}

/**
 * @param {AbortSignal} [signal]
 * @returns {Promise<Branch[]>}
 */
export async function listBranches(signal) {
  return (await callAPI('GET', '/branches', { signal })).branches;
}

/**
 * Returns a rejection handler that yields `fallback` for the HTTP status `status`, and rethrows other errors.
 * @template Value
 * @param {number} status @param {Value} fallback
 * @returns {(error: unknown) => Value}
 */
export function recoverFromStatus(status, fallback) {
  return (error) => {
    if (error instanceof APIError && error.status === status) return fallback;
    throw error;
  };
}

export function isLoggedIn() {
  return sessionStorage.getItem(tokenKey) !== null;
}

/** @param {string} account @param {string} password */
export async function logIn(account, password) {
  sessionStorage.setItem(tokenKey, (await callAPI('POST', '/login', { body: { account, password } })).token);
}

/** Changes the password, and logs in with it. @param {string} account @param {string} currentPassword @param {string} newPassword */
export async function changePassword(account, currentPassword, newPassword) {
  const change = callAPI('POST', '/password', { body: { current_password: currentPassword, new_password: newPassword } })
    .then(() => logIn(account, newPassword).catch(endLogin));
  tokenRenewal = change.catch(() => null);
  await change;
}

/** The reason of loginSignal if the user ended the login. */
export const logoutReason = new DOMException('The user logged out.', 'AbortError');

function endLogin() {
  loginController.abort();
  sessionStorage.clear();
}

/** It does not wait for the node, which may not respond. A token that the node still accepts is then known to nobody. */
export function logOut() {
  callAPI('POST', '/logout', { keepalive: true }).catch(() => null);
  loginController.abort(logoutReason);
  endLogin();
}
