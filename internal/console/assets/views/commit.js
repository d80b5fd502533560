// One commit with its changes, and the dialog that reverts it.

import { canCall } from '../account.js';
import { callAPI } from '../api.js';
import { getCommitTitle, loadCommitTitle } from '../commit-title.js';
import {
  parseOffset, renderButton, renderEmptyState, renderHeader, renderInBatches, renderLink, renderNotice, renderOffsetPagination,
} from '../components.js';
import { confirmAction, renderCommitPreview, renderMessageField, reportCommit } from '../dialog.js';
import { createElement } from '../dom.js';
import { commitKindLabels, formatCount } from '../format.js';
import { buildURL } from '../navigation.js';
import { renderAttribution, renderChanges, renderProperties, renderRowLink } from '../records.js';

const pageSize = 50;
const listBatchSize = 10;

/**
 * The dependent rows of this tab's reverts, by the reverted commit's ID. The node reports them only in the
 * revert's response, and they are reviewed one at a time afterwards.
 * @type {Map<string, RevertResult>}
 */
const revertResults = new Map();

/** @param {RevertResult | undefined} result */
function renderDependentRows(result) {
  if (!result?.dependent_rows?.length) return null;
  const { dependent_rows: rows, dependent_row_count: rowCount } = result;
  return renderNotice('warning stack compact',
    createElement('p', '', createElement('strong', '', `${formatCount(rowCount, 'newer row')} to review. `),
      'These were written later and refer to rows that the revert changes. They stay as they are, so check that each still refers to the right row.',
      rowCount > rows.length && ` The first ${rows.length.toLocaleString()} are listed.`),
    createElement('div', '', renderInBatches(rows, listBatchSize, (row) =>
      createElement('p', '', renderRowLink(row), ' refers to ', renderRowLink(row.parent)))));
}

/** @param {Commit} commit */
function confirmRevert(commit) {
  confirmAction({
    title: 'Revert this commit?',
    confirmLabel: 'Revert',
    fields: renderMessageField(`Revert “${getCommitTitle(commit)}”`),
    async loadPreview() {
      const preview = await callAPI('POST', '/revert', { body: { commit: commit.id, dry_run: true } });
      return [
        createElement('p', 'muted', 'A revert is a new commit that undoes this one and keeps later edits. It can be reverted too.'),
        renderCommitPreview(preview),
        renderDependentRows(preview),
      ];
    },
    async runAction({ message }) {
      const result = await callAPI('POST', '/revert', { body: { commit: commit.id, message } });
      revertResults.set(commit.id, result);
      reportCommit('The commit was reverted.', result);
    },
  });
}

/** @param {Commit} commit @param {string} [branch] */
function renderCommitProperties(commit, branch) {
  return createElement('div', 'card padded', renderProperties([
    ['Kind', commitKindLabels[commit.kind]],
    ['Commit ID', createElement('code', '', commit.id)],
    ['Follows', commit.parents.length === 0 ? 'nothing' : createElement('div', 'actions',
      renderInBatches(commit.parents, listBatchSize, (id) => renderLink(buildURL('commit', { id, branch }), createElement('code', '', id))))],
  ]));
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderCommitView({ parameters, signal }) {
  const { id, branch } = parameters;
  const offset = parseOffset(parameters);
  /** @type {CommitDetail} */
  const detail = await callAPI('GET', `/commits/${encodeURIComponent(id)}`, { query: { branch, offset, limit: pageSize }, signal });
  const { commit, reverted_by: revertID } = detail;
  const hasChanges = detail.row_count > 0 || detail.schema_changes.length > 0;
  return [
    renderHeader(await loadCommitTitle(commit, branch), [renderAttribution(commit), branch && ` · branch ${branch}`], hasChanges && !branch && [
      renderLink(buildURL('conflicts', { commit: id }), 'Its conflicts', 'button'),
      !revertID && canCall('mesh_revert') && renderButton('Revert…', () => confirmRevert(commit), 'primary'),
    ]),
    revertID && [
      renderNotice('info', 'This commit has been reverted. ', renderLink(buildURL('commit', { id: revertID, branch }), 'View the revert')),
      renderDependentRows(revertResults.get(commit.id)),
    ],
    renderCommitProperties(commit, branch),
    hasChanges ? renderChanges(detail, branch) : renderEmptyState('No rows changed', 'This commit changed no table.'),
    detail.row_count > 0 && renderOffsetPagination(offset, pageSize, detail.row_count),
  ];
}
