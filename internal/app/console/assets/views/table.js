// One page of a table's rows. It reads with SQL, so the account's privileges apply.

import { account, canCall } from '../account.js';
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
import { buildExactCondition, buildSearchCondition, quoteIdentifier } from '../sql.js';
import { renderLocalButton } from './local-table.js';
import { renderPolicies } from './policies.js';
import { buildPageClauses, buildPageURL, buildPositionCondition, listPageLinks, pageSize } from './table-pages.js';

const maxSearchLength = 200;

/** @param {Table} table @param {Record<string, string>} parameters @param {string} [keyCondition] */
function buildSourceClauses(table, { search, column, match }, keyCondition) {
  const buildCondition = match === 'exact' ? buildExactCondition : buildSearchCondition;
  // Searching a lazy column downloads its values, so it must be named.
  const searchedColumns = table.columns.filter(({ name, policy }) => (column ? name === column : policy !== 'lazy'));
  const conditions = [search && buildCondition(searchedColumns, search), keyCondition].filter(Boolean);
  return `FROM ${quoteIdentifier(table.name)}${conditions.length > 0 ? ` WHERE ${conditions.join(' AND ')}` : ''}`;
}

/**
 * @param {Table} table @param {Record<string, string>} parameters
 * @param {ReturnType<typeof buildPageClauses>} [page] Without it, the statement selects all pages.
 */
function buildSelectStatement(table, parameters, page) {
  /** Reading a lazy column would fetch the values of the whole page, and fail offline. @param {TableColumn} column */
  const selectColumn = ({ name, policy }) => `${page && policy === 'lazy' ? "'' AS " : ''}${quoteIdentifier(name)}`;
  const order = page?.order ?? table.primary_key.map(quoteIdentifier);
  return [
    `SELECT ${[...table.columns.map(selectColumn), ...(page?.keyExpressions ?? [])].join(', ')}`,
    buildSourceClauses(table, parameters, page?.condition),
    order.length > 0 && `ORDER BY ${order.join(', ')}`,
    page?.limit,
  ].filter(Boolean).join(' ');
}

/** @param {Record<string, string>} parameters @param {string} sql @param {AbortSignal} signal @returns {Promise<StatementResult>} */
async function runQuery({ database, branch }, sql, signal) {
  return (await callAPI('POST', '/query', { body: { database, branch, sql, limit: pageSize, read_only: true, hidden_keys: true }, signal })).results[0];
}

/**
 * Counts the rows before a page. The offset in the address can be outdated, and only says from which end counting is shorter.
 * @param {Table} table @param {import('../navigation.js').ViewContext} context @param {(string | null)[][]} rows
 */
async function loadOffset(table, { parameters, signal }, rows) {
  const offsetAtEnd = Math.max(0, table.row_count - rows.length);
  if (parameters.last && !parameters.search) return offsetAtEnd;
  if (rows.length === 0 || !(parameters.after_key || parameters.before_key || parameters.last)) return parseOffset(parameters);
  const isNearEnd = !parameters.search && parseOffset(parameters) > table.row_count / 2;
  const condition = isNearEnd ? buildPositionCondition(table, '>', rows[rows.length - 1]) : buildPositionCondition(table, '<', rows[0]);
  const rowCount = Number((await runQuery(parameters, `SELECT COUNT(*) ${buildSourceClauses(table, parameters, condition)}`, signal)).rows?.[0][0]);
  return isNearEnd ? Math.max(0, offsetAtEnd - rowCount) : rowCount;
}

/** @param {Table} table @param {StatementResult} result @param {string} [branch] */
function renderRows(table, result, branch) {
  const keyIndexes = table.primary_key.map((keyName) => table.columns.findIndex(({ name }) => name === keyName));
  const unreadColumns = table.columns.map(({ policy }) => policy === 'lazy');
  if (keyIndexes.length === 0 || !account.reader) return renderResultSet(result, undefined, unreadColumns);
  return renderResultSet(result, (row) => {
    const key = keyIndexes.map((index) => (result.columns?.[index].number && /^[1-9]\d*$/.test(row[index] ?? '') ? parseJSON(row[index] ?? '') : row[index]));
    const rowName = { database: table.database, table_name: table.name, row_key: key };
    return renderLink(buildURL('row', { ...getRowParameters(rowName), branch }), 'Timeline');
  }, unreadColumns);
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderTableView({ parameters, signal }) {
  const { database, name, branch, search, column } = parameters;
  markStaleAfterCommit({ parameters, signal });
  const table = findTable(await listTables(branch, signal), { database, table_name: name });
  if (!table) throw new Error(`Table ${name} does not exist, or your account may not read it.`);
  const [sql, page] = [buildSelectStatement(table, parameters), buildPageClauses(table, parameters)];
  const result = await runQuery(parameters, buildSelectStatement(table, parameters, page), signal);
  const rows = (page.isReversed ? result.rows?.reverse() : result.rows) ?? [];
  // The rows of this page were deleted since its link was shown.
  if (rows.length === 0 && (page.condition || parseOffset(parameters) > 0)) location.replace(buildPageURL({ last: !page.isReversed }));
  const offset = await loadOffset(table, { parameters, signal }, rows);
  const lazyNames = table.columns.filter(({ policy }) => policy === 'lazy').map((lazy) => lazy.name);
  const columnCount = table.columns.length;
  const range = `${(offset + 1).toLocaleString()}–${(offset + rows.length).toLocaleString()}`;
  return [
    renderHeader(formatTableName(database, name), [formatCount(table.row_count, 'row'), branch && ` on branch ${branch}`, table.local && ', node-local'],
      !branch && !table.local && table.row_count === 0 && canCall('mesh_set_local') && renderLocalButton(table),
      account.reader && renderLink(buildURL('history', { table: formatTableName(database, name), branch }), 'View its history', 'button'),
      search
        ? renderDownloadButton(`${name}-matches.csv`, { database, branch, sql }, 'Download CSV of the matches')
        : renderDownloadButton(`${name}.csv`, { database, branch, sql })),
    renderFilterForm(
      renderField('Rows that contain', createElement('input', { name: 'search', type: 'search', value: search, maxlength: maxSearchLength })),
      renderField('In column', renderSelect('column', [['', 'Any column'], ...table.columns.map((option) => [option.name, option.name])], column)),
      renderField('Match', renderSelect('match', [['', 'Part of a value'], ['exact', 'The exact value']], parameters.match)),
      renderSubmitButton('Search', '')),
    search && !column && lazyNames.length > 0
      && createElement('p', 'muted', `Not searched: ${lazyNames.join(', ')}. Select such a column to download and search its values.`),
    rows.length === 0 ? renderEmptyState('No rows', search ? 'No row contains all of these words.' : 'There are no rows to show.') : [
      renderRows(table, { ...result, columns: result.columns?.slice(0, columnCount), rows: rows.map((row) => row.slice(0, columnCount)) }, branch),
      renderPagination(search ? `Matches ${range}` : `${range} of ${table.row_count.toLocaleString()}`,
        listPageLinks(table, parameters, rows, result.truncated ?? false, offset)),
    ],
    renderPolicies(table, !branch && canCall('mesh_set_policy')),
  ];
}
