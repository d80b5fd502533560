// Loads the values that identify a row to a person, which its key does not.

import { loadRowHistory } from './api.js';
import { formatRowName } from './format.js';
import { getRowParameters } from './records.js';

/**
 * @typedef {object} RowDescription
 * @property {[string, Scalar][]} values In column order. A deleted row has its last values.
 * @property {boolean} isShown
 * @property {string} label Such as a patient's name. It can be empty.
 * @property {string} title The table, the key and the label.
 */
/** @typedef {RowName & RowDescription} DescribedRow */
/** @typedef {(row: RowName) => Promise<DescribedRow>} RowLoader */

const maxLabelLength = 60;
const maxLabelColumnCount = 3;

/** @param {Table[]} tables @param {TableName} tableName */
export function findTable(tables, tableName) {
  return tables.find(({ database, name }) => database === tableName.database && name === tableName.table_name);
}

/** Returns the foreign keys from `child` to `parent`. @param {Table} child @param {Table} parent */
export function listReferences(child, parent) {
  return [...child.references, ...(child.unique_references ?? [])].filter((reference) => findTable([parent], reference));
}

/**
 * Returns the values that the deletion of a row removed. A later deletion that only confirms it has just the edits that it discards.
 * @param {RowHistory} row
 */
function collectLastValues({ versions }) {
  const deletion = versions.find(({ action, outcome, pending, other_row_id: otherRowID }) => action === 'delete' && !outcome && !pending && !otherRowID);
  return new Map(deletion?.columns.filter((cell) => !cell.name_reused).map(({ column, before }) => [column, before ?? null]));
}

/** @param {TableColumn[]} columns */
export function listNameColumns(columns) {
  return columns.filter(({ name, type }) => /^\w*(char|text)\b/i.test(type) && /name|label|title/i.test(name));
}

/**
 * The label is taken from the text columns that are called a name, or else from the first text column. If those are empty or
 * not retained, no other column stands in for them.
 * @param {RowHistory} row @param {Table[]} tables
 * @returns {DescribedRow}
 */
export function describeRow(row, tables) {
  const { columns = [], primary_key: keyColumns = [] } = findTable(tables, row) ?? {};
  const cells = row.values ? new Map(Object.entries(row.values)) : collectLastValues(row);
  const textColumns = columns.filter(({ name, type }) => /^\w*(char|text)\b/i.test(type) && !keyColumns.includes(name));
  const nameColumns = listNameColumns(textColumns);
  const text = (nameColumns.length > 0 ? nameColumns : textColumns.slice(0, 1))
    .map(({ name }) => cells.get(name)).filter(Boolean).slice(0, maxLabelColumnCount).join(' ');
  const label = text.length > maxLabelLength ? `${text.slice(0, maxLabelLength)}…` : text;
  return {
    database: row.database, table_name: row.table_name, row_key: row.row_key, row_id: row.row_id, isShown: Boolean(row.values), label,
    title: label ? `${formatRowName(row)} (${label})` : formatRowName(row),
    values: columns.map(({ name }) => [name, cells.get(name) ?? null]),
  };
}

/** @param {RowName} row */
export function describeKey(row) {
  return describeRow({ ...row, values: null, versions: [] }, []);
}

/**
 * Returns a function that reads each row once. A row that cannot be read has only its key.
 * @param {Table[]} tables @param {AbortSignal} [signal] @param {string} [branch]
 * @returns {RowLoader}
 */
export function createRowLoader(tables, signal, branch) {
  /** @type {Map<string, Promise<DescribedRow>>} */
  const rows = new Map();
  return (row) => {
    const query = { ...getRowParameters(row), branch };
    const described = rows.get(JSON.stringify(query)) ?? loadRowHistory(query, signal)
      .then((loaded) => ({ ...describeRow(loaded, tables), conflict: row.conflict }), () => describeKey(row));
    rows.set(JSON.stringify(query), described);
    return described;
  };
}
