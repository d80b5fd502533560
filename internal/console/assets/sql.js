// Builds the SQL with which views read and correct rows. No value or name is ever parsed as SQL.

/** It ignores case and accents. */
const searchCollation = 'utf8mb4_0900_ai_ci';
const combiningMarks = '[\u0300-\u036f]';

/** @param {string} name */
export function quoteIdentifier(name) {
  return `\`${name.replaceAll('`', '``')}\``;
}

/**
 * Text with a backslash is written in hexadecimal, because the meaning of a backslash depends on sql_mode.
 * @param {string} text
 */
export function quoteText(text) {
  if (!text.includes('\\')) return `'${text.replaceAll("'", "''")}'`;
  const digits = [...new TextEncoder().encode(text)].map((byte) => byte.toString(16).padStart(2, '0')).join('');
  return `CONVERT(X'${digits}' USING utf8mb4)`;
}

/** @param {TableColumn} column */
function isBinaryColumn({ type }) {
  return /^\w*(binary|blob)\b/i.test(type);
}

/**
 * Numbers stay unquoted, because SQL compares a number with text as floating point.
 * @param {TableColumn} column @param {Scalar} value As the API writes it.
 */
export function quoteValue(column, value) {
  if (value === null) return 'NULL';
  const text = String(value);
  const isNumber = /^((tiny|small|medium|big)?int|decimal|bit)\b/i.test(column.type) && /^-?\d+(\.\d+)?$/.test(text);
  return isNumber || (isBinaryColumn(column) && /^0x[\da-f]+$/i.test(text)) ? text : quoteText(text);
}

/**
 * Returns the condition that each word of `search` occurs in one of `columns`. A word matches without case and
 * accents, in either Unicode normalization form, and wherever a column's own collation equates it.
 * @param {TableColumn[]} columns @param {string} search
 */
export function buildSearchCondition(columns, search) {
  const searched = columns.filter((column) => columns.length === 1 || !isBinaryColumn(column));
  if (searched.length === 0) return 'FALSE';
  const rowText = `CONCAT_WS(' ', ${searched.map(({ name }) => `CAST(${quoteIdentifier(name)} AS CHAR)`).join(', ')})`;
  const foldedText = `REGEXP_REPLACE(${rowText}, ${quoteText(combiningMarks)}, '')`;
  const collated = searched.filter(({ type }) => / collate \w+_ci$/i.test(type) && !type.endsWith(searchCollation));
  /** @param {string} word */
  function buildWordCondition(word) {
    const spellings = new Set(['NFC', 'NFD'].map((form) => word.normalize(form).replace(new RegExp(combiningMarks, 'g'), '')));
    return `(${[
      ...[...spellings].map((spelling) => `LOCATE(${quoteText(spelling)} COLLATE ${searchCollation}, ${foldedText})`),
      ...collated.map(({ name }) => `LOCATE(${quoteText(word.normalize())}, ${quoteIdentifier(name)})`),
    ].join(' OR ')})`;
  }
  return (search.match(/[^\s,]+/g) ?? [search]).map(buildWordCondition).join(' AND ');
}
