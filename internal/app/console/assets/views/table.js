// One page of a table's rows. It reads with SQL, so the account's privileges apply.

import { account } from '../account.js';
import { callAPI, listTables, parseJSON } from '../api.js';
import {
  parseOffset, renderDownloadButton, renderEmptyState, renderField, renderFilterForm, renderHeader, renderLink,
  renderPagination, renderSelect, renderSubmitButton,
} from '../components.js';
import { createElement } from '../dom.js';
import { formatCount, formatTableName } from '../format.js';
import { markStaleAfterCommit } from '../freshness.js';
import { buildURL } from '../navigation.js';
import { getRowParameters, renderResultSet } from '../records.js';
import { findTable } from '../row-loader.js';
import { buildSearchCondition, quoteIdentifier } from '../sql.js';
import { buildPageClauses, listPageLinks, pageSize } from './table-pages.js';

const maxSearchLength = 200;

/**
 * @param {Table} table @param {Record<string, string>} parameters
 * @param {ReturnType<typeof buildPageClauses>} [page] Without it, the statement selects all pages.
 */
function buildSelectStatement(table, { search, column }, page) {
  const conditions = [search && buildSearchCondition(table.columns.filter(({ name }) => !column || name === column), search), page?.condition].filter(Boolean);
  const order = page?.order ?? table.primary_key.map(quoteIdentifier);
  return [
    `SELECT ${[...table.columns.map(({ name }) => quoteIdentifier(name)), ...(page?.keyExpressions ?? [])].join(', ')} FROM ${quoteIdentifier(table.name)}`,
    conditions.length > 0 && `WHERE ${conditions.join(' AND ')}`,
    order.length > 0 && `ORDER BY ${order.join(', ')}`,
    page?.limit,
  ].filter(Boolean).join(' ');
}

/** @param {Table} table @param {StatementResult} result @param {string} [branch] */
function renderRows(table, result, branch) {
  const keyIndexes = table.primary_key.map((keyName) => table.columns.findIndex(({ name }) => name === keyName));
  if (keyIndexes.length === 0 || !account.reader) return renderResultSet(result);
  return renderResultSet(result, (row) => {
    const key = keyIndexes.map((index) => (result.columns?.[index].number && /^[1-9]\d*$/.test(row[index] ?? '') ? parseJSON(row[index] ?? '') : row[index]));
    const rowName = { database: table.database, table_name: table.name, row_key: key };
    return renderLink(buildURL('row', { ...getRowParameters(rowName), branch }), 'Timeline');
  });
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderTableView({ parameters, signal }) {
  const { database, name, branch, search, column } = parameters;
  const offset = parseOffset(parameters);
  markStaleAfterCommit({ parameters, signal });
  const table = findTable(await listTables(branch, signal), { database, table_name: name });
  if (!table) throw new Error(`Table ${name} does not exist, or your account may not read it.`);
  const [sql, page] = [buildSelectStatement(table, parameters), buildPageClauses(table, parameters)];
  /** @type {{results: StatementResult[]}} */
  const { results: [result] } = await callAPI('POST', '/query', {
    body: { database, branch, sql: buildSelectStatement(table, parameters, page), limit: pageSize, read_only: true, hidden_keys: true }, signal,
  });
  const rows = (page.isReversed ? result.rows?.reverse() : result.rows) ?? [];
  const columnCount = table.columns.length;
  const range = `${(offset + 1).toLocaleString()}–${(offset + rows.length).toLocaleString()}`;
  return [
    renderHeader(formatTableName(database, name), [formatCount(table.row_count, 'row'), branch && ` on branch ${branch}`],
      account.reader && renderLink(buildURL('history', { table: formatTableName(database, name), branch }), 'View its history', 'button'),
      search
        ? renderDownloadButton(`${name}-matches.csv`, { database, branch, sql }, 'Download CSV of the matches')
        : renderDownloadButton(`${name}.csv`, { database, branch, sql })),
    renderFilterForm(
      renderField('Rows that contain', createElement('input', { name: 'search', type: 'search', value: search, maxlength: maxSearchLength })),
      renderField('In column', renderSelect('column', [['', 'Any column'], ...table.columns.map((option) => [option.name, option.name])], column)),
      renderSubmitButton('Search', '')),
    rows.length === 0 ? renderEmptyState('No rows', search ? 'No row contains all of these words.' : 'There are no rows to show.') : [
      renderRows(table, { ...result, columns: result.columns?.slice(0, columnCount), rows: rows.map((row) => row.slice(0, columnCount)) }, branch),
      renderPagination(search ? `Matches ${range}` : `${range} of ${table.row_count.toLocaleString()}`,
        listPageLinks(table, parameters, rows, result.truncated ?? false)),
    ],
  ];
}
