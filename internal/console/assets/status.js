// Polls the node's status for the navigation bar and the sync view.

import { callAPI } from './api.js';

const pollIntervalMillis = 2000;
const pollTimeoutMillis = 10000;

/** @type {Set<(status: NodeStatus | null) => unknown>} */
const listeners = new Set();

/** @param {(status: NodeStatus | null) => unknown} listener Receives null if the request failed. @param {AbortSignal} [signal] */
export function subscribeToStatus(listener, signal) {
  if (signal?.aborted) return;
  listeners.add(listener);
  signal?.addEventListener('abort', () => listeners.delete(listener));
}

export async function refreshStatus() {
  const status = await callAPI('GET', '/status', { signal: AbortSignal.timeout(pollTimeoutMillis) }).catch(() => null);
  await Promise.allSettled([...listeners].map((listener) => listener(status)));
}

export async function pollStatus() {
  if (!document.hidden) await refreshStatus();
  setTimeout(pollStatus, pollIntervalMillis);
}
