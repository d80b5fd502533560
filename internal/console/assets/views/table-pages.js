// Divides a table's rows into pages. A page continues at a key, since an insertion or deletion moves every later offset.

import { getLastOffset, parseOffset } from '../components.js';
import { modifyURL } from '../navigation.js';
import { quoteIdentifier, quoteValue } from '../sql.js';

export const pageSize = 50;

/** Returns no columns if the text of a key does not compare in the key's order. @param {Table} table */
function listPagedColumns(table) {
  const columns = table.primary_key.flatMap((keyName) => table.columns.filter(({ name }) => name === keyName));
  return columns.some(({ type }) => /^(enum|set|bit|float|double)\b/i.test(type)) ? [] : columns;
}

/** @param {TableColumn[]} columns @param {string} operator @param {Scalar[]} key @returns {string} */
function buildKeyCondition([column, ...laterColumns], operator, [value, ...laterValues]) {
  const [name, bound] = [quoteIdentifier(column.name), quoteValue(column, value)];
  if (laterColumns.length === 0) return `${name} ${operator} ${bound}`;
  return `${name} ${operator}= ${bound} AND (${name} ${operator} ${bound} OR ${buildKeyCondition(laterColumns, operator, laterValues)})`;
}

/**
 * Returns the clauses that select a page and one more row. A page that ends at a key is read backwards.
 * @param {Table} table @param {Record<string, string>} parameters
 */
export function buildPageClauses(table, parameters) {
  const columns = listPagedColumns(table);
  const boundKey = columns.length > 0 && (parameters.after_key || parameters.before_key);
  const isReversed = Boolean(boundKey) && !parameters.after_key;
  return {
    isReversed,
    condition: boundKey && buildKeyCondition(columns, isReversed ? '<' : '>', JSON.parse(boundKey)),
    limit: `LIMIT ${pageSize + 1} OFFSET ${boundKey ? 0 : parseOffset(parameters)}`,
  };
}

/**
 * @param {Table} table @param {Record<string, string>} parameters @param {(string | null)[][]} rows In the order of their keys.
 * @param {boolean} hasMoreRows In the direction in which the page was read.
 * @returns {[string, string | false][]}
 */
export function listPageLinks(table, parameters, rows, hasMoreRows) {
  const [offset, columns] = [parseOffset(parameters), listPagedColumns(table)];
  /** @param {(string | null)[] | undefined} row */
  const encodeKey = (row) => row && columns.length > 0 && JSON.stringify(columns.map((column) => row[table.columns.indexOf(column)]));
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
