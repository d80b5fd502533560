// Finds rows by a name, or by a key as the console prints it, and links to their history.

import { callAPI, loadRowHistory, recoverFromStatus } from '../api.js';
import { renderLink } from '../components.js';
import { createElement } from '../dom.js';
import { formatTableName } from '../format.js';
import { buildURL } from '../navigation.js';
import { getRowParameters, renderLabelledRowLink } from '../records.js';
import { createRowLoader, listNameColumns } from '../row-loader.js';
import { buildSearchCondition, quoteIdentifier } from '../sql.js';

const maxRowCountPerTable = 20;

/** @param {Table} table @param {import('../navigation.js').ViewContext} context @returns {Promise<Scalar[][]>} */
async function findKeys(table, { parameters: { search, branch }, signal }) {
  const [, searchedTable, keyText] = /^(.*?)\s*#(.+)$/.exec(search) ?? [];
  const tableName = formatTableName(table.database, table.name);
  if (keyText) {
    const key = table.primary_key.length > 1 ? keyText.split(', ') : [keyText];
    if ((searchedTable && searchedTable !== tableName) || key.length !== table.primary_key.length) return [];
    return loadRowHistory({ table: tableName, row_key: JSON.stringify(key), branch }, signal)
      .then((row) => [row.row_key]).catch(recoverFromStatus(404, [])).catch(recoverFromStatus(400, [])).catch(recoverFromStatus(409, []));
  }
  const columns = listNameColumns(table.columns).filter(({ policy }) => policy !== 'lazy');
  if (columns.length === 0 || table.primary_key.length === 0) return [];
  const sql = `SELECT ${table.primary_key.map(quoteIdentifier).join(', ')} FROM ${quoteIdentifier(table.name)}
    WHERE ${buildSearchCondition(columns, search)} LIMIT ${maxRowCountPerTable}`;
  return (await callAPI('POST', '/query', { body: { database: table.database, branch, sql, read_only: true }, signal })).results[0].rows ?? [];
}

/** @param {Table[]} tables @param {import('../navigation.js').ViewContext} context */
export async function loadRowMatches(tables, context) {
  const { branch } = context.parameters;
  const loadRow = createRowLoader(tables, context.signal, branch);
  const rows = (await Promise.all(tables.filter(({ local }) => !local).map(async (table) =>
    (await findKeys(table, context)).map((key) => ({ database: table.database, table_name: table.name, row_key: key }))))).flat();
  return createElement('section', 'card padded stack compact row-matches',
    createElement('h2', '', rows.length > 0 ? 'Matching rows' : 'No row matches'),
    rows.map((row) => createElement('p', '', renderLabelledRowLink(row, loadRow, branch), ' · ',
      renderLink(buildURL('history', { ...context.parameters, ...getRowParameters(row), search: '' }), 'Its commits'))),
    createElement('p', 'muted', `A name finds up to ${maxRowCountPerTable} current rows of each table. A key, such as #7002, also finds deleted rows.`));
}
