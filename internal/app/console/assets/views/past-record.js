// A row and its descendants as this node showed them at an earlier time. It reads with AS OF, so the account's privileges apply.

import { APIError, callAPI } from '../api.js';
import { loadInto, renderError, renderField, renderFilterForm, renderLink, renderNotice, renderSubmitButton } from '../components.js';
import { createElement } from '../dom.js';
import { formatTableName, formatTime } from '../format.js';
import { modifyURL } from '../navigation.js';
import { renderResultSet } from '../records.js';
import { findTable } from '../row-loader.js';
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
 * @param {Set<string>} ancestors The rows through which those were found, as JSON of table and key. They end a cycle of references.
 * @param {Table[]} tables @param {ViewContext} context
 * @returns {Promise<Content>}
 */
async function loadPastRows(table, conditions, ancestors, tables, context) {
  try {
    const { result, lazyNames } = await readPastRows(table, conditions.join(' OR '), context);
    const { columns = [] } = result;
    /** @param {NonNullable<StatementResult['rows']>[number]} row */
    const getKey = (row) => table.primary_key.map((keyName) => row[columns.findIndex(({ name }) => name === keyName)]);
    /** @param {Parameters<typeof getKey>[0]} row */
    const identifyRow = (row) => JSON.stringify([table.database, table.name, getKey(row)]);
    const rows = (result.rows ?? []).filter((row) => !ancestors.has(identifyRow(row)));
    if (rows.length === 0) return ancestors.size === 0 && createElement('p', 'muted', 'This node had no row with this key then.');
    const missingKeyName = table.primary_key.find((keyName) => !columns.some(({ name }) => name === keyName));
    const [keys, childAncestors] = [missingKeyName ? [] : rows.map(getKey), new Set([...ancestors, ...rows.map(identifyRow)])];
    return [
      createElement('h3', '', formatTableName(table.database, table.name)), renderResultSet({ ...result, rows }),
      lazyNames.length > 0 && createElement('p', 'muted', `Not loaded here: ${lazyNames.join(', ')}. A row’s timeline has them.`),
      missingKeyName && renderNotice('warning', `No key column was named ${missingKeyName} then, so the descendants of these rows are not shown.`),
      result.truncated && renderNotice('warning', `Only the first ${maxRowCount} rows, and their descendants, are shown.`),
      await Promise.all(tables.filter((child) => !child.local).map((child) => {
        const childConditions = child.references.filter((reference) => findTable(tables, reference) === table)
          .flatMap((reference) => keys.map((key) => buildEqualityCondition(child, reference.columns, key)));
        return childConditions.length > 0 && loadPastRows(child, childConditions, childAncestors, tables, context);
      })),
    ];
  } catch (error) {
    return renderReadFailure(table, error);
  }
}

/** Returns the date picker, and the record if the parameter `as_of` has a local time. @param {RowName} row @param {Table[]} tables @param {ViewContext} context */
export function renderPastRecord(row, tables, context) {
  const [table, time] = [findTable(tables, row), context.parameters.as_of];
  if (!table || table.local || table.primary_key.length === 0) return null;
  const record = createElement('div', 'card padded stack compact');
  if (time) {
    loadInto(record, async () => [
      createElement('h2', '', `The row with this key, as this node showed it on ${formatTime(time)}`),
      await loadPastRows(table, [buildEqualityCondition(table, table.primary_key, row.row_key)], new Set(), tables, context),
    ]);
  }
  return createElement('section', 'stack compact past-record',
    renderFilterForm(renderField('Show the record as of', createElement('input', { name: 'as_of', type: 'datetime-local', step: 'any', required: true, value: time })),
      renderSubmitButton('Show', ''), time && renderLink(modifyURL({ as_of: '' }), 'Hide', 'button')),
    time && record);
}
