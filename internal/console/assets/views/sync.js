// Whether this node's data is saved elsewhere, and the state of each peer. It updates with each status poll.

import { account } from '../account.js';
import { callAPI, listBranches, recoverFromStatus } from '../api.js';
import {
  loadInto, renderBadge, renderButton, renderEmptyState, renderError, renderField, renderHeader, renderLink, renderNotice, renderTable,
} from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement, setContent } from '../dom.js';
import { formatAge, formatBytes, formatCount, formatTime } from '../format.js';
import { buildURL } from '../navigation.js';
import { renderCommitLink, renderTime } from '../records.js';
import { refreshStatus, subscribeToStatus } from '../status.js';

const maxListedCommitCount = 5;

/** @param {string} peer */
async function syncWithPeer(peer) {
  const result = await callAPI('POST', '/sync', { body: { peer } });
  await refreshStatus();
  return renderNotice('info', `Synced: ${formatCount(result.commits_sent, 'commit')} sent, ${result.commits_received.toLocaleString()} received.`);
}

/** @param {Member[]} members @param {Element} outcome */
function confirmSync(members, outcome) {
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
    runAction: async ({ peer }) => void loadInto(outcome, () => syncWithPeer(peer.trim()), 'Syncing…'),
  });
}

/**
 * @param {NodeStatus} status
 * @param {Commit[]} commits The newest unconfirmed commits.
 * @param {Branch[] | null} branches null if they cannot be listed.
 */
function renderDurability(status, commits, branches) {
  const commitCount = status.unconfirmed_commit_count;
  const unmergedBranches = branches?.filter((branch) => branch.unmerged_commit_count > 0) ?? [];
  /** @type {(variant: string, title: string, ...content: Content[]) => Content} */
  const renderSummary = (variant, title, ...content) =>
    createElement('section', `notice durability stack compact ${variant}`, createElement('h2', '', title), content);
  return [
    !status.ready && renderSummary('warning', 'This node is catching up', 'It shows no tables until it has received its data from a peer.'),
    commitCount > 0
      ? renderSummary('warning', `${formatCount(commitCount, 'commit')} saved only on this node`,
        createElement('p', '', 'If this disk is lost before the next sync, these changes are lost with it.'),
        createElement('ul', '', commits.map((commit) => createElement('li', '', renderCommitLink(commit), commit.time && [' · ', renderTime(commit.time)])),
          commitCount > commits.length && commits.length > 0 && createElement('li', '', renderLink(buildURL('history', { node: status.node }), 'and earlier ones'))))
      : renderSummary('success', `Everything ${branches && unmergedBranches.length === 0 ? 'here' : 'on main'} is also saved elsewhere`,
        createElement('p', '', 'Another node has confirmed every commit that was made here.')),
    unmergedBranches.length > 0 && renderSummary('warning', 'Unmerged branches are saved only on this node',
      createElement('ul', '', unmergedBranches.map(({ name }) => createElement('li', '', renderLink(buildURL('branch', { name }), name))))),
  ];
}

/** @param {Link} link */
function renderProgress(link) {
  const remainingCount = link.commits_to_send + link.commits_to_receive;
  if (remainingCount === 0) return 'Up to date';
  const transferredCount = link.commits_sent + link.commits_received;
  return [
    createElement('progress', { value: transferredCount, max: transferredCount + remainingCount }),
    ` ${link.commits_to_send.toLocaleString()} to send, ${link.commits_to_receive.toLocaleString()} to receive`,
  ];
}

/** @param {Member} member @param {Link | undefined} link */
function renderPeer({ name, revoked, last_contact: lastContact, commits_behind: commitsBehind }, link) {
  if (link) return [name, renderBadge('Connected', 'success'), 'now', renderProgress(link)];
  const state = revoked ? renderBadge('Revoked', 'danger') : renderBadge('Not connected');
  if (!lastContact) return [name, state, createElement('span', 'muted', 'never directly'), null];
  return [name, state, createElement('time', { datetime: lastContact, title: formatTime(lastContact) }, formatAge(lastContact)),
    commitsBehind > 0 ? `Has not confirmed ${formatCount(commitsBehind, 'commit')}` : 'Has everything that this node has'];
}

/** @param {NodeStatus} status @param {Member[]} members */
function renderPeers(status, members) {
  const links = new Map(status.links.map((link) => [link.member, link]));
  /** @param {Member} member Connected peers come first, and those without any contact last. */
  const getRank = (member) => (links.has(member.name) ? 0 : member.last_contact ? 1 : 2);
  const peers = members.filter(({ self }) => !self).sort((left, right) => getRank(left) - getRank(right));
  return peers.length === 0
    ? renderEmptyState('No other nodes', ['An administrator adds one with ', createElement('code', '', 'meshdb invite'), '.'])
    : renderTable(['Peer', 'State', 'Last contact', 'Progress'], peers.map((member) => renderPeer(member, links.get(member.name))));
}

/** @param {NodeStatus} status */
function renderTotals(status) {
  return createElement('dl', 'totals', [
    ['Rows', status.row_count.toLocaleString()],
    ['Commits', status.commit_count.toLocaleString()],
    ['Sent since start', formatBytes(status.bytes_sent)],
    ['Received since start', formatBytes(status.bytes_received)],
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
    status.ready ? listBranches(signal).catch(recoverFromStatus(403, null)) : null,
  ]);
  return { members, sections: [renderDurability(status, commits, branches), renderTotals(status), renderPeers(status, members)] };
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
    containers.forEach((container, index) => {
      // Replacing an unchanged section would remove the focus and the selection from it.
      const replacement = createElement('div', 'stack', updated[index]);
      if (!replacement.isEqualNode(container)) setContent(container, [...replacement.childNodes]);
    });
  }, signal);
  return [
    renderHeader('Sync', `This is node ${initialStatus.node}. It exchanges commits with its peers whenever it can reach them.`,
      account.administrator && renderButton('Sync now…', () => confirmSync(members, outcome))),
    outcome,
    containers,
  ];
}
