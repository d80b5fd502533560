// Divides a table's rows into pages. A page continues at a key, since an insertion or deletion moves every later offset.

import { getLastOffset, parseOffset } from '../components.js';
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
 * Returns the clauses that select a page and one more row. A page that ends at a key is read backwards.
 * `keyExpressions` must follow the table's columns in the select list.
 * @param {Table} table @param {Record<string, string>} parameters
 */
export function buildPageClauses(table, parameters) {
  const columns = listKeyColumns(table);
  const boundKey = parameters.after_key || parameters.before_key;
  const isReversed = Boolean(boundKey) && !parameters.after_key;
  return {
    isReversed,
    keyExpressions: columns.map((column) => (isSortedByOrdinal(column) ? `CAST(${quoteIdentifier(column.name)} AS UNSIGNED)` : quoteIdentifier(column.name))),
    condition: boundKey && buildKeyCondition(columns, isReversed ? '<' : '>', JSON.parse(boundKey)),
    order: columns.map(({ name }) => quoteIdentifier(name) + (isReversed ? ' DESC' : '')),
    limit: `LIMIT ${pageSize + 1} OFFSET ${boundKey ? 0 : parseOffset(parameters)}`,
  };
}

/**
 * @param {Table} table @param {Record<string, string>} parameters @param {(string | null)[][]} rows In the order of their keys.
 * @param {boolean} hasMoreRows In the direction in which the page was read.
 * @returns {[string, string | false][]}
 */
export function listPageLinks(table, parameters, rows, hasMoreRows) {
  const offset = parseOffset(parameters);
  /** @param {(string | null)[] | undefined} row */
  const encodeKey = (row) => row && JSON.stringify(row.slice(table.columns.length));
  /** @param {import('../navigation.js').Parameters} changes */
  const buildPageURL = (changes) => modifyURL({ after_key: '', before_key: '', ...changes });
  const { isReversed, condition } = buildPageClauses(table, parameters);
  const hasPrevious = isReversed ? hasMoreRows : Boolean(condition) || offset > 0;
  const hasNext = isReversed || hasMoreRows;
  /** @type {[string, string | false][]} */
  const links = [
    ['First', hasPrevious && buildPageURL({ offset: 0 })],
    ['Previous', hasPrevious && buildPageURL({ offset: Math.max(0, offset - pageSize), before_key: encodeKey(rows[0]) })],
    ['Next', hasNext && buildPageURL({ offset: offset + rows.length, after_key: encodeKey(rows.at(-1)) })],
  ];
  // Counting the matches of a search would scan the whole table.
  return parameters.search ? links : [...links, ['Last', hasNext && buildPageURL({ offset: getLastOffset(pageSize, table.row_count) })]];
}
