// The dialog that corrects the values with which a row breaks a UNIQUE, CHECK or NOT NULL constraint.

import { APIError, callAPI } from '../api.js';
import { renderField, renderNotice, showToast } from '../components.js';
import { confirmAction, renderMessageField } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatRowName } from '../format.js';
import { reloadView } from '../navigation.js';
import { describeDuplicate } from '../refusals.js';
import { quoteIdentifier, quoteStoredValue, quoteText, quoteValue } from '../sql.js';

/**
 * Refuses text that SQL would round or shorten, or read as another date or as the ordinal of a member.
 * @param {TableColumn} column @param {string} text
 */
export function checkTypedValue({ name, type }, text) {
  const [, baseType, precision = '0', scale] = /^(\w+)(?:\((\d+)(?:, ?(\d+))?\))?/.exec(type.toLowerCase()) ?? [];
  /** @param {string} digitCount */
  const buildFraction = (digitCount) => `(\\.\\d{0,${digitCount}}0*)?`;
  const [date, time] = ['\\d{4}-\\d\\d-\\d\\d', `\\d\\d:\\d\\d(:\\d\\d${buildFraction(precision)})?`];
  /** @type {[boolean, string, string][]} */
  const formats = [
    [/int$|^bit$/.test(baseType), '-?\\d+', 'a whole number'],
    [baseType === 'decimal' || scale !== undefined, `-?\\d+${buildFraction(scale ?? '0')}`, `a number with at most ${scale ?? 0} decimal places`],
    [baseType === 'year', '\\d{4}', 'a year as YYYY'],
    [baseType === 'date', date, 'a date as YYYY-MM-DD'],
    [baseType === 'time', `-?\\d?${time}`, 'a time as hh:mm:ss'],
    [baseType === 'datetime' || baseType === 'timestamp', `${date}( ${time})?`, 'a date and time as YYYY-MM-DD hh:mm:ss'],
  ];
  const [, pattern, description] = formats.find(([applies]) => applies) ?? [];
  if (text && pattern && !new RegExp(`^${pattern}$`).test(text)) throw new Error(`The value of ${name} must be ${description}.`);
  if (/int$|^(bit|decimal|float|double)$/.test(baseType) && /^-?0\d/.test(text)) {
    throw new Error(`The column ${name} holds a number, so it cannot keep a leading zero. Type the value without it.`);
  }
  if (['enum', 'set'].includes(baseType) && !Number.isNaN(Number(text)) && text && !type.includes(`'${text}'`)) {
    throw new Error(`The value of ${name} must be a member of ${type}.`);
  }
}

/** Refuses a correction that nobody could see. @param {TableColumn} column @param {string} text @param {string} previousText */
function checkVisibleChange({ name }, text, previousText) {
  if (/^[\s\p{Cf}]|[\s\p{Cf}]$/u.test(text)) throw new Error(`The value of ${name} must not start or end with a space.`);
  /** @param {string} typedText */
  const normalizeText = (typedText) => typedText.normalize().replace(/\p{Cf}/gu, '').replace(/\s+/g, ' ');
  if (text.length >= previousText.length && normalizeText(text) === normalizeText(previousText)) {
    throw new Error(`The value of ${name} differs only in spaces or invisible characters, which corrects nothing.`);
  }
}

/**
 * Returns the error for an UPDATE that SQL has refused as a duplicate. It names the other row if the account can find it.
 * @param {Table} table @param {Map<string, string>} literals The row's new values, by column.
 */
async function createDuplicateError(table, literals) {
  const conditions = [...literals].map(([name, literal]) => `${quoteIdentifier(name)} = ${literal}`);
  const sql = `SELECT ${table.primary_key.map(quoteIdentifier).join(', ')} FROM ${quoteIdentifier(table.name)} WHERE ${conditions.join(' AND ')} LIMIT 1`;
  /** @type {{results: StatementResult[]}} */
  const { results: [{ rows: [key] = [] }] } = await callAPI('POST', '/query', { body: { database: table.database, sql, read_only: true } });
  const description = await describeDuplicate(key && { database: table.database, table_name: table.name, row_key: key }, [...literals.keys()]);
  return new Error(`${description} Nothing was saved.`);
}

const duplicateEntryCode = 1062;

/** @type {Record<string, string>} */
const childEffects = { CASCADE: 'will get the new value too', 'SET NULL': 'will lose that reference' };

/** Describes what a change of `columnNames` does to the rows that refer to them. @param {Table} table @param {string[]} columnNames */
async function loadChildNotices(table, columnNames) {
  const sql = `SELECT DISTINCT k.TABLE_NAME, k.REFERENCED_COLUMN_NAME, r.UPDATE_RULE FROM information_schema.KEY_COLUMN_USAGE k
    JOIN information_schema.REFERENTIAL_CONSTRAINTS r
      ON r.CONSTRAINT_SCHEMA = k.CONSTRAINT_SCHEMA AND r.TABLE_NAME = k.TABLE_NAME AND r.CONSTRAINT_NAME = k.CONSTRAINT_NAME
    WHERE k.REFERENCED_TABLE_SCHEMA = ${quoteText(table.database)} AND k.REFERENCED_TABLE_NAME = ${quoteText(table.name)} ORDER BY 1, 2`;
  /** @type {{results: StatementResult[]}} */
  const { results: [{ rows = [] }] } = await callAPI('POST', '/query', { body: { database: table.database, sql, read_only: true } });
  return rows.filter(([, column]) => columnNames.includes(column ?? '')).map(([childTable, column, rule]) => renderNotice('warning',
    `If you change ${column}, the rows of ${childTable} that refer to this row by it ${childEffects[rule ?? ''] ?? 'must be corrected or deleted first'}.`));
}

/** @param {Conflict} conflict @param {string} rowTitle @param {Table} table It has a primary key. */
export function confirmCorrection(conflict, rowTitle, table) {
  /** @param {string[]} names @param {Scalar[]} values */
  const listCells = (names, values) => table.columns.filter(({ name }) => names.includes(name))
    .map((column) => ({ column, value: values[names.indexOf(column.name)] }));
  const cells = listCells(conflict.detail.columns ?? [], conflict.detail.values ?? []);
  const inputs = cells.map(({ value }, index) => createElement('input', { name: `value${index}`, value: value ?? '' }));
  // An input element drops line breaks, so an unedited one can differ from its cell.
  const initialTexts = inputs.map(({ value }) => value);
  // The text of a floating-point or JSON value does not compare equal to the value.
  const conditions = [...listCells(table.primary_key, conflict.row_key), ...cells.filter(({ column }) => !/^(float|double|json)/i.test(column.type))]
    .map(({ column, value }) => `${quoteIdentifier(column.name)} ${value === null ? 'IS' : '='} ${quoteStoredValue(column, value)}`);

  confirmAction({
    title: `Correct ${rowTitle}`,
    confirmLabel: 'Save',
    loadPreview: async () => [
      createElement('p', 'muted', 'The conflict closes once the row keeps the rule. An empty field is saved as no value.'),
      await loadChildNotices(table, cells.map(({ column }) => column.name)),
    ],
    fields: [cells.map(({ column }, index) => renderField(column.name, inputs[index])), renderMessageField(`Correct ${formatRowName(conflict)}`)],
    async runAction({ message }) {
      const literals = new Map(cells.map(({ column, value }) => [column.name, quoteStoredValue(column, value)]));
      const assignments = cells.flatMap(({ column }, index) => {
        if (inputs[index].value === initialTexts[index]) return [];
        checkTypedValue(column, inputs[index].value);
        checkVisibleChange(column, inputs[index].value, initialTexts[index]);
        literals.set(column.name, quoteValue(column, inputs[index].value || null));
        return `${quoteIdentifier(column.name)} = ${literals.get(column.name)}`;
      });
      if (assignments.length === 0) throw new Error('No value was changed.');
      const sql = `SET mesh_message = ${quoteText(message)};
        UPDATE ${quoteIdentifier(table.name)} SET ${assignments.join(', ')} WHERE ${conditions.join(' AND ')}`;
      const { results } = await callAPI('POST', '/query', { body: { database: table.database, sql } }).catch(async (error) => {
        throw error instanceof APIError && error.details.sql_code === duplicateEntryCode ? await createDuplicateError(table, literals) : error;
      });
      if (results[1].row_count === 0) throw new Error('Nothing was saved: the value is the same, or the row has changed since it was listed.');
      showToast(`${rowTitle} was corrected.`);
      reloadView();
    },
  });
}
