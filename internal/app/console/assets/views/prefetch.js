// Fetches the newest lazy values before a laptop goes offline.

import { APIError, callAPI } from '../api.js';
import { loadInto, renderButton, renderField, renderNotice } from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatBytes, formatCount } from '../format.js';

/** The key in localStorage of a fetch without a result. The node stops a fetch when its page is closed or reloaded. */
const unfinishedKey = 'meshdb-unfinished-prefetch';

let runningCount = 0;

/** @param {ValueTotals} totals */
function formatValues({ count, bytes }) {
  return `${formatCount(count, 'large value')} (${formatBytes(bytes)})`;
}

/** @param {number} limitMiB Zero selects the size of the cache. */
async function prefetchValues(limitMiB) {
  const wasUnfinished = localStorage.getItem(unfinishedKey) !== null;
  localStorage.setItem(unfinishedKey, 'true');
  runningCount++;
  /** @type {PrefetchProgress} */
  const { fetched, skipped, unavailable } = await callAPI('POST', '/prefetch', { body: { max_bytes: limitMiB * 2 ** 20 } }).catch((error) => {
    if (error instanceof APIError && error.status === 409 && !wasUnfinished) localStorage.removeItem(unfinishedKey); // it did not start
    throw error;
  }).finally(() => runningCount--);
  localStorage.removeItem(unfinishedKey);
  return renderNotice(skipped.count + unavailable.count > 0 ? 'warning' : 'info', `Fetched ${formatValues(fetched)}.`,
    skipped.count > 0 && ` Beyond the limit: ${formatValues(skipped)}.`,
    unavailable.count > 0 && ` Not available from a connected peer: ${formatValues(unavailable)}.`);
}

/** Returns nothing unless a column is lazy. @param {Element} outcome @param {AbortSignal} signal */
export async function renderPrefetchButton(outcome, signal) {
  /** @type {{policies: {policy: string}[]}} */
  const { policies } = await callAPI('GET', '/policies', { signal });
  return policies.some(({ policy }) => policy === 'lazy') && renderButton('Fetch for offline use…', () => confirmAction({
    title: 'Fetch for offline use',
    confirmLabel: 'Fetch',
    loadPreview: async () => createElement('p', '', 'This node fetches photos and other large values, newest first, so that they open without a connection.'),
    fields: [renderField('Size limit in MiB', createElement('input', { name: 'limit', type: 'number', min: 1, max: 2 ** 30, placeholder: 'The size of the cache' }))],
    runAction: async ({ limit }) => void loadInto(outcome, () => prefetchValues(Number(limit)), 'Fetching…'),
  }));
}

/** @param {NodeStatus} status */
export function renderPrefetchProgress({ prefetch }) {
  if (!prefetch && runningCount === 0 && localStorage.getItem(unfinishedKey) !== null) {
    return renderNotice('warning stopped-prefetch', createElement('strong', '', 'This browser’s last fetch for offline use stopped before it was complete. '),
      'Start it again, and keep this tab open until it ends. It continues where it stopped.');
  }
  return prefetch && createElement('section', 'notice warning transfer',
    createElement('p', '', createElement('b', '', 'Fetching: '), `${prefetch.fetched.count.toLocaleString()} of ${formatValues(prefetch.selected)}`),
    createElement('progress', { 'aria-label': 'Fetching', value: prefetch.fetched.bytes + prefetch.unavailable.bytes, max: prefetch.selected.bytes }));
}
