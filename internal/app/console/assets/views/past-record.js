// A row and its descendants as this node showed them at an earlier time. It reads with AS OF, so the account's privileges apply.

import { APIError, callAPI } from '../api.js';
import { loadInto, renderError, renderField, renderFilterForm, renderLink, renderNotice, renderSubmitButton } from '../components.js';
import { createElement } from '../dom.js';
import { formatTableName, formatTime } from '../format.js';
import { modifyURL } from '../navigation.js';
import { renderResultSet } from '../records.js';
import { findTable, listReferences } from '../row-loader.js';
import { buildEqualityCondition, quoteIdentifier, quoteText } from '../sql.js';

/** @import { ViewContext } from '../navigation.js' */

const maxRowCount = 500;
const unknownTableCode = 1146;

/**
 * It omits the lazy columns, whose values can need a download.
 * @param {Table} table @param {string} condition @param {ViewContext} context
 */
async function readPastRows(table, condition, { parameters, signal }) {
  const source = `FROM ${quoteIdentifier(table.name)} AS OF ${quoteText(new Date(parameters.as_of).toISOString())}`;
  /** @param {string} sql @returns {Promise<StatementResult>} */
  const runQuery = async (sql) =>
    (await callAPI('POST', '/query', { body: { database: table.database, branch: parameters.branch, sql, limit: maxRowCount, read_only: true }, signal })).results[0];
  const lazyNames = table.columns.filter(({ policy }) => policy === 'lazy').map(({ name }) => name);
  const selected = lazyNames.length === 0 ? '*' : (await runQuery(`SELECT * ${source} LIMIT 0`)).columns
    ?.filter(({ name }) => !lazyNames.includes(name)).map(({ name }) => quoteIdentifier(name)).join(', ');
  return { result: await runQuery(`SELECT ${selected} ${source} WHERE ${condition}`), lazyNames };
}

/** @param {Table} table @param {unknown} error */
function renderReadFailure(table, error) {
  const tableName = formatTableName(table.database, table.name);
  if (error instanceof APIError && error.details.sql_code === unknownTableCode) return createElement('p', 'muted', `No table was named ${tableName} then.`);
  // The node repeats the statement's time in UTC.
  const reason = error instanceof Error ? error.message.replace(/^.*?AS OF "[^"]*": /, '') : error;
  return renderError(`The rows of ${tableName} cannot be shown for that time: ${reason}`);
}

/**
 * @param {Table} table @param {string[]} conditions A row must satisfy one.
 * @param {Set<string>} shownRows JSON of the table and values of each row that the record shows. Several references, or a cycle, can lead to a row.
 * @param {Table[]} tables @param {ViewContext} context
 * @returns {Promise<Content>}
 */
async function loadPastRows(table, conditions, shownRows, tables, context) {
  try {
    const { result, lazyNames } = await readPastRows(table, conditions.join(' OR '), context);
    const { columns = [] } = result;
    /** @param {(string | null)[]} row */
    const identifyRow = (row) => JSON.stringify([table.database, table.name, row]);
    const rows = (result.rows ?? []).filter((row) => !shownRows.has(identifyRow(row)));
    if (rows.length === 0) return shownRows.size === 0 && createElement('p', 'muted', 'This node had no row with this key then.');
    for (const row of rows) shownRows.add(identifyRow(row));
    /** @param {string} columnName */
    const findPosition = (columnName) => columns.findIndex(({ name }) => name === columnName);
    /** @param {Table} child @param {Reference} reference */
    const listConditions = (child, reference) => rows.map((row) => reference.parent_columns.map((name) => row[findPosition(name)] ?? null))
      .filter((values) => !values.includes(null)).map((values) => buildEqualityCondition(child, reference.columns, values));
    const children = tables.filter((child) => !child.local);
    const missingKeyName = children.flatMap((child) => listReferences(child, table))
      .flatMap((reference) => reference.parent_columns).find((name) => findPosition(name) < 0);
    return [
      createElement('h3', '', formatTableName(table.database, table.name)), renderResultSet({ ...result, rows }),
      lazyNames.length > 0 && createElement('p', 'muted', `Not loaded here: ${lazyNames.join(', ')}. A row’s timeline has them.`),
      missingKeyName && renderNotice('warning', `No key column was named ${missingKeyName} then, so the rows that refer to it are not shown.`),
      table.former_children
        && renderNotice('warning', `This omits rows of ${table.former_children.join(', ')} that referred to these by a foreign key that has been dropped.`),
      result.truncated && renderNotice('warning', `Only the first ${maxRowCount} rows, and their descendants, are shown.`),
      await Promise.all(children.map((child) => {
        const childConditions = listReferences(child, table).flatMap((reference) => listConditions(child, reference));
        return childConditions.length > 0 && loadPastRows(child, childConditions, shownRows, tables, context);
      })),
    ];
  } catch (error) {
    return renderReadFailure(table, error);
  }
}

/** Undoes the key updates that this node received after `time`. @param {RowHistory} row @param {Table} table @param {string} time */
function findPastKey({ row_key: key, versions }, table, time) {
  const laterCells = versions.filter(({ action, commit }) => action === 'update' && Date.parse(commit.arrival_time ?? commit.time ?? '') > Date.parse(time))
    .flatMap(({ columns }) => columns).filter((cell) => !cell.pending && !cell.name_reused);
  return table.primary_key.map((name, index) => laterCells.findLast(({ column }) => column === name)?.before ?? key[index]);
}

/** Returns the date picker, and the record if the parameter `as_of` has a local time. @param {RowHistory} row @param {Table[]} tables @param {ViewContext} context */
export function renderPastRecord(row, tables, context) {
  const [table, time] = [findTable(tables, row), context.parameters.as_of];
  if (!table || table.local || table.primary_key.length === 0) return null;
  const record = createElement('div', 'card padded stack compact');
  if (time) {
    const key = findPastKey(row, table, time);
    const keyName = key.join() === row.row_key.join() ? 'this key' : `its earlier key #${key.join(', ')}`;
    loadInto(record, async () => [
      createElement('h2', '', `The row with ${keyName}, as this node showed it on ${formatTime(time)}`),
      await loadPastRows(table, [buildEqualityCondition(table, table.primary_key, key)], new Set(), tables, context),
    ]);
  }
  return createElement('section', 'stack compact past-record',
    renderFilterForm(renderField('Show the record as of', createElement('input', { name: 'as_of', type: 'datetime-local', step: 'any', required: true, value: time })),
      renderSubmitButton('Show', ''), time && renderLink(modifyURL({ as_of: '' }), 'Hide', 'button')),
    time && record);
}
