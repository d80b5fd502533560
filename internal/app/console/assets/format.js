// Converts values to text.

const timeFormat = new Intl.DateTimeFormat(undefined, { day: 'numeric', month: 'short', year: 'numeric', hour: '2-digit', minute: '2-digit' });
const relativeTimeFormat = new Intl.RelativeTimeFormat('en');

/** @type {Record<string, string>} */
export const commitKindLabels = {
  write: 'Edit',
  revert: 'Revert',
  merge: 'Branch merge',
  resolution: 'Resolution',
  schema: 'Schema change',
  membership: 'Membership change',
  account: 'Account change',
};

/** @type {Record<string, string>} */
export const conflictKindLabels = {
  update: 'Different values',
  delete: 'Deleted and edited',
  foreign_key: 'Missing parent row',
  unique: 'Duplicate value',
  check: 'Broken rule',
  schema: 'Schema change',
};

/** @param {number} count @param {string} noun The singular of a regular noun. */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? '' : 's'}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB'];
  const exponent = Math.min(Math.floor(Math.log10(byteCount || 1) / 3), units.length - 1);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 90) return `${seconds} s`;
  return seconds < 90 * 60 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @param {number} seconds Positive for a clock that is ahead. */
export function formatClockOffset(seconds) {
  const length = Math.abs(seconds);
  return `${length < 2 * 86400 ? formatDuration(length) : formatCount(Math.round(length / 86400), 'day')} ${seconds < 0 ? 'behind' : 'ahead'}`;
}

/** @param {string} time In RFC 3339 format. */
export function formatTime(time) {
  return timeFormat.format(new Date(time));
}

/** @param {string} time In RFC 3339 format. */
export function formatAge(time) {
  const seconds = (Date.parse(time) - Date.now()) / 1000;
  for (const [unit, unitSeconds] of /** @type {const} */ ([['day', 86400], ['hour', 3600], ['minute', 60]])) {
    if (Math.abs(seconds) >= unitSeconds) return relativeTimeFormat.format(Math.trunc(seconds / unitSeconds), unit);
  }
  return 'just now';
}

/**
 * Returns the name by which the API and users identify a table.
 * @param {string} database @param {string} table
 */
export function formatTableName(database, table) {
  return database === 'main' || !table ? table : `${database}.${table}`;
}

/** @param {RowName} row */
export function formatRowName(row) {
  return `${formatTableName(row.database, row.table_name)} #${row.row_key.join(', ')}`;
}
