// The list of tables.

import { account } from '../account.js';
import { listBranches, listTables, recoverFromStatus } from '../api.js';
import { renderBadge, renderBranchField, renderEmptyState, renderFilterForm, renderHeader, renderLink, renderTable } from '../components.js';
import { formatCount, formatTableName } from '../format.js';
import { markStaleAfterCommit } from '../freshness.js';
import { buildURL } from '../navigation.js';

/** @param {Table} table @param {string} [branch] */
function renderTableSummary({ database, name, columns, row_count: rowCount, conflict_count: conflictCount, outside_scope: isOutsideScope }, branch) {
  const qualifiedName = formatTableName(database, name);
  const badge = renderBadge(formatCount(conflictCount, 'conflict'), 'warning');
  return [
    renderLink(buildURL('table', { database, name, branch }), qualifiedName),
    conflictCount > 0 && (branch || !account.reader ? badge : renderLink(buildURL('conflicts', { table: qualifiedName }), badge)),
    columns.length.toLocaleString(),
    isOutsideScope ? 'not held here' : rowCount.toLocaleString(),
  ];
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderTablesView({ parameters, signal }) {
  const { branch } = parameters;
  markStaleAfterCommit({ parameters, signal });
  const [tables, branches] = await Promise.all([listTables(branch, signal), listBranches(signal).catch(recoverFromStatus(403, []))]);
  return [
    renderHeader('Tables', 'Browse the rows that this node shows now.', renderFilterForm(renderBranchField(branches, branch))),
    tables.length === 0
      ? renderEmptyState('No tables', 'No table exists yet, or your account may read none.')
      : renderTable(['Table', 'Open conflicts', 'Columns', 'Rows'], tables.map((table) => renderTableSummary(table, branch)), ['', '', 'number', 'number']),
  ];
}
