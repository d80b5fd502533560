// A row and its descendants as this node showed them at an earlier time. It reads with AS OF, so the account's privileges apply.

import { callAPI } from '../api.js';
import { loadInto, renderError, renderField, renderFilterForm, renderLink, renderNotice, renderSubmitButton } from '../components.js';
import { createElement } from '../dom.js';
import { formatTableName, formatTime } from '../format.js';
import { modifyURL } from '../navigation.js';
import { getRowParameters, renderLabelledRowLink, renderResultSet } from '../records.js';
import { createRowLoader, findTable, listReferences } from '../row-loader.js';
import { buildEqualityCondition, quoteIdentifier, quoteText } from '../sql.js';

/** @import { ViewContext } from '../navigation.js' */

const maxRowCount = 500;

/**
 * It omits the lazy columns, whose values can need a download.
 * @param {Table} table @param {string} condition @param {ViewContext} context
 */
async function readPastRows(table, condition, { parameters, signal }) {
  const source = `FROM ${quoteIdentifier(table.name)} AS OF ${quoteText(new Date(parameters.as_of).toISOString())}`;
  const lazyNames = table.columns.filter(({ policy }) => policy === 'lazy').map(({ name }) => name);
  const selected = table.columns.filter(({ name }) => !lazyNames.includes(name)).map(({ name }) => quoteIdentifier(name)).join(', ');
  const sql = `SELECT ${selected} ${source} WHERE ${condition}`;
  /** @type {{results: StatementResult[]}} */
  const { results } = await callAPI('POST', '/query', { body: { database: table.database, branch: parameters.branch, sql, limit: maxRowCount, read_only: true }, signal });
  return { result: results[0], lazyNames };
}

/** @param {string} tableName @param {unknown} error */
function renderReadFailure(tableName, error) {
  // The node repeats the statement's time in UTC.
  const reason = error instanceof Error ? error.message.replace(/^.*?AS OF "[^"]*": /, '') : error;
  return renderError(`The rows of ${tableName} cannot be shown for that time: ${reason}`);
}

/**
 * @param {Table} table @param {string[]} conditions A row must satisfy one.
 * @param {Set<string>} shownRows JSON of the table and values of each row that the record shows. Several references, or a cycle, can lead to a row.
 * @param {Table[]} tables As they were defined then. @param {ViewContext} context
 * @returns {Promise<Content>}
 */
async function loadPastRows(table, conditions, shownRows, tables, context) {
  try {
    const { result, lazyNames } = await readPastRows(table, conditions.join(' OR '), context);
    const { columns = [] } = result;
    /** @param {(string | null)[]} row */
    const identifyRow = (row) => JSON.stringify([table.database, table.name, row]);
    const rows = (result.rows ?? []).filter((row) => !shownRows.has(identifyRow(row)));
    if (rows.length === 0) return null;
    for (const row of rows) shownRows.add(identifyRow(row));
    /** @param {string} columnName */
    const findPosition = (columnName) => columns.findIndex(({ name }) => name === columnName);
    /** @param {Table} child @param {Reference} reference */
    const listConditions = (child, reference) => rows.map((row) => reference.parent_columns.map((name) => row[findPosition(name)] ?? null))
      .filter((values) => !values.includes(null)).map((values) => buildEqualityCondition(child, reference.columns, values));
    return [
      createElement('h3', '', formatTableName(table.database, table.name)), renderResultSet({ ...result, rows }),
      lazyNames.length > 0 && createElement('p', 'muted', `Not loaded here: ${lazyNames.join(', ')}. A row’s timeline has them.`),
      table.former_children
        && renderNotice('warning', `This omits rows of ${table.former_children.join(', ')} that referred to these by a foreign key that has been dropped.`),
      result.truncated && renderNotice('warning', `Only the first ${maxRowCount} rows, and their descendants, are shown.`),
      await Promise.all(tables.map((child) => {
        const childConditions = listReferences(child, table).flatMap((reference) => listConditions(child, reference));
        return childConditions.length > 0 && loadPastRows(child, childConditions, shownRows, tables, context);
      })),
    ];
  } catch (error) {
    return renderReadFailure(formatTableName(table.database, table.name), error);
  }
}

/** The node finds the row by its ID, because its key can have been another row's. @param {RowName} row @param {Table[]} tables @param {ViewContext} context */
async function loadPastRecord(row, tables, context) {
  const { parameters: { as_of: time, branch }, signal } = context;
  try {
    /** @type {PastRow} */
    const past = await callAPI('GET', '/past-row', { query: { ...getRowParameters(row), branch, as_of: new Date(time).toISOString() }, signal });
    const table = past.row && findTable(past.tables, past.row);
    if (!past.row || !table) {
      return [
        createElement('p', '', `This node did not show this row on ${formatTime(time)}.`),
        past.key_holder && renderNotice('warning', 'Its key then belonged to another row: ',
          renderLabelledRowLink({ ...row, ...past.key_holder, table_name: row.table_name }, createRowLoader(tables, signal, branch), branch)),
      ];
    }
    const key = past.row.row_key;
    const keyName = key.join() === row.row_key.join() ? '' : `, with its earlier key #${key.join(', ')}`;
    return [
      createElement('h2', '', `This row${keyName}, as this node showed it on ${formatTime(time)}`),
      await loadPastRows(table, [buildEqualityCondition(table, table.primary_key, key)], new Set(), past.tables, context),
    ];
  } catch (error) {
    return renderReadFailure(formatTableName(row.database, row.table_name), error);
  }
}

/** Returns the date picker, and the record if the parameter `as_of` has a local time. @param {RowHistory} row @param {Table[]} tables @param {ViewContext} context */
export function renderPastRecord(row, tables, context) {
  const [table, time] = [findTable(tables, row), context.parameters.as_of];
  if (!table || table.local || table.primary_key.length === 0) return null;
  const record = createElement('div', 'card padded stack compact');
  if (time) loadInto(record, () => loadPastRecord(row, tables, context));
  return createElement('section', 'stack compact past-record',
    renderFilterForm(renderField('Show the record as of', createElement('input', { name: 'as_of', type: 'datetime-local', step: 'any', required: true, value: time })),
      renderSubmitButton('Show', ''), time && renderLink(modifyURL({ as_of: '' }), 'Hide', 'button')),
    time && record);
}
