// One page of a table's rows. It reads with SQL, so the account's privileges apply.

import { callAPI, listTables } from '../api.js';
import {
  parseOffset, renderDownloadButton, renderEmptyState, renderField, renderFilterForm, renderHeader, renderLink, renderOffsetPagination,
  renderPagination, renderSelect, renderSubmitButton,
} from '../components.js';
import { createElement } from '../dom.js';
import { formatCount, formatTableName } from '../format.js';
import { buildURL, modifyURL } from '../navigation.js';
import { getRowParameters, renderResultSet } from '../records.js';

const pageSize = 50;

/** @param {string} name */
function quoteIdentifier(name) {
  return `\`${name.replaceAll('`', '``')}\``;
}

/**
 * Returns a hexadecimal literal, whose meaning does not depend on escaping or on sql_mode.
 * @param {string} text
 */
function quoteText(text) {
  const digits = [...new TextEncoder().encode(text)].map((byte) => byte.toString(16).padStart(2, '0')).join('');
  return `CONVERT(X'${digits}' USING utf8mb4)`;
}

/** @param {Table} table @param {Record<string, string>} parameters */
function buildSelectStatement(table, { search, column }) {
  const searchedColumns = table.columns.filter(({ name, type }) => (column ? name === column : !/binary|blob/i.test(type)));
  const conditions = searchedColumns.map(({ name }) => `LOCATE(LOWER(${quoteText(search ?? '')}), LOWER(CAST(${quoteIdentifier(name)} AS CHAR))) > 0`);
  return [
    `SELECT ${table.columns.map(({ name }) => quoteIdentifier(name)).join(', ')} FROM ${quoteIdentifier(table.name)}`,
    search && `WHERE ${conditions.join(' OR ') || 'FALSE'}`,
    table.primary_key.length > 0 && `ORDER BY ${table.primary_key.map(quoteIdentifier).join(', ')}`,
  ].filter(Boolean).join(' ');
}

/** @param {Table} table @param {StatementResult} result @param {string} [branch] */
function renderRows(table, result, branch) {
  const keyIndexes = table.primary_key.map((keyName) => table.columns.findIndex(({ name }) => name === keyName));
  if (keyIndexes.length === 0) return renderResultSet(result);
  return renderResultSet(result, (row) => {
    const rowName = { database: table.database, table_name: table.name, row_key: keyIndexes.map((index) => row[index]) };
    return renderLink(buildURL('row', { ...getRowParameters(rowName), branch }), 'Timeline');
  });
}

/**
 * Pages without a total, because counting the matches would scan the whole table.
 * @param {number} offset @param {number} rowCount @param {boolean} hasNextPage
 */
function renderSearchPagination(offset, rowCount, hasNextPage) {
  return renderPagination(`Matches ${(offset + 1).toLocaleString()}–${(offset + rowCount).toLocaleString()}`, [
    ['Previous', offset > 0 && modifyURL({ offset: Math.max(0, offset - pageSize) })],
    ['Next', hasNextPage && modifyURL({ offset: offset + pageSize })],
  ]);
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderTableView({ parameters, signal }) {
  const { database, name, branch, search, column } = parameters;
  const offset = parseOffset(parameters);
  const table = (await listTables(branch, signal)).find((candidate) => candidate.database === database && candidate.name === name);
  if (!table) throw new Error(`Table ${name} does not exist, or your account may not read it.`);
  const sql = buildSelectStatement(table, parameters);
  /** @type {{results: StatementResult[]}} */
  const { results: [result] } = await callAPI('POST', '/query', {
    body: { database, branch, sql: `${sql} LIMIT ${pageSize + 1} OFFSET ${offset}`, limit: pageSize }, signal,
  });
  const rowCount = result.rows?.length ?? 0;
  return [
    renderHeader(formatTableName(database, name), [formatCount(table.row_count, 'row'), branch && ` on branch ${branch}`],
      renderLink(buildURL('history', { table: formatTableName(database, name), branch }), 'View its history', 'button'),
      renderDownloadButton(`${name}.csv`, { database, branch, sql })),
    renderFilterForm(
      renderField('Rows that contain', createElement('input', { name: 'search', type: 'search', value: search })),
      renderField('In column', renderSelect('column', [['', 'Any column'], ...table.columns.map((option) => [option.name, option.name])], column)),
      renderSubmitButton('Search', '')),
    rowCount === 0 ? renderEmptyState('No rows', search ? 'No row contains this text.' : 'There are no rows to show.') : [
      renderRows(table, result, branch),
      search ? renderSearchPagination(offset, rowCount, result.truncated ?? false) : renderOffsetPagination(offset, pageSize, table.row_count),
    ],
  ];
}
