// One conflict: what happened, the competing sides, and the actions that fit.

import { callAPI } from '../api.js';
import { renderBadge, renderButton, renderError, renderInBatches } from '../components.js';
import { createElement, setContent } from '../dom.js';
import { formatRowName } from '../format.js';
import { getRowParameters, listRowValues, renderAttribution, renderCommitLink, renderProperties, renderRowLink, renderValue } from '../records.js';
import { confirmResolution } from './resolution.js';

/** @import { Resolution } from './resolution.js' */

/**
 * @typedef {object} Side
 * @property {string} label
 * @property {Origin} origin
 * @property {Content} content
 * @property {boolean} [isShown] Whether the tables show this side.
 * @property {Resolution} [resolution]
 */
/** @typedef {{explanation: Content, sides: Side[], resolutions: Resolution[]}} Description */

/** One cell can hold a version from each of hundreds of nodes. */
const sideBatchSize = 6;
const maxContextColumnCount = 6;

/** @type {Record<string, string>} */
export const conflictKindLabels = {
  update: 'Different values',
  delete: 'Deleted and edited',
  foreign_key: 'Missing parent row',
  unique: 'Duplicate value',
  check: 'Broken rule',
  schema: 'Schema change',
};

/** @param {Conflict} conflict @returns {Resolution} */
function describeRowDeletion(conflict) {
  const name = formatRowName(conflict);
  return { action: 'delete', label: `Delete ${name}`, effect: `${name} will be deleted, with any rows that are set to be deleted along with it.` };
}

/** @param {[string, Scalar][]} entries */
function renderValues(entries) {
  return renderProperties(entries.map(([column, value]) => [column, renderValue(value)]));
}

/**
 * Returns a side for each commit that wrote the conflict's versions.
 * @param {Conflict} conflict @param {boolean} [isShown]
 * @returns {Side[]}
 */
function listWrites({ detail }, isShown) {
  return [...new Map(detail.versions.map((version) => [version.commit, version])).values()].map((origin) => ({
    label: 'Values written', origin, isShown,
    content: renderValues(detail.versions.filter(({ commit }) => commit === origin.commit).map(({ column, value }) => [column, value])),
  }));
}

/** @param {Conflict} conflict @param {string} text @returns {Side[]} */
function listDeletions({ detail, kind }, text) {
  return (detail.deletions ?? []).map((origin) => ({
    label: 'Deletion', origin, isShown: kind === 'delete' && !origin.pending, content: createElement('span', 'deletion', text),
  }));
}

/** @param {Conflict} conflict @returns {Description} */
function describeUpdate(conflict) {
  const { versions } = conflict.detail;
  const sides = versions.map((version) => {
    // `shown` compares one column. The tables show the whole group of the first version.
    const isShown = version.shown && JSON.stringify(version.group_values) === JSON.stringify(versions[0].group_values);
    const entries = Object.entries(version.group_values ?? { [version.column]: version.value });
    /** @type {Resolution} */
    const resolution = {
      action: 'choose', version: version.id, label: isShown ? 'Keep this value' : 'Use this value',
      effect: [`${formatRowName(conflict)} will hold:`, renderValues(entries)],
    };
    const content = version.group_values ? renderValues(entries) : createElement('div', 'large-value', renderValue(version.value));
    return { label: version.group_values ? 'Values that belong together' : version.column, origin: version, isShown, content, resolution };
  });
  return { explanation: `Separate edits gave ${conflict.column_name} different values. Choose the right one.`, sides, resolutions: [] };
}

/** @param {Conflict} conflict @returns {Description} */
function describeDelete(conflict) {
  const name = formatRowName(conflict);
  if (conflict.detail.deletions?.every(({ pending }) => pending)) {
    return {
      explanation: 'A revert or a branch merge would have deleted this row, but it was edited or referred to since, so it is still shown.',
      sides: [...listWrites(conflict, true), ...listDeletions(conflict, 'Row to be deleted')],
      resolutions: [{ action: 'keep', label: 'Keep the row', effect: `${name} will stay as it is.` }, describeRowDeletion(conflict)],
    };
  }
  return {
    explanation: 'This row was deleted while somebody else edited it. It is hidden for now, and the edit is kept here.',
    sides: [...listDeletions(conflict, 'Row deleted'), ...listWrites(conflict)],
    resolutions: [
      { action: 'restore', label: 'Restore the row', effect: `${name} will return with the edit, and with the rows that were deleted along with it.` },
      { action: 'keep', label: 'Leave it deleted', effect: `${name} will stay deleted, and the edit will be discarded.` },
    ],
  };
}

/** @param {Conflict} conflict @returns {Description} */
function describeForeignKey(conflict) {
  const { parent_table: parentTable = '', values = [], deletions } = conflict.detail;
  const parentRow = { database: conflict.database, table_name: parentTable, row_key: values };
  const parent = formatRowName(parentRow);
  return {
    explanation: ['This row refers to ', deletions ? [renderRowLink(parentRow), ', which was deleted.'] : `${parent}, which does not exist.`,
      ' The row itself is still shown.'],
    sides: [...listWrites(conflict), ...listDeletions(conflict, `${parent} deleted`)],
    resolutions: [
      { action: 'restore', label: `Restore ${parent}`, effect: `${parent} will return, with the rows that were deleted along with it.` },
      describeRowDeletion(conflict),
    ],
  };
}

/** @param {Conflict} conflict @returns {Description} */
function describeBrokenConstraint(conflict) {
  const { columns = [], expression } = conflict.detail;
  const columnNames = columns.join(', ');
  const problem = conflict.kind === 'unique'
    ? `Another row has the same ${columnNames}, which must be unique. Each of them is listed.`
    : `This row breaks the rule ${expression ?? `that ${columnNames} needs a value`}.`;
  return {
    explanation: `${problem} Correct the value in your application, or delete the row.`,
    sides: listWrites(conflict),
    resolutions: [describeRowDeletion(conflict)],
  };
}

/** @param {Conflict} conflict @returns {Description} */
function describeSchema(conflict) {
  const { change, reason, statement } = conflict.detail;
  const isBetweenSchemaChanges = conflict.row_key.length === 0;
  return {
    explanation: `${isBetweenSchemaChanges ? 'A schema change could not be applied' : 'A schema change overlapped with this row'}: ${reason}.`,
    sides: change ? [{ label: 'Schema change', origin: change, content: createElement('code', '', statement) }] : listWrites(conflict),
    resolutions: [
      { action: 'restore', label: 'Undo the drop', effect: 'The dropped table or column will return with its data.' },
      isBetweenSchemaChanges
        ? { action: 'keep', label: 'Dismiss', effect: 'The schema will stay as it is, without this change.' }
        : { action: 'keep', label: 'Accept the change', effect: 'The schema will stay as it is, and the values listed in this conflict will be discarded.' },
      ...(conflict.actions.includes('restore') ? [] : [describeRowDeletion(conflict)]),
    ],
  };
}

/** @type {Record<string, (conflict: Conflict) => Description>} */
const describersByKind = {
  update: describeUpdate,
  delete: describeDelete,
  foreign_key: describeForeignKey,
  unique: describeBrokenConstraint,
  check: describeBrokenConstraint,
  schema: describeSchema,
};

/** @param {Conflict} conflict @param {Resolution} resolution */
function renderResolutionButton(conflict, resolution) {
  return conflict.actions.includes(resolution.action)
    && renderButton(resolution.label, () => confirmResolution([conflict], resolution), resolution.action === 'delete' ? 'caution' : '');
}

/** @param {Conflict} conflict @param {Side} side */
function renderSide(conflict, { label, origin, content, isShown, resolution }) {
  const commit = conflict.commits?.find(({ id }) => id === origin.commit);
  return createElement('section', isShown ? 'side shown' : 'side',
    createElement('header', '', createElement('h3', '', label), isShown && renderBadge('In effect now', 'success')),
    content,
    createElement('footer', '',
      createElement('p', '', commit && renderCommitLink(commit), renderAttribution(commit ?? origin)),
      resolution && renderResolutionButton(conflict, resolution)));
}

/**
 * Returns the row's other values, or its last ones if it is deleted, which identify it better than its key.
 * They load after the page.
 * @param {Conflict} conflict @param {Table[]} tables @param {AbortSignal} signal
 */
function renderRowContext(conflict, tables, signal) {
  const container = createElement('div', 'row-context');
  callAPI('GET', '/history', { query: getRowParameters(conflict), signal }).then((/** @type {RowHistory} */ row) => {
    const deletedCells = row.versions.find(({ action }) => action === 'delete')?.columns ?? [];
    /** @type {[string, Scalar][]} */
    const values = row.values ? listRowValues(row, tables) : deletedCells.map(({ column, before }) => [column, before ?? null]);
    const entries = values.filter(([column, value]) => column !== conflict.column_name && value !== null);
    setContent(container, entries.slice(0, maxContextColumnCount).map(([column, value]) =>
      createElement('div', '', createElement('span', 'muted', column), ' ', renderValue(value))));
  }, (error) => setContent(container, renderError(error)));
  return container;
}

/** @param {Conflict} conflict @param {HTMLInputElement} checkbox @param {Table[]} tables @param {AbortSignal} signal */
export function renderConflictCard(conflict, checkbox, tables, signal) {
  const { explanation, sides, resolutions } = describersByKind[conflict.kind](conflict);
  const hasRow = conflict.row_key.length > 0;
  return createElement('article', { class: 'card conflict', 'data-kind': conflict.kind },
    createElement('header', '', checkbox,
      createElement('h2', '', hasRow ? renderRowLink(conflict) : conflict.table_name || 'Database'),
      renderBadge(conflictKindLabels[conflict.kind], 'warning')),
    hasRow && renderRowContext(conflict, tables, signal),
    createElement('p', '', explanation),
    createElement('div', 'sides', renderInBatches(sides, sideBatchSize, (side) => renderSide(conflict, side))),
    createElement('div', 'actions', resolutions.map((resolution) => renderResolutionButton(conflict, resolution))));
}
