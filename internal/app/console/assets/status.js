// Polls the node's status for the navigation bar and the views.

import { callAPI, loginSignal } from './api.js';

const pollIntervalMillis = 2000;
const pollTimeoutMillis = 10000;

/** @type {Set<(status: NodeStatus | null) => unknown>} */
const listeners = new Set();

/** The last status that the node returned. @type {NodeStatus | undefined} */
export let latestStatus;

/** @param {(status: NodeStatus | null) => unknown} listener Receives null if the request failed. @param {AbortSignal} [signal] */
export function subscribeToStatus(listener, signal) {
  if (signal?.aborted) return;
  listeners.add(listener);
  signal?.addEventListener('abort', () => listeners.delete(listener));
}

export async function refreshStatus() {
  const status = await callAPI('GET', '/status', { signal: AbortSignal.timeout(pollTimeoutMillis) }).catch(() => null);
  if (loginSignal.aborted) return;
  latestStatus = status ?? latestStatus;
  await Promise.allSettled([...listeners].map((listener) => listener(status)));
}

export async function pollStatus() {
  if (loginSignal.aborted) return;
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, pollIntervalMillis);
}
