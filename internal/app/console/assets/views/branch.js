// One branch: its unmerged changes, and the dialogs that merge, refresh and delete it.

import { account, canCall } from '../account.js';
import { callAPI, listBranches, recoverFromStatus } from '../api.js';
import { confirmCommit } from '../commit-dialog.js';
import {
  parseOffset, renderButton, renderEmptyState, renderHeader, renderLink, renderNotice, renderOffsetPagination, showToast,
} from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { loadAndWatch } from '../freshness.js';
import { buildURL, navigateTo } from '../navigation.js';
import { renderChanges } from '../records.js';
import { unlinkDeletedBranch } from './query.js';

const pageSize = 50;

/** @param {string} name */
function getBranchPath(name) {
  return `/branches/${encodeURIComponent(name)}`;
}

/** @param {string} name @param {AbortSignal} [signal] */
async function loadBranch(name, signal) {
  return (await listBranches(signal)).find((branch) => branch.name.toLowerCase() === name.toLowerCase());
}

/**
 * @param {string} name @param {{offset?: number, limit: number}} page @param {AbortSignal} [signal]
 * @returns {Promise<Changes | null>} null if the account may not read every table of the branch.
 */
function loadChanges(name, page, signal) {
  return callAPI('GET', `${getBranchPath(name)}/diff`, { query: page, signal }).catch(recoverFromStatus(403, null));
}

/**
 * Returns an empty string if there are no changes.
 * @param {Changes} changes
 */
function summarizeChanges({ row_count: rowCount, schema_changes: { length: schemaChangeCount } }) {
  return [rowCount > 0 && formatCount(rowCount, 'changed row'), schemaChangeCount > 0 && formatCount(schemaChangeCount, 'schema change')]
    .filter(Boolean).join(' and ');
}

/** @param {Branch} branch */
function confirmMerge({ name, creator }) {
  confirmCommit({
    title: `Merge ${name} into main?`,
    verb: 'Merge',
    defaultMessage: creator && creator !== account.account ? `Merge branch ${name} of ${creator}` : `Merge branch ${name}`,
    path: `${getBranchPath(name)}/merge`,
    formatOutcome: () => `Branch ${name} was merged.`,
    nextURL: buildURL('branch', { name }),
  });
}

/** @param {string} name */
function confirmRefresh(name) {
  confirmAction({
    title: `Refresh ${name} from main?`,
    confirmLabel: 'Refresh',
    loadPreview: async () => createElement('p', '',
      'The branch receives everything that main holds now. Its unmerged changes are kept, combined into one commit. Main does not change.'),
    async runAction() {
      await callAPI('POST', `${getBranchPath(name)}/refresh`);
      showToast(`Branch ${name} was refreshed.`);
      navigateTo(buildURL('branch', { name }));
    },
  });
}

/** @param {string} name */
function confirmDeletion(name) {
  /** @type {Branch | undefined} */
  let previewedBranch;
  let unmergedSummary = '';
  confirmAction({
    title: `Delete branch ${name}?`,
    confirmLabel: 'Delete the branch',
    isDestructive: true,
    async loadPreview() {
      previewedBranch = await loadBranch(name);
      const changes = await loadChanges(name, { limit: 1 });
      if (changes) unmergedSummary = summarizeChanges(changes);
      else if (previewedBranch?.unmerged_commit_count) unmergedSummary = formatCount(previewedBranch.unmerged_commit_count, 'commit');
      return unmergedSummary
        ? renderNotice('danger', createElement('strong', '', `${unmergedSummary} will be lost. `), 'The branch was not merged, and this cannot be undone.')
        : createElement('p', '', 'The branch has no unmerged changes. Main does not change.');
    },
    async runAction() {
      if (JSON.stringify(await loadBranch(name)) !== JSON.stringify(previewedBranch)) {
        throw new Error('The branch has changed since this preview, so it was not deleted. Cancel, and review it again.');
      }
      await callAPI('DELETE', getBranchPath(name), { query: { force: Boolean(previewedBranch?.unmerged_commit_count) || unmergedSummary !== '' } });
      unlinkDeletedBranch(name);
      showToast(`Branch ${name} was deleted.`);
      navigateTo(buildURL('branches'));
    },
  });
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderBranchView({ parameters, signal }) {
  const { name } = parameters;
  const offset = parseOffset(parameters);
  const branch = await loadAndWatch(() => loadBranch(name, signal), signal, true);
  const changes = await loadChanges(name, { offset, limit: pageSize }, signal);
  const summary = changes && summarizeChanges(changes);
  /** @param {string} view @param {string} label */
  const renderViewLink = (view, label) => renderLink(buildURL(view, { branch: name }), label, 'button small');
  return [
    renderHeader(`Branch ${name}`,
      [summary ? `${summary}, saved only on this node until merged.` : 'A private copy of the data on this node.', branch?.creator && ` Created by ${branch.creator}.`],
      canCall('mesh_branch_delete') && branch?.can_replace && renderButton('Delete…', () => confirmDeletion(name), 'caution'),
      canCall('mesh_branch_refresh') && branch?.can_replace && renderButton('Refresh…', () => confirmRefresh(name)),
      canCall('mesh_merge') && branch?.can_merge && summary !== '' && renderButton('Merge into main…', () => confirmMerge(branch), 'primary')),
    createElement('div', 'actions',
      renderViewLink('tables', 'Browse its tables'), renderViewLink('query', 'Query or edit it'), changes && renderViewLink('history', 'View its history')),
    !changes ? renderNotice('info', 'Its changes are listed only for an account that can read all of its tables.') : [
      summary ? renderChanges(changes, name) : renderEmptyState('Nothing to merge', branch?.unmerged_commit_count
        ? `After its ${formatCount(branch.unmerged_commit_count, 'unmerged commit')}, the tables hold what they held before. Deleting the branch loses no change.`
        : 'Edits on this branch will be listed here.'),
      changes.row_count > 0 && renderOffsetPagination(offset, pageSize, changes.row_count),
    ],
  ];
}
