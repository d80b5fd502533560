// Renders values, rows, commits and changes.

import { getCommitTitle, loadCommitTitle } from './commit-title.js';
import { renderBadge, renderLink, renderTable } from './components.js';
import { createElement, setContent } from './dom.js';
import { formatAge, formatRowName, formatTableName, formatTime } from './format.js';
import { buildURL } from './navigation.js';
import { getRowAttribute, isLazyReference, renderInlineImage, renderLazyValue } from './stored-content.js';

/** Longer values are collapsed. */
const maxInlineLength = 240;

const actionBadges = { insert: ['Added', 'success'], update: ['Changed', 'info'], delete: ['Deleted', 'danger'], replace: ['Replaced', 'warning'] };
/** By the column's policy. @type {Record<string, string>} */
const pendingLabels = { conflict: 'Became a conflict', latest: 'Not applied: another edit stays', max: 'Overlaps another edit: the greater value counts' };
const outcomeLabels = { restored: 'Restored', kept: 'Kept', kept_deleted: 'Left deleted', separated: 'Made a separate row', split: 'Values moved to a separate row' };

/**
 * The bdi element keeps a value's direction marks from reordering the text around it.
 * @param {Scalar | undefined} value undefined is a value that is not retained.
 * @param {boolean} [isLoaded] True for a result of SQL, which holds no reference to a lazy value.
 */
export function renderValue(value, isLoaded) {
  if (value === undefined) return createElement('span', 'placeholder', 'not recorded');
  if (value === null) return createElement('span', { class: 'placeholder', title: 'NULL' }, 'no value');
  if (value === '') return createElement('span', 'placeholder', 'empty text');
  const text = String(value);
  if (text.length <= maxInlineLength) return (!isLoaded && renderLazyValue(text)) || createElement('bdi', 'value', text);
  const collapsed = createElement('details', 'long-value',
    createElement('summary', '', `${text.slice(0, maxInlineLength / 4)}…`), createElement('bdi', 'value', text));
  return renderInlineImage(text, collapsed) ?? collapsed;
}

/** Whether renderValue shows the content of `value` only after a click or a fetch. @param {Scalar} value */
export function isAbbreviated(value) {
  return typeof value === 'string' && (value.length > maxInlineLength || isLazyReference(value));
}

/** Opens the collapsed texts in `container`. An image's digits stay collapsed. @param {Element} container */
export function expandLongValues(container) {
  for (const details of container.querySelectorAll('details.long-value')) {
    details.toggleAttribute('open', !details.parentElement?.querySelector(':scope > .preview'));
  }
  return container;
}

/** @param {[string, Content][]} entries */
export function renderProperties(entries) {
  return createElement('dl', 'properties',
    entries.map(([name, content]) => [createElement('dt', '', name), createElement('dd', '', content)]));
}

/** @param {[string, Scalar][]} entries */
export function renderValues(entries) {
  return renderProperties(entries.map(([column, value]) => [column, renderValue(value)]));
}

/** @param {RowName} row */
export function getRowParameters(row) {
  return { table: formatTableName(row.database, row.table_name), row_key: JSON.stringify(row.row_key), row_id: row.row_id, conflict: row.conflict };
}

/** @param {RowName & {title?: string}} row @param {string} [branch] */
export function renderRowLink(row, branch) {
  return renderLink(buildURL('row', { ...getRowParameters(row), branch }), createElement('bdi', '', row.title ?? formatRowName(row)));
}

/** Returns a link that gains the row's label once that has loaded. @param {RowName} row @param {import('./row-loader.js').RowLoader} loadRow @param {string} [branch] */
export function renderLabelledRowLink(row, loadRow, branch) {
  const container = createElement('span', '', renderRowLink(row, branch));
  // The loaded row can have another spelling of the key than a preview will give it.
  loadRow(row).then(({ label }) => label && setContent(container, renderRowLink({ ...row, title: `${formatRowName(row)} (${label})` }, branch)));
  return container;
}

/** @param {Commit} commit @param {string} [branch] */
export function renderCommitLink(commit, branch) {
  if (commit.pruned) return getCommitTitle(commit);
  const link = renderLink(buildURL('commit', { id: commit.id, branch }), getCommitTitle(commit));
  loadCommitTitle(commit, branch).then((title) => (link.textContent = title));
  return link;
}

/** @param {string} time In RFC 3339 format. */
export function renderTime(time) {
  return createElement('time', { datetime: time, title: formatAge(time) }, formatTime(time));
}

/** @param {{author?: string, user?: string, node: string, time?: string, arrival_time?: string}} commit */
export function renderAttribution({ author, user, node, time, arrival_time: arrivalTime }) {
  const arrival = time && arrivalTime && formatTime(arrivalTime) !== formatTime(time) && renderTime(arrivalTime);
  return createElement('span', 'attribution',
    author && [createElement('bdi', '', author), user && [' (', createElement('bdi', '', user), ')'], ' on '], createElement('bdi', '', node),
    time && [arrival ? ' · written ' : ' · ', renderTime(time)], arrival && [' · arrived here ', arrival]);
}

/** @param {RowEffect} effect */
export function renderActionBadge({ action, outcome, pending, moved_to: newKey }) {
  if (newKey && action === 'delete' && !pending) return renderBadge('Key changed', 'info');
  const [label, variant] = pending ? [action === 'delete' ? 'Deletion became a conflict' : 'Became a conflict', 'warning'] : actionBadges[action];
  return renderBadge(outcome ? outcomeLabels[outcome] : label, variant);
}

/** @param {ColumnChange} cell @param {string} action @param {RowEffect['outcome']} outcome */
function renderCellChange({ before, after, discarded = [], pending, policy }, action, outcome) {
  if (outcome === 'split') return createElement('del', '', renderValue(before));
  // A pending value need not replace any.
  const showsBefore = action !== 'insert' && !outcome && (before !== after || discarded.length === 0) && !(pending && before === undefined);
  return [
    showsBefore && createElement('del', '', renderValue(before)),
    showsBefore && action === 'update' && createElement('span', 'muted', ' → '),
    (action !== 'delete' || (outcome && after !== undefined)) && createElement('ins', '', renderValue(after)),
    pending && [' ', renderBadge(pendingLabels[policy ?? 'conflict'], 'warning')],
    discarded.filter((value) => !showsBefore || value !== before)
      .map((value) => [createElement('span', 'muted', ' discarded '), createElement('del', '', renderValue(value))]),
  ];
}

/** @param {RowEffect} effect */
export function renderColumnChanges({ action: rowAction, outcome, columns, incomplete }) {
  const action = rowAction === 'replace' ? 'update' : rowAction;
  return createElement('div', `column-changes ${action}`,
    renderProperties(columns.map((cell) => [cell.name_reused ? `${cell.column} (dropped)` : cell.column, renderCellChange(cell, action, outcome)])),
    incomplete && createElement('p', 'muted', 'This node no longer has the values from before this change.'));
}

/** @param {RowName} row @param {RowHistory['versions'][number]} version @param {string} [branch] @param {boolean} [namesRow] */
export function renderVersion(row, version, branch, namesRow) {
  return createElement('article', { class: 'timeline-entry stack compact', ...getRowAttribute({ ...getRowParameters(row), branch }) },
    createElement('header', '', renderActionBadge(version), ' ',
      createElement('strong', '', namesRow && [renderRowLink(row, branch), ' · '], renderCommitLink(version.commit, branch))),
    renderAttribution(version.commit),
    version.other_row_id && createElement('p', 'other-row', renderBadge('Another row', 'warning'), ' This changed ',
      renderRowLink({ ...row, row_id: version.other_row_id, title: 'another row that was added with the same key' }, branch), '.'),
    version.moved_to && createElement('p', '', 'New key: ', renderRowLink({ database: row.database, table_name: row.table_name, row_key: version.moved_to }, branch)),
    renderColumnChanges(version));
}

/** @param {Changes} changes @param {string} [branch] */
export function renderChanges(changes, branch) {
  return [
    changes.schema_changes.length > 0 && renderTable(['Schema change'], changes.schema_changes.map((change) => [createElement('code', '', change)])),
    changes.rows.length > 0 && renderTable(['Row', 'Action', 'Values'],
      changes.rows.map((row) => [renderRowLink(row, branch), renderActionBadge(row), renderColumnChanges(row)]), ['', '', 'wide']),
  ];
}

/**
 * @param {StatementResult} result
 * @param {(row: (string | null)[]) => Content} [renderRowAction] Adds a first column.
 * @param {boolean[]} [unreadColumns] Says, by index, which columns the query did not read.
 */
export function renderResultSet({ columns = [], rows = [] }, renderRowAction, unreadColumns = []) {
  /** @param {Scalar} value @param {number} index */
  const renderCell = (value, index) => (unreadColumns[index] ? createElement('span', 'placeholder', 'lazy, not loaded') : renderValue(value, true));
  const actionHeadings = renderRowAction ? [createElement('span', 'visually-hidden', 'Actions')] : [];
  return createElement('div', 'result-set', renderTable(
    [...actionHeadings, ...columns.map(({ name }) => name)],
    rows.map((row) => [...(renderRowAction ? [renderRowAction(row)] : []), ...row.map(renderCell)]),
    [...actionHeadings.map(() => 'narrow'), ...columns.map(({ number }) => (number ? 'number' : ''))]));
}
