// One row: its current values and its timeline.

import { APIError, callAPI, listTables, loadRowHistory } from '../api.js';
import { renderHeader, renderInBatches, renderLink, renderNotice } from '../components.js';
import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { loadAndWatch } from '../freshness.js';
import { buildURL } from '../navigation.js';
import { renderLabelledRowLink, renderRowLink, renderValues, renderVersion } from '../records.js';
import { createRowLoader, describeRow } from '../row-loader.js';
import { latestStatus } from '../status.js';
import { getRowAttribute } from '../stored-content.js';
import { loadConflictCards } from './conflict-card.js';
import { isHiddenDuplicate } from './conflict-kinds.js';
import { renderPastRecord } from './past-record.js';
import { renderRelatedRows } from './related-rows.js';

const versionBatchSize = 50;

const notHeldText = 'This node does not hold this row: it was deleted, or it is outside the node’s scope. Open it on a server.';

/** Says why the table shows no row with this key. @param {RowHistory} row @param {Conflict[]} conflicts @param {string} [branch] */
function renderAbsence(row, conflicts, branch) {
  const newKey = row.versions.find(({ action, pending, other_row_id: otherRowID }) => action !== 'update' && !pending && !otherRowID)?.moved_to;
  if (newKey) return ['This row’s key was changed to ', renderRowLink({ ...row, row_id: undefined, row_key: newKey }, branch), '.'];
  if (conflicts.some((conflict) => conflict.kind === 'delete' || isHiddenDuplicate(conflict))) return 'This row is hidden until its conflict is resolved.';
  return latestStatus?.scope
    ? notHeldText
    : 'This row is deleted. To restore it, open the commit that deleted it and revert that.';
}

/** Returns null for a row that a scoped node lacks. @param {import('../navigation.js').Parameters} query @param {AbortSignal} signal */
function loadHeldRow(query, signal) {
  return loadRowHistory(query, signal).catch((error) => {
    if (error instanceof APIError && error.status === 409 && error.message.includes('needs a full node')) return null;
    throw error;
  });
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderRowView({ parameters, signal }) {
  const { branch } = parameters;
  const query = { ...parameters, as_of: undefined };
  /** @type {[[RowHistory | null, ConflictListing], Table[]]} */
  const [[row, { conflicts }], tables] = await Promise.all([
    loadAndWatch((poll) => Promise.all([
      loadHeldRow(query, signal), callAPI('GET', '/conflicts', { query: { ...query, conflict: undefined, row_id: undefined, poll }, signal }),
    ]), signal),
    listTables(branch, signal),
  ]);
  if (!row) return [renderHeader('Row not held here', `${parameters.table} ${parameters.row_key}`), renderNotice('warning', notHeldText)];
  const { title, values } = describeRow(row, tables);
  const loadRow = createRowLoader(tables, signal, branch);
  return [
    renderHeader(title, [formatCount(row.versions.length, 'retained version'), branch && ` on branch ${branch}`, ', newest first.'],
      renderLink(buildURL('table', { database: row.database, name: row.table_name, branch }), 'Open the table', 'button')),
    latestStatus?.scope && renderNotice('info', 'This node has only the history since its last sync. Open this row on a server for earlier changes, and for related rows that were deleted or moved before.'),
    row.other_rows && renderNotice('info other-rows', 'Other rows have or had this key:',
      row.other_rows.map((other) => createElement('p', '', renderLabelledRowLink(other, loadRow, branch)))),
    conflicts.length > 0 && renderNotice('warning', createElement('strong', '', `This ${row.other_rows ? 'key' : 'row'} has ${formatCount(conflicts.length, 'open conflict')}. `),
      branch && ['On a branch, list them in ', createElement('code', '', 'mesh_conflicts'), ' on the Query page.']),
    !branch && await loadConflictCards(conflicts, tables, signal),
    renderPastRecord(row, tables, { parameters, signal }),
    createElement('div', 'row-layout',
      createElement('section', 'card padded', createElement('h2', '', 'Timeline'),
        renderInBatches(row.versions, versionBatchSize, (version) => renderVersion(row, version, branch))),
      createElement('section', { class: 'card padded', ...getRowAttribute(query) }, createElement('h2', '', 'Current values'), row.values
        ? renderValues(values)
        : createElement('p', 'muted', renderAbsence(row, conflicts, branch)))),
    renderRelatedRows({ ...row, conflict: parameters.conflict }, tables, { parameters, signal }),
  ];
}
