// Builds the SQL with which views read and correct rows. No value or name is ever parsed as SQL.

/** It ignores case and accents. */
const searchCollation = 'utf8mb4_0900_ai_ci';
const combiningMarks = '[\u0300-\u036f]';
const typographicQuotes = '[\\p{Pi}\\p{Pf}]';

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
  if (isBinaryColumn(column) && text === '0x') return "X''";
  const isNumber = /^((tiny|small|medium|big)?int|decimal|bit|year)\b/i.test(column.type) && /^-?\d+(\.\d+)?$/.test(text);
  return isNumber || (isBinaryColumn(column) && /^0x[\da-f]+$/i.test(text)) ? text : quoteText(text);
}

/**
 * Returns an expression that compares equal to a stored value. SQL would read the text of a FLOAT in double precision.
 * @param {TableColumn} column @param {Scalar} value As the API writes it.
 */
export function quoteStoredValue(column, value) {
  return /^float\b/i.test(column.type) ? `CAST(${quoteValue(column, value)} AS FLOAT)` : quoteValue(column, value);
}

/** Returns expressions for the texts in which a search looks, among them the one that a page shows. @param {TableColumn} column */
function listSearchedTexts(column) {
  const name = quoteIdentifier(column.name);
  if (/^bit\b/i.test(column.type)) return [`CAST(${name} AS UNSIGNED)`];
  return [`CAST(${name} AS CHAR)`, ...(isBinaryColumn(column) ? [`CONCAT('0x', HEX(${name}))`] : [])];
}

/** @param {string} text */
function foldCase(text) {
  return text.toLowerCase().toUpperCase();
}

/** The result of listExpandingLetters. @type {string[] | undefined} */
let expandingLetters;

/** Returns the letters whose upper case has several letters, such as ß. SQL's UPPER maps each character to one. */
function listExpandingLetters() {
  expandingLetters ??= Array.from({ length: 0x10000 }, (_, code) => String.fromCharCode(code)).filter((letter) => foldCase(letter).normalize().length > 1);
  return expandingLetters;
}

/**
 * Returns an expression that folds `text` as far as the comparison with `foldedWord` needs.
 * @param {string} text A SQL expression. @param {string} foldedWord
 */
function buildFoldedText(text, foldedWord) {
  const expanded = listExpandingLetters().filter((letter) => foldedWord.includes(foldCase(letter)))
    .reduce((expression, letter) => `REPLACE(${expression}, ${quoteText(letter)}, ${quoteText(foldCase(letter))})`, text);
  const unaccented = `REGEXP_REPLACE(UPPER(${expanded}), ${quoteText(combiningMarks)}, '')`;
  return foldedWord.includes("'") ? `REGEXP_REPLACE(${unaccented}, ${quoteText(typographicQuotes)}, '''')` : unaccented;
}

/**
 * Returns the condition that each word of `search` occurs in one of `columns`. A word matches without case and
 * accents, in either Unicode normalization form, with either kind of apostrophe, and wherever a column's own collation equates it.
 * @param {TableColumn[]} columns @param {string} search
 */
export function buildSearchCondition(columns, search) {
  const searched = columns.filter((column) => columns.length === 1 || !isBinaryColumn(column));
  if (searched.length === 0) return 'FALSE';
  const rowText = `CONCAT_WS(' ', ${searched.flatMap(listSearchedTexts).join(', ')})`;
  const collated = searched.filter(({ type }) => / collate \w+_ci$/i.test(type) && !type.endsWith(searchCollation));
  /** @param {string} word */
  function buildWordCondition(word) {
    const foldedWord = foldCase(word).replace(new RegExp(typographicQuotes, 'gu'), "'");
    const foldedText = buildFoldedText(rowText, foldedWord);
    const spellings = new Set(['NFC', 'NFD'].map((form) => foldedWord.normalize(form).replace(new RegExp(combiningMarks, 'g'), '')));
    return `(${[
      ...[...spellings].map((spelling) => `LOCATE(${quoteText(spelling)} COLLATE ${searchCollation}, ${foldedText})`),
      ...collated.map(({ name }) => `LOCATE(${quoteText(word.normalize())}, ${quoteIdentifier(name)})`),
    ].join(' OR ')})`;
  }
  return (search.match(/[^\s,]+/g) ?? [search]).map(buildWordCondition).join(' AND ');
}

/** @param {Table} table @param {string[]} columnNames @param {Scalar[]} values Parallel to `columnNames`. */
export function buildEqualityCondition(table, columnNames, values) {
  return `(${columnNames.flatMap((columnName, index) => table.columns.filter(({ name }) => name === columnName)
    .map((column) => `${quoteIdentifier(columnName)} = ${quoteStoredValue(column, values[index])}`)).join(' AND ')})`;
}

/** Returns the condition that the whole text of one of `columns` is `search`. An integer column can use its index. @param {TableColumn[]} columns @param {string} search */
export function buildExactCondition(columns, search) {
  return `(${columns.flatMap((column) => {
    const equality = `${quoteIdentifier(column.name)} = ${quoteValue(column, search)}`;
    if (/^(tiny|small|medium|big)?int\b/i.test(column.type)) return /^-?\d+$/.test(search) ? equality : [];
    return /^\w*(char|text)\b/i.test(column.type) ? equality : listSearchedTexts(column).slice(-1).map((text) => `${text} = ${quoteText(search)}`);
  }).join(' OR ') || 'FALSE'})`;
}
