// What the logged-in account may do. The node enforces it; the console only avoids offering the rest.

import { callAPI } from './api.js';

/** @type {Account} */
export let account;

export async function loadAccount() {
  account = await callAPI('GET', '/account');
}

/** @param {string} procedure */
export function canCall(procedure) {
  return account.procedures.includes(procedure);
}
