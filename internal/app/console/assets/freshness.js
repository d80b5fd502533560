// Keeps a view from presenting old data as current.

import { APIError } from './api.js';
import { renderButton } from './components.js';
import { createElement, setContent } from './dom.js';
import { reloadView } from './navigation.js';
import { latestStatus, subscribeToStatus } from './status.js';

/** The share of the time that the polls of a costly view may keep the node busy. */
const maxPollDutyCycle = 0.1;

export const staleNotice = createElement('div', { class: 'stale-notice warning', role: 'status' });

/** @param {string} text @param {AbortSignal} signal */
function showStaleNotice(text, signal) {
  if (signal.aborted || staleNotice.hasChildNodes()) return;
  setContent(staleNotice, text, renderButton('Show the latest', reloadView, 'small'));
  signal.addEventListener('abort', () => setContent(staleNotice));
}

/** Reports whether reloading the view would discard a dialog, a selection, typed text or the keyboard focus, or move a card that is about to be clicked. */
function isViewInUse() {
  return document.querySelector('dialog, .conflict, main input:checked, main :focus-visible:not(h1)') !== null || getSelection()?.type === 'Range'
    || [...document.querySelectorAll('main input, main textarea')].some((control) =>
      (control instanceof HTMLInputElement || control instanceof HTMLTextAreaElement) && control.type !== 'checkbox' && control.value !== control.defaultValue);
}

/**
 * Shows a notice once the node has other commits. It suits a view that is costly to load, or changes with most commits.
 * @param {import('./navigation.js').ViewContext} context
 */
export function markStaleAfterCommit({ parameters, signal }) {
  const commitSet = latestStatus?.commit_set;
  // The node's commits do not change a branch.
  if (parameters.branch) return;
  subscribeToStatus((status) => {
    if (status && status.commit_set !== commitSet) showStaleNotice('This node has newer commits than this page.', signal);
  }, signal);
}

/**
 * Returns the result of `loadData`, which is called again after new commits. A different result reloads the view.
 * @template Data
 * @param {(isPoll: boolean) => Promise<Data>} loadData The result of a poll is not shown.
 * @param {AbortSignal} signal
 * @param {boolean} isBranchData Such data changes without a commit on the node, so it is loaded with every status.
 */
export async function loadAndWatch(loadData, signal, isBranchData = false) {
  let commitSet = latestStatus?.commit_set;
  const data = await loadData(false);
  let [isStale, nextPollTime] = [false, 0];
  subscribeToStatus(async (status) => {
    if (status && (status.commit_set !== commitSet || isBranchData) && !isStale && performance.now() >= nextPollTime) {
      const startTime = performance.now();
      isStale = await loadData(true).then((polled) => JSON.stringify(polled) !== JSON.stringify(data), (error) => {
        if (error instanceof APIError && [403, 404, 409].includes(error.status)) return true; // the data is no longer available
        throw error;
      });
      commitSet = status.commit_set;
      nextPollTime = startTime + (performance.now() - startTime) / maxPollDutyCycle;
    }
    if (!isStale || signal.aborted) return;
    if (isViewInUse()) showStaleNotice('This page is out of date.', signal);
    else reloadView();
  }, signal);
  return data;
}
