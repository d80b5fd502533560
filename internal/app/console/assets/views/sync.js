// This node's sync, whether its data is saved elsewhere, and the fleet. It updates with each status poll.

import { account } from '../account.js';
import { callAPI, listBranches, recoverFromStatus } from '../api.js';
import { loadInto, renderButton, renderError, renderField, renderHeader, renderLink, renderNotice } from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement, setContent, updateContent } from '../dom.js';
import { formatBytes, formatCount } from '../format.js';
import { buildURL } from '../navigation.js';
import { renderCommitLink, renderTime } from '../records.js';
import { latestStatus, refreshStatus, subscribeToStatus } from '../status.js';
import { renderTransfers, summarizeSync } from '../sync-state.js';
import { renderFleet } from './fleet.js';
import { renderPrefetchButton, renderPrefetchProgress } from './prefetch.js';

const maxListedCommitCount = 5;

/** Returns a notice that lasts until the node's sync is interrupted or fails. @param {string} peer @param {AbortSignal} signal */
async function syncWithPeer(peer, signal) {
  const result = await callAPI('POST', '/sync', { body: { peer } });
  await refreshStatus();
  /** @param {NodeStatus | null} [status] */
  const hasFailure = (status) => Boolean(status?.sync.problem) || status?.sync.state === 'interrupted';
  const hadFailure = hasFailure(latestStatus);
  const notice = createElement('div', '', renderNotice('info', hadFailure ? 'Synced with this peer only: ' : 'Synced: ',
    `${formatCount(result.commits_sent, 'commit')} sent, ${result.commits_received.toLocaleString()} received.`));
  subscribeToStatus((status) => status && hasFailure(status) !== hadFailure && setContent(notice), signal);
  return notice;
}

/** @param {Member[]} members @param {Element} outcome @param {AbortSignal} signal */
function confirmSync(members, outcome, signal) {
  confirmAction({
    title: 'Sync now',
    confirmLabel: 'Sync',
    loadPreview: async () => createElement('p', '', 'This node and the peer each send the commits that the other lacks.'),
    fields: [
      renderField('The peer’s sync address', createElement('input', { name: 'peer', required: true, placeholder: 'HOST:PORT', list: 'peer-addresses' })),
      createElement('datalist', { id: 'peer-addresses' },
        members.map(({ name, address, self }) => address && !self && createElement('option', { value: address }, name))),
    ],
    // The dialog closes at once, because a sync can take minutes and the view shows its progress.
    runAction: async ({ peer }) => void loadInto(outcome, () => syncWithPeer(peer.trim(), signal), 'Syncing…'),
  });
}

/** @param {string} variant @param {string} title @param {Content[]} content */
function renderSummary(variant, title, ...content) {
  return createElement('section', `notice durability stack compact ${variant}`, createElement('h2', '', title), content);
}

/** A complete link can lag by seconds, so safety also needs every commit and lazy value to be confirmed. @param {NodeStatus} status */
export function formatClosingAdvice({ sync, ready, prefetch, scope, unconfirmed_commit_count: commitCount, unconfirmed_value_count: valueCount }) {
  const unconfirmedCount = commitCount + valueCount;
  if (scope && sync.state === 'syncing' && unconfirmedCount === 0) return 'The edits of this computer are safe on another node. Keep it open to receive the rest.';
  if (prefetch || sync.state === 'syncing' || (sync.state === 'complete' && unconfirmedCount > 0)) return 'Keep this computer open and connected.';
  if (sync.state === 'interrupted' || sync.problem || !sync.complete_as_of || !ready || unconfirmedCount > 0) {
    return 'Sync before you take this computer offline. Closing it loses nothing that is saved.';
  }
  return 'It is safe to close this computer.';
}

/** @param {NodeStatus} status @param {Member[]} members */
function renderSyncState(status, members) {
  const { sync } = status;
  const [variant, title] = summarizeSync(sync);
  const incomplete = members.filter((member) => member.commits_ahead + member.missing_value_count > 0 && !member.connected && !member.revoked);
  const missingItems = incomplete.some((member) => member.commits_ahead > 0) ? 'Commits' : 'Large values';
  // A node that advertises an address is a server, which nobody closes.
  const isServer = members.some((member) => member.self && member.address);
  const isPartial = incomplete.length > 0 && ['success', 'info'].includes(variant);
  return renderSummary(`sync-state ${isPartial ? 'warning' : variant}`,
    isPartial ? `${missingItems} of ${formatCount(incomplete.length, 'member')} have not arrived` : title,
    !isServer && createElement('p', 'closing-advice', createElement('strong', '', formatClosingAdvice(status))), renderTransfers(status),
    incomplete.length > 0 && createElement('p', '', `Do not erase ${incomplete.map(({ name }) => name).join(', ')} before the next sync: `,
      `some ${missingItems.toLowerCase()} may be saved only there.`),
    incomplete.length === 0 && sync.complete_as_of
      && createElement('p', '', 'This node and its peers had last sent each other everything on ', renderTime(sync.complete_as_of), '.'));
}

/**
 * @param {NodeStatus} status
 * @param {Commit[]} commits The newest unconfirmed commits.
 * @param {Branch[]} branches
 */
function renderDurability(status, commits, branches) {
  const commitCount = status.unconfirmed_commit_count;
  const unmergedBranches = branches.filter((branch) => branch.unmerged_commit_count > 0);
  return [
    commitCount > 0
      ? renderSummary('warning', `${formatCount(commitCount, 'commit')} saved only on this node`,
        createElement('p', '', 'If this disk is lost before the next sync, these changes are lost with it.'),
        createElement('ul', '', commits.map((commit) => createElement('li', '', renderCommitLink(commit), commit.time && [' · ', renderTime(commit.time)])),
          commitCount > commits.length && commits.length > 0 && createElement('li', '', renderLink(buildURL('history', { node: status.node }), 'and earlier ones'))))
      : createElement('p', 'card padded', 'Every commit that was made here on main is also saved on another node.'),
    status.unconfirmed_value_count > 0 && renderSummary('warning', `${formatCount(status.unconfirmed_value_count, 'large value')} saved only on this node`,
      createElement('p', '', `No other server has confirmed these photos or documents (${formatBytes(status.unconfirmed_value_bytes)}). If this disk is lost, they are lost with it.`)),
    unmergedBranches.length > 0 && renderSummary('warning', 'Unmerged branches are saved only on this node',
      createElement('ul', '', unmergedBranches.map(({ name }) => createElement('li', '', renderLink(buildURL('branch', { name }), name))))),
  ];
}

/** @param {NodeStatus} status */
function renderTotals(status) {
  return createElement('dl', 'totals', [
    ['Rows', status.row_count.toLocaleString()],
    ['Commits', status.commit_count.toLocaleString()],
    ['Sent since start', formatBytes(status.bytes_sent)],
    ['Received since start', formatBytes(status.bytes_received)],
    ['Files', status.encrypted ? `Encrypted${status.recovery_key ? '' : ', no recovery key'}` : 'Not encrypted'],
  ].map(([label, text]) => createElement('div', 'card padded', createElement('dt', 'muted', label), createElement('dd', '', text))));
}

/**
 * A node's unconfirmed commits are its newest. The log and the branches are unavailable until the node is ready.
 * @param {NodeStatus} status @param {AbortSignal} signal
 */
async function loadSections(status, signal) {
  const limit = Math.min(status.unconfirmed_commit_count, maxListedCommitCount);
  const noCommits = { commits: [] };
  const [{ members }, { commits }, branches] = await Promise.all([
    callAPI('GET', '/members', { signal }),
    status.ready && limit > 0 ? callAPI('GET', '/commits', { query: { node: status.node, limit }, signal }).catch(recoverFromStatus(403, noCommits)) : noCommits,
    status.ready ? listBranches(signal) : [],
  ]);
  /** @type {Content[]} */
  const sections = [[renderSyncState(status, members), renderPrefetchProgress(status)], renderDurability(status, commits, branches), renderFleet(members), renderTotals(status)];
  // A damaged node counts only what it can still read.
  if (status.damage.length > 0) sections.fill(null)[0] = renderSummary('warning', 'The sync state is unknown until this node is repaired');
  return { members, sections };
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderSyncView({ signal }) {
  /** @type {NodeStatus} */
  const initialStatus = await callAPI('GET', '/status', { signal });
  const { members, sections } = await loadSections(initialStatus, signal);
  const outcome = createElement('div');
  const containers = sections.map((section) => createElement('div', 'stack', section));
  subscribeToStatus(async (status) => {
    const updated = status
      ? await loadSections(status, signal).then((loaded) => loaded.sections, (error) => [renderError(error)])
      : [renderError('The node does not respond, so its sync state is unknown.')];
    containers.forEach((container, index) => updateContent(container, updated[index]));
  }, signal);
  return [
    renderHeader('Sync', `This is node ${initialStatus.node}. It exchanges commits with its peers whenever it can reach them.`,
      initialStatus.ready && await renderPrefetchButton(outcome, signal),
      account.administrator && renderButton('Sync now…', () => confirmSync(members, outcome, signal))),
    outcome,
    containers,
  ];
}
