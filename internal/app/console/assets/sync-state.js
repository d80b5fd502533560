// Describes how far this node's sync has come, for the navigation bar, the alerts and the sync view.

import { createElement } from './dom.js';
import { formatBytes, formatCount, formatDuration, formatTime } from './format.js';

/** @type {Record<SyncProblem['code'], {title: string, remedy: string}>} */
export const syncProblems = {
  revoked: { title: 'Cannot sync: this node was revoked', remedy: 'An administrator must invite it again. Its edits are kept.' },
  upgrade_this_node: { title: 'Cannot sync: this node needs an upgrade', remedy: 'Install the newer meshdb here. Its edits are kept, and sync afterwards.' },
  upgrade_peer: { title: 'Cannot sync: the peer needs an upgrade', remedy: 'Install this version of meshdb on the peer.' },
  upload_only: { title: 'This node only uploads, and receives no changes', remedy: 'Reach its own server. If that is lost or revoked, run meshdb sync with this one.' },
  original_running: { title: 'This backup takes no writes: its original is running', remedy: 'To restore, stop the original and restart this node. For a drill, use meshdb detach.' },
  failed: { title: 'Cannot sync: the last attempt failed', remedy: 'If it keeps failing, tell an administrator.' },
};

/**
 * Only a connected node with nothing to send or receive is a success.
 * @param {SyncStatus} sync
 * @returns {[variant: string, label: string]}
 */
export function summarizeSync({ state, problem, complete_as_of: completeTime }) {
  if (problem) return ['danger', syncProblems[problem.code].title];
  if (state === 'interrupted') return ['danger', 'The last sync was interrupted'];
  if (state === 'syncing') return ['warning', 'Syncing: stay connected'];
  if (!completeTime) return ['warning', 'No sync has completed yet'];
  return state === 'complete'
    ? ['success', `Sync complete as of ${formatTime(completeTime)}`]
    : ['info', `Offline. Complete as of ${formatTime(completeTime)}`];
}

/** @param {TransferProgress} progress @param {string} lastStep What follows the last byte. */
function formatTimeLeft({ done_bytes: doneBytes, total_bytes: totalBytes, seconds_left: secondsLeft }, lastStep) {
  if (totalBytes > 0 && doneBytes === totalBytes) return lastStep;
  return secondsLeft ? `about ${formatDuration(secondsLeft)} left` : 'estimating the time';
}

/** @param {string} direction @param {number} valueCount @param {number} byteCount */
function renderValueTransfer(direction, valueCount, byteCount) {
  return createElement('div', 'transfer',
    createElement('p', '', createElement('b', '', `${direction}: `), `${formatCount(valueCount, 'large value')} left, ${formatBytes(byteCount)}`));
}

/** A scoped node downloads rows, which count as no commits. @param {TransferProgress} progress */
export function hasBacklog({ remaining_commits: commitCount, done_bytes: doneBytes, total_bytes: totalBytes }) {
  return commitCount > 0 || doneBytes < totalBytes;
}

/** Returns the progress of both directions, or nothing unless a sync is unfinished. @param {NodeStatus} status */
export function renderTransfers(status) {
  const { sync: { state, sending, receiving, problem }, unconfirmed_commit_count: unconfirmedCount, unconfirmed_value_count: valueCount } = status;
  /** @param {string} direction @param {TransferProgress} progress @param {string} lastStep @param {boolean} [hasLaterCommits] */
  function renderTransfer(direction, progress, lastStep, hasLaterCommits) {
    const { remaining_commits: commitCount, done_bytes: doneBytes, total_bytes: totalBytes } = progress;
    // Commits apply together, so only the bytes count down.
    const phase = state === 'syncing' ? formatTimeLeft(progress, lastStep) : 'not finished';
    return createElement('div', 'transfer',
      createElement('p', '', createElement('b', '', `${direction}: `), hasBacklog(progress) || hasLaterCommits ? phase : 'done'),
      hasBacklog(progress) && [
        createElement('progress', { 'aria-label': direction, value: totalBytes > 0 && doneBytes, max: totalBytes > 0 && totalBytes }),
        createElement('p', 'muted', totalBytes > 0 ? `${formatBytes(totalBytes - doneBytes)} left of about ${formatBytes(totalBytes)}` : `${formatBytes(doneBytes)} so far`,
          commitCount > 0 && `, for ${formatCount(commitCount, 'commit')}`),
      ]);
  }
  function renderReceiving() {
    if (problem?.code === 'upload_only') return createElement('div', 'transfer', createElement('p', '', createElement('b', '', 'Receiving: '), 'nothing'));
    return status.missing_value_count > 0 && !hasBacklog(receiving)
      ? renderValueTransfer('Receiving', status.missing_value_count, status.missing_value_bytes)
      : renderTransfer('Receiving', receiving, 'merging');
  }
  // The progress of an interrupted sync lacks the commits that were made after its link ended.
  return (state === 'syncing' || state === 'interrupted') && createElement('div', 'transfers',
    valueCount > 0 && sending.remaining_commits === 0
      ? renderValueTransfer('Sending', valueCount, status.unconfirmed_value_bytes)
      : renderTransfer('Sending', sending, 'the peer is saving', state === 'interrupted' && unconfirmedCount > 0),
    renderReceiving());
}
