// The list of branches, and the dialog that creates one.

import { canCall } from '../account.js';
import { callAPI, listBranches } from '../api.js';
import { renderBadge, renderButton, renderEmptyState, renderField, renderHeader, renderLink, renderTable, showToast } from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { loadAndWatch } from '../freshness.js';
import { buildURL, navigateTo } from '../navigation.js';
import { renderTime } from '../records.js';

function confirmCreation() {
  confirmAction({
    title: 'New branch',
    confirmLabel: 'Create',
    fields: renderField('Name', createElement('input', { name: 'name', required: true, placeholder: 'merge-duplicates' })),
    loadPreview: async () => createElement('p', '', 'The branch starts as a copy of main. Edits on it stay on this node until they are merged.'),
    async runAction({ name }) {
      /** @type {Branch} */
      const branch = await callAPI('POST', '/branches', { body: { name } });
      showToast(`Branch ${branch.name} was created.`);
      navigateTo(buildURL('branch', { name: branch.name }));
    },
  });
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderBranchesView({ signal }) {
  const branches = await loadAndWatch(() => listBranches(signal), signal, true);
  return [
    renderHeader('Branches', 'A branch is a private copy of the data on this node, for trying changes before anybody else sees them.',
      canCall('mesh_branch') && renderButton('New branch…', confirmCreation, 'primary')),
    branches.length === 0
      ? renderEmptyState('No branches', 'Create one to prepare a large correction or an analysis without changing main.')
      : renderTable(['Branch', 'Created by', 'Copied from main', 'State'], branches.map(({ name, creator, base_time: baseTime, unmerged_commit_count: commitCount }) => [
        renderLink(buildURL('branch', { name }), name),
        creator,
        renderTime(baseTime),
        commitCount > 0 ? renderBadge(formatCount(commitCount, 'unmerged commit'), 'warning') : renderBadge('Nothing to merge'),
      ])),
  ];
}
