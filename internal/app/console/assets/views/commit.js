// One commit with its changes, and the dialog that reverts it.

import { canCall } from '../account.js';
import { callAPI, listTables } from '../api.js';
import { confirmCommit } from '../commit-dialog.js';
import { getCommitTitle, loadCommitTitle } from '../commit-title.js';
import {
  getLastOffset, parseOffset, renderButton, renderEmptyState, renderError, renderHeader, renderInBatches, renderLink, renderNotice, renderOffsetPagination,
} from '../components.js';
import { createElement } from '../dom.js';
import { commitKindLabels, formatCount } from '../format.js';
import { loadAndWatch } from '../freshness.js';
import { buildURL, modifyURL } from '../navigation.js';
import { renderAttribution, renderChanges, renderLabelledRowLink, renderProperties } from '../records.js';
import { createRowLoader } from '../row-loader.js';
import { renderMarkButton, renderMoveButton } from './review-actions.js';

const pageSize = 50;
const listBatchSize = 10;
const reviewPageSize = 20;

/** @param {ReviewList} list @param {Content} rows */
function renderReviewNotice({ dependent_row_count: rowCount }, rows) {
  return rowCount > 0 && renderNotice('warning effect review',
    createElement('p', '', createElement('strong', '', `${formatCount(rowCount, 'newer row')} to review. `),
      'These were written later and refer to rows that the revert changes. They stay as they are, so check that each still refers to the right row.'),
    rows);
}

/** @param {DependentRow} row @param {import('../row-loader.js').RowLoader} loadRow @param {Content} [action] */
function renderDependentRow(row, loadRow, action) {
  return createElement('p', '', renderLabelledRowLink(row, loadRow), ' refers to ',
    row.parent.row_key ? renderLabelledRowLink(row.parent, loadRow) : `a missing row of ${row.parent.table_name}`,
    row.written_by && [' · ', renderAttribution(row.written_by)], action && [' ', action]);
}

/**
 * Returns one page of a revert's review list, which grows when a node brings more such rows.
 * @param {string} revertID @param {import('../navigation.js').ViewContext} context
 */
async function loadReviewList(revertID, { parameters, signal }) {
  const query = { offset: parseOffset(parameters, 'review_offset'), limit: reviewPageSize, authors: true };
  /** @type {[ReviewList, Table[]]} */
  const [list, tables] = await Promise.all([
    loadAndWatch(() => callAPI('GET', `/commits/${revertID}/review`, { query, signal }), signal), listTables('', signal),
  ]);
  // Reviewing the last page's rows removes that page.
  if (query.offset > 0 && query.offset >= list.dependent_row_count) {
    location.replace(modifyURL({ review_offset: getLastOffset(reviewPageSize, list.dependent_row_count) }));
  }
  const loadRow = createRowLoader(tables, signal);
  return renderReviewNotice(list, [
    list.dependent_rows?.map((row) => renderDependentRow(row, loadRow, [renderMoveButton(row, tables, loadRow), ' ', renderMarkButton(revertID, row, loadRow)])),
    (query.offset > 0 || list.dependent_row_count > reviewPageSize) && renderOffsetPagination(query.offset, reviewPageSize, list.dependent_row_count, 'review_offset'),
  ]);
}

/** @param {Commit} commit */
function confirmRevert(commit) {
  confirmCommit({
    title: 'Revert this commit?',
    verb: 'Revert',
    defaultMessage: `Revert “${getCommitTitle(commit)}”`,
    path: '/revert',
    body: { commit: commit.id },
    introduction: createElement('p', '', 'A revert undoes this commit and keeps later edits.'),
    renderWarning: (/** @type {ReviewList} */ list, loadRow) =>
      renderReviewNotice(list, renderInBatches(list.dependent_rows ?? [], listBatchSize, (row) => renderDependentRow(row, loadRow))),
    formatOutcome: () => 'The commit was reverted.',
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

/** Returns no link if the commit is in no open conflict. @param {string} id @param {string} label @param {AbortSignal} signal */
async function loadConflictsLink(id, label, signal) {
  const query = { commit: id, limit: 1, poll: true };
  /** @type {ConflictListing} */
  const { conflict_count: conflictCount } = await loadAndWatch(() => callAPI('GET', '/conflicts', { query, signal }), signal);
  return conflictCount > 0 && renderLink(buildURL('conflicts', { commit: id }), `${label} (${conflictCount.toLocaleString()})`, 'button');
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
    renderHeader(await loadCommitTitle(commit, branch), [renderAttribution(commit), branch && ` · branch ${branch}`], (hasChanges || ['write', 'revert'].includes(commit.kind)) && !branch && [
      await loadConflictsLink(id, 'Its conflicts', signal),
      revertID && await loadConflictsLink(revertID, 'Its revert’s conflicts', signal),
      !revertID && canCall('mesh_revert') && renderButton('Revert…', () => confirmRevert(commit), 'primary'),
    ]),
    revertID && renderNotice('info', 'This commit has been reverted. ', renderLink(buildURL('commit', { id: revertID, branch }), 'View the revert')),
    !branch && (revertID || commit.kind === 'revert') && await loadReviewList(revertID ?? commit.id, { parameters, signal }).catch(renderError),
    renderCommitProperties(commit, branch),
    hasChanges ? renderChanges(detail, branch) : renderEmptyState('No rows changed', 'This commit changed no table.'),
    detail.row_count > 0 && renderOffsetPagination(offset, pageSize, detail.row_count),
  ];
}
