// Loads the rows that a conflict is about, and renders it as a card.

import { account, canCall } from '../account.js';
import { callAPI, recoverFromStatus } from '../api.js';
import { renderBadge, renderButton, renderInBatches, renderNotice } from '../components.js';
import { createElement } from '../dom.js';
import { conflictKindLabels } from '../format.js';
import { getRowParameters, renderAttribution, renderCommitLink, renderRowLink, renderValue } from '../records.js';
import { latestStatus } from '../status.js';
import { getRowAttribute } from '../stored-content.js';
import { createRowLoader, describeKey, findTable } from '../row-loader.js';
import { describeConflict, isHiddenDuplicate, isInDroppedTable } from './conflict-kinds.js';
import { confirmCorrection } from './correction.js';
import { sideBatchSize } from './discarded-values.js';
import { confirmResolution } from './resolution.js';
import { confirmSeparation } from './separation.js';

/** @import { DescribedRow, RowLoader } from '../row-loader.js' */
/** @import { LoadedConflict, RowConflict, Side } from './conflict-kinds.js' */
/** @import { Resolution } from './resolution.js' */

const maxContextColumnCount = 6;

/** @param {Conflict} [conflict] If omitted, any conflict. */
export function canResolve(conflict) {
  const isOwn = !conflict || Boolean(conflict.commits?.some(({ author }) => author === account.account));
  return canCall('mesh_resolve') || canCall('mesh_resolve_all') || (canCall('mesh_resolve_own') && isOwn);
}

/** @param {Conflict} conflict @param {Resolution} resolution */
function renderResolutionButton(conflict, resolution, label = resolution.label) {
  return canResolve(conflict) && conflict.actions.includes(resolution.action) && !(resolution.action === 'separate' && latestStatus?.scope)
    && renderButton(label, () => confirmResolution([conflict], resolution), resolution.action === 'delete' ? 'caution' : '');
}

/** SQL cannot name a row of a table without a primary key. @param {RowConflict} conflict @param {Table | undefined} table */
function renderCorrectionButton(conflict, table) {
  return table?.can_update && table.primary_key.length > 0 && renderButton('Correct…', () => confirmCorrection(conflict, conflict.row.title, table));
}

/** @param {Conflict} conflict @param {Side} side @param {Table | undefined} table */
function renderSide(conflict, { label, origin, content, isShown, resolution, separation, violation }, table) {
  const [commit, rewriter] = [origin?.commit, origin?.rewritten_by]
    .map((expected) => (violation ?? conflict).commits?.find(({ id }) => id === expected));
  return createElement('section', isShown ? 'side shown' : 'side',
    createElement('header', '', createElement('h3', '', label), isShown && renderBadge('In effect now', 'success')),
    content,
    origin?.previous_row && renderNotice('warning', 'This was written to an earlier row that had the same key, and may not belong to this one.'),
    createElement('footer', '',
      createElement('p', '', commit && renderCommitLink(commit), origin && renderAttribution(commit ?? origin)),
      rewriter && createElement('p', '', 'Written again by ', renderCommitLink(rewriter), renderAttribution(rewriter)),
      resolution && createElement('div', 'actions', violation
        ? [renderCorrectionButton(violation, table), renderResolutionButton(violation, resolution, 'Delete…')]
        : [renderResolutionButton(conflict, resolution),
          separation && table && canResolve(conflict) && renderButton(`${separation.label}…`, () => confirmSeparation(conflict, separation, table))])));
}

/**
 * Returns the rows that `row` refers to, such as a prescription's patient.
 * @param {DescribedRow} row @param {Table | undefined} table @param {RowLoader} loadRow
 */
async function loadParents(row, table, loadRow) {
  const values = new Map(row.values);
  const names = (table?.references ?? []).map((reference) => ({ ...reference, row_key: reference.columns.map((column) => values.get(column) ?? null) }));
  return Promise.all(names.filter(({ row_key: key }) => !key.includes(null)).map(loadRow));
}

/**
 * The values of a reference to UNIQUE columns are no key, so such a parent is described by them and has an empty row_key.
 * @param {Conflict} conflict @param {string} parentTable @param {Table | undefined} table @param {RowLoader} loadRow
 */
function loadMissingParent({ database, detail: { columns = [], values = [], deletions, cause } }, parentTable, table, loadRow) {
  const reference = (table?.references ?? []).find((key) =>
    key.table_name === parentTable && key.columns.length === columns.length && key.columns.every((column) => columns.includes(column)));
  const name = { database, table_name: parentTable, row_key: reference?.columns.map((column) => values[columns.indexOf(column)]) ?? [] };
  if (reference) return (deletions || cause ? loadRow : describeKey)(name);
  return { ...describeKey(name), title: `the row of ${parentTable} for ${columns.map((column, index) => `${column} ${values[index]}`).join(', ')}` };
}

/**
 * @param {Conflict} conflict @param {Table | undefined} table @param {RowLoader} loadRow @param {AbortSignal} signal
 * @returns {Promise<LoadedConflict>}
 */
async function loadRelatedRows(conflict, table, loadRow, signal) {
  const { parent_table: parentTable } = conflict.detail;
  /** @type {ConflictListing} */
  const noDuplicates = { conflicts: [], conflict_count: 0 };
  // Another row can have the key. The card of a hidden duplicate describes that one.
  const listedRow = isHiddenDuplicate(conflict) ? conflict : { ...conflict, conflict: conflict.id };
  const [row, parent, others] = await Promise.all([
    conflict.row_key.length > 0 && !isInDroppedTable(conflict) ? loadRow(listedRow) : describeKey(conflict),
    parentTable ? loadMissingParent(conflict, parentTable, table, loadRow) : undefined,
    conflict.kind === 'unique' && !isHiddenDuplicate(conflict)
      ? /** @type {Promise<ConflictListing>} */ (callAPI('GET', '/conflicts', { query: { duplicates_of: conflict.id, limit: sideBatchSize - 1 }, signal }))
        .catch(recoverFromStatus(404, noDuplicates))
      : noDuplicates,
  ]);
  const duplicates = await Promise.all(others.conflicts.map(async (other) => ({ ...other, row: await loadRow(other) })));
  return { ...conflict, row, parent, duplicates, duplicateCount: others.conflict_count };
}

/** @param {LoadedConflict} conflict @param {DescribedRow[]} parents @param {string[]} keyColumns */
function renderRowContext(conflict, parents, keyColumns = []) {
  const omittedColumns = [conflict.column_name, ...keyColumns];
  // The sides of a unique conflict show whole rows.
  const entries = conflict.kind === 'unique' ? [] : conflict.row.values.filter(([column, value]) => !omittedColumns.includes(column) && value !== null);
  return createElement('div', 'row-context',
    parents.filter(({ label }) => label).map((parent) => createElement('div', '', renderRowLink(parent))),
    entries.slice(0, maxContextColumnCount).map(([column, value]) =>
      createElement('div', '', createElement('span', 'muted', column), ' ', renderValue(value))));
}

/** @param {LoadedConflict} conflict @param {Table | undefined} table The live table with the name of the conflict's. */
function renderTitle(conflict, table) {
  if (conflict.row_key.length === 0) return conflict.table_name || 'Database';
  return table && isInDroppedTable(conflict) ? `${conflict.row.title} of the dropped table` : renderRowLink(conflict.row);
}

/**
 * Returns the index of the card that shows each conflict. The card of a duplicate also shows the rows that share its value.
 * @param {LoadedConflict[]} conflicts
 */
function assignCards(conflicts) {
  /** @type {Map<string, number>} */
  const cardIndexes = new Map();
  conflicts.forEach((conflict, index) => {
    if (cardIndexes.has(conflict.id)) return;
    for (const { id } of [conflict, ...conflict.duplicates]) cardIndexes.set(id, cardIndexes.get(id) ?? index);
  });
  return conflicts.map(({ id }, index) => cardIndexes.get(id) ?? index);
}

/** @param {HTMLInputElement | undefined} source @param {HTMLInputElement} target */
function linkCheckbox(source, target) {
  source?.addEventListener('change', () => {
    target.checked = source.checked && !target.disabled;
    target.dispatchEvent(new Event('change'));
  });
}

/**
 * @param {Conflict[]} conflicts @param {Table[]} tables @param {AbortSignal} signal
 * @param {HTMLInputElement[]} checkboxes Parallel to `conflicts`, or empty.
 */
export async function loadConflictCards(conflicts, tables, signal, checkboxes = []) {
  const loadRow = createRowLoader(tables, signal);
  const loadedConflicts = await Promise.all(conflicts.map((listed) => loadRelatedRows(listed, findTable(tables, listed), loadRow, signal)));
  const cardIndexes = assignCards(loadedConflicts);
  return Promise.all(loadedConflicts.map(async (conflict, index) => {
    if (cardIndexes[index] !== index) return void linkCheckbox(checkboxes[cardIndexes[index]], checkboxes[index]);
    const table = findTable(tables, conflict);
    const { explanation, sides, resolutions } = describeConflict(conflict);
    // The sides of a unique conflict are different rows.
    const rowAttribute = conflict.kind !== 'unique' && getRowAttribute({ ...getRowParameters(conflict), conflict: conflict.id });
    return createElement('article', { class: 'card conflict', 'data-kind': conflict.kind, ...rowAttribute },
      createElement('header', '', checkboxes[index],
        createElement('h2', '', renderTitle(conflict, table)),
        renderBadge(conflictKindLabels[conflict.kind], 'warning')),
      renderRowContext(conflict, await loadParents(conflict.row, table, loadRow), table?.primary_key),
      createElement('p', '', explanation),
      createElement('div', 'sides', renderInBatches(sides, sideBatchSize, (side) => renderSide(conflict, side, table))),
      createElement('div', 'actions', conflict.kind === 'check' && renderCorrectionButton(conflict, table),
        resolutions.map((resolution) => renderResolutionButton(conflict, resolution))));
  }));
}
