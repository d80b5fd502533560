// Divides a table's rows into pages. A page continues at a key, since an insertion or deletion moves every later offset.

import { parseOffset } from '../components.js';
import { modifyURL } from '../navigation.js';
import { quoteIdentifier, quoteStoredValue } from '../sql.js';

export const pageSize = 50;

/** The column that the request option hidden_keys adds to a table without a primary key. @type {TableColumn} */
const hiddenKeyColumn = { name: 'mesh_row_id', type: 'binary(16)' };

/** @param {Table} table */
function listKeyColumns(table) {
  return table.primary_key.length > 0 ? table.primary_key.flatMap((keyName) => table.columns.filter(({ name }) => name === keyName)) : [hiddenKeyColumn];
}

/** Reports whether the column sorts by the ordinals of its members, and not by its text. @param {TableColumn} column */
function isSortedByOrdinal({ type }) {
  return /^(enum|set)\b/i.test(type);
}

/** @param {TableColumn[]} columns @param {string} operator @param {Scalar[]} key @returns {string} */
function buildKeyCondition([column, ...laterColumns], operator, [value, ...laterValues]) {
  const [name, bound] = [quoteIdentifier(column.name), isSortedByOrdinal(column) ? BigInt(String(value)) : quoteStoredValue(column, value)];
  if (laterColumns.length === 0) return `${name} ${operator} ${bound}`;
  return `${name} ${operator}= ${bound} AND (${name} ${operator} ${bound} OR ${buildKeyCondition(laterColumns, operator, laterValues)})`;
}

/**
 * Returns the clauses that select a page and one more row. The last page, and one that ends at a key, is read backwards.
 * `keyExpressions` must follow the table's columns in the select list.
 * @param {Table} table @param {Record<string, string>} parameters
 */
export function buildPageClauses(table, parameters) {
  const columns = listKeyColumns(table);
  const boundKey = parameters.after_key || parameters.before_key;
  const isReversed = Boolean(boundKey || parameters.last) && !parameters.after_key;
  return {
    isReversed,
    keyExpressions: columns.map((column) => (isSortedByOrdinal(column) ? `CAST(${quoteIdentifier(column.name)} AS UNSIGNED)` : quoteIdentifier(column.name))),
    condition: boundKey && buildKeyCondition(columns, isReversed ? '<' : '>', JSON.parse(boundKey)),
    order: columns.map(({ name }) => quoteIdentifier(name) + (isReversed ? ' DESC' : '')),
    limit: `LIMIT ${pageSize + 1} OFFSET ${boundKey || isReversed ? 0 : parseOffset(parameters)}`,
  };
}

/**
 * Returns the condition for the rows before or after a row of a page.
 * @param {Table} table @param {'<' | '>'} operator @param {(string | null)[]} row
 */
export function buildPositionCondition(table, operator, row) {
  return buildKeyCondition(listKeyColumns(table), operator, row.slice(table.columns.length));
}

/** @param {import('../navigation.js').Parameters} changes */
export function buildPageURL(changes) {
  return modifyURL({ after_key: '', before_key: '', last: false, offset: 0, ...changes });
}

/**
 * @param {Table} table @param {Record<string, string>} parameters @param {(string | null)[][]} rows In the order of their keys.
 * @param {boolean} hasMoreRows In the direction in which the page was read.
 * @param {number} offset Of the first row.
 * @returns {[string, string | false][]}
 */
export function listPageLinks(table, parameters, rows, hasMoreRows, offset) {
  /** @param {(string | null)[] | undefined} row */
  const encodeKey = (row) => row && JSON.stringify(row.slice(table.columns.length));
  const { isReversed, condition } = buildPageClauses(table, parameters);
  const hasPrevious = isReversed ? hasMoreRows : Boolean(condition) || offset > 0;
  const hasNext = isReversed ? Boolean(condition) : hasMoreRows;
  /** @type {[string, string | false][]} */
  const links = [
    ['First', hasPrevious && buildPageURL({})],
    ['Previous', hasPrevious && buildPageURL({ offset: Math.max(0, offset - pageSize), before_key: encodeKey(rows[0]) })],
    ['Next', hasNext && buildPageURL({ offset: offset + rows.length, after_key: encodeKey(rows.at(-1)) })],
  ];
  // Counting the matches of a search would scan the whole table.
  return parameters.search ? links : [...links, ['Last', hasNext && buildPageURL({ last: true })]];
}
