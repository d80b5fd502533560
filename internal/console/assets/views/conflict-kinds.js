// Describes a conflict of each kind: what happened, the competing sides, and the resolutions that fit.

import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { renderRowLink, renderValue, renderValues } from '../records.js';

/** @import { DescribedRow } from '../row-loader.js' */
/** @import { Resolution } from './resolution.js' */

/** @typedef {Conflict & {row: DescribedRow}} RowConflict */
/**
 * @typedef {object} RelatedRows
 * @property {DescribedRow} [parent] The missing parent of a foreign_key conflict.
 * @property {RowConflict[]} duplicates The first of the other rows of a unique conflict.
 * @property {number} duplicateCount
 */
/** @typedef {RowConflict & RelatedRows} LoadedConflict */
/**
 * @typedef {object} Side
 * @property {Content} label
 * @property {Origin} [origin]
 * @property {Content} content
 * @property {boolean} [isShown] Whether the tables show this side.
 * @property {Resolution} [resolution]
 * @property {RowConflict} [violation] The conflict of this side's row, which a corrected value closes.
 */
/** @typedef {{explanation: Content, sides: Side[], resolutions: Resolution[]}} Description */

/** @param {RowConflict} conflict @returns {Resolution} */
function describeRowDeletion(conflict) {
  const name = conflict.row.title;
  return { action: 'delete', label: `Delete ${name}`, effect: `${name} will be deleted, with any rows that are set to be deleted along with it.` };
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
    label: 'Deletion', origin, isShown: kind === 'delete' && !origin.pending,
    content: createElement('span', 'deletion', origin.moved_to ? `Key changed to #${origin.moved_to.join(', ')}` : text),
  }));
}

/** @param {LoadedConflict} conflict @returns {Description} */
function describeUpdate(conflict) {
  const { versions } = conflict.detail;
  const sides = versions.map((version) => {
    // `shown` compares one column. The tables show the whole group of the first version.
    const isShown = version.shown && JSON.stringify(version.group_values) === JSON.stringify(versions[0].group_values);
    const entries = Object.entries(version.group_values ?? { [version.column]: version.value });
    /** @type {Resolution} */
    const resolution = {
      action: 'choose', version: version.id, label: isShown ? 'Keep this value' : 'Use this value',
      effect: [`${conflict.row.title} will hold:`, renderValues(entries)],
    };
    const content = version.group_values ? renderValues(entries) : createElement('div', 'large-value', renderValue(version.value));
    return { label: version.group_values ? 'Values that belong together' : version.column, origin: version, isShown, content, resolution };
  });
  const explanation = versions.some(({ computed }) => computed)
    ? `Separate edits changed ${conflict.column_name}, and at least one calculated it from the earlier value. No value here includes all of the edits. If none is right, correct it in your application first.`
    : `Separate edits gave ${conflict.column_name} different values. Choose the right one.`;
  return { explanation, sides, resolutions: [] };
}

/**
 * @param {LoadedConflict} conflict @param {Origin[]} removals The commits that deleted the row or changed its key.
 * @returns {Description}
 */
function describeCompetingKeyChanges(conflict, removals) {
  return {
    explanation: 'This row’s key was changed while somebody else gave it another key, or kept it under the old one. It is shown under each new key.',
    sides: [
      ...removals.map((origin) => ({
        label: origin.moved_to ? 'Key changed to' : 'Deletion', origin, isShown: Boolean(origin.moved_to),
        content: origin.moved_to ? renderRowLink({ ...conflict, row_key: origin.moved_to }) : createElement('span', 'deletion', 'Row deleted'),
      })),
      ...listWrites(conflict),
    ],
    resolutions: [
      { action: 'keep', label: 'Keep it under the new key', effect: 'The tables will stay as they are.' },
      { action: 'delete', label: 'Delete it under the new key', effect: 'The row will be deleted under each new key.' },
    ],
  };
}

/** @type {Record<string, (conflict: LoadedConflict) => Description>} */
const describersByCause = {
  moved_and_removed: (conflict) => ({
    explanation: 'This row’s key was changed while somebody else deleted or replaced the row. It is hidden under both keys for now.',
    sides: [...listDeletions(conflict, 'Row deleted').map((side) => ({ ...side, isShown: !side.origin?.moved_to })), ...listWrites(conflict)],
    resolutions: [
      { action: 'restore', label: 'Restore it under the new key', effect: 'The row will return under its new key.' },
      { action: 'keep', label: 'Discard the key change', effect: 'The row will stay deleted, and its values under the new key will be discarded.' },
    ],
  }),
  copied_and_deleted: (conflict) => ({
    explanation: 'A migration copied this row from a table in which somebody else had deleted it. It is hidden for now.',
    sides: listWrites(conflict),
    resolutions: [
      { action: 'restore', label: 'Restore the row', effect: `${conflict.row.title} will be shown.` },
      { action: 'keep', label: 'Leave it deleted', effect: `${conflict.row.title} will be deleted.` },
    ],
  }),
  shared_key: (conflict) => ({
    explanation: 'Two rows with equal values were given this key, and are now one row. If both are needed, add the other in your application.',
    sides: listWrites(conflict, true),
    resolutions: [{ action: 'keep', label: 'Keep one row', effect: `${conflict.row.title} will stay as it is.` }, describeRowDeletion(conflict)],
  }),
};

/** @param {LoadedConflict} conflict @returns {Description} */
function describeDelete(conflict) {
  if (conflict.detail.cause) return describersByCause[conflict.detail.cause](conflict);
  const name = conflict.row.title;
  const { deletions = [], insertions = [], versions } = conflict.detail;
  if (conflict.detail.reason && deletions.length === 0) {
    return {
      explanation: 'Somebody decided to keep a row while somebody else removed it and gave its key to this row. To bring it back, revert its removal.',
      sides: listWrites(conflict, true),
      resolutions: [{ action: 'keep', label: 'Keep this row', effect: `${name} will stay as it is.` }, describeRowDeletion(conflict)],
    };
  }
  // A commit that gave the old key to another row records the key change in that row's insertion.
  const removals = [...deletions.filter(({ pending }) => !pending), ...insertions.filter((origin) => origin.moved_to)];
  if (new Set(removals.map((origin) => JSON.stringify(origin.moved_to))).size > 1 || deletions.length === 0) return describeCompetingKeyChanges(conflict, removals);
  if (deletions.every(({ pending }) => pending)) {
    return {
      explanation: 'A revert or a branch merge would have deleted this row, but it was edited or referred to since, so it is still shown.',
      sides: [...listWrites(conflict, true), ...listDeletions(conflict, 'Row to be deleted')],
      resolutions: [{ action: 'keep', label: 'Keep the row', effect: `${name} will stay as it is.` }, describeRowDeletion(conflict)],
    };
  }
  if (versions.length === 0) {
    return {
      explanation: 'This row was deleted while somebody else decided to keep it. It is hidden for now.',
      sides: [...listDeletions(conflict, 'Row deleted'), ...insertions.map((origin) => ({ label: 'Decision', origin, content: 'Row kept' }))],
      resolutions: [
        { action: 'restore', label: 'Restore the row', effect: `${name} will return, with the rows that were deleted along with it.` },
        { action: 'keep', label: 'Leave it deleted', effect: `${name} will stay deleted.` },
      ],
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

/** @param {LoadedConflict} conflict @returns {Description} */
function describeForeignKey(conflict) {
  const { parent: parentRow, detail: { deletions } } = conflict;
  const parent = parentRow?.title;
  if (conflict.actions.includes('keep')) {
    return {
      explanation: `This row was written for an earlier row with the key that ${parent} has now, and may not belong to it.`,
      sides: [...listWrites(conflict), ...listDeletions(conflict, `Key given to ${parent}`)],
      resolutions: [{ action: 'keep', label: `Keep it with ${parent}`, effect: `The row will belong to ${parent}.` }, describeRowDeletion(conflict)],
    };
  }
  return {
    explanation: ['This row refers to ', deletions && parentRow ? [parentRow.row_key.length > 0 ? renderRowLink(parentRow) : parent, ', which was deleted.'] : `${parent}, which does not exist.`,
      ' The row itself is still shown.'],
    sides: [...listWrites(conflict), ...listDeletions(conflict, `${parent} deleted`)],
    resolutions: [
      { action: 'restore', label: `Restore ${parent}`, effect: `${parent} will return, with the rows that were deleted along with it.` },
      describeRowDeletion(conflict),
    ],
  };
}

/** @param {LoadedConflict} conflict @returns {Description} */
function describeUnique(conflict) {
  const { duplicates, duplicateCount, detail: { columns = [] } } = conflict;
  return {
    explanation: [
      `${duplicateCount > 1 ? `${formatCount(duplicateCount, 'other row')} have` : 'Another row has'} the same ${columns.join(', ')}, which must be unique. `,
      duplicateCount > duplicates.length && `${duplicates.length} of them are shown here. `,
      'Correct a wrong value, or delete a row that was entered twice.',
    ],
    sides: [conflict, ...duplicates].map((violation) => ({
      label: renderRowLink(violation.row), origin: violation.detail.versions[0], content: renderValues(violation.row.values),
      resolution: describeRowDeletion(violation), violation,
    })),
    resolutions: [],
  };
}

/** @param {LoadedConflict} conflict @returns {Description} */
function describeCheck(conflict) {
  const { columns = [], expression } = conflict.detail;
  return {
    explanation: `This row breaks the rule ${expression ?? `that ${columns.join(', ')} needs a value`}. Correct the value, or delete the row.`,
    sides: listWrites(conflict),
    resolutions: [describeRowDeletion(conflict)],
  };
}

/** @param {LoadedConflict} conflict @returns {Description} */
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

/** @type {Record<string, (conflict: LoadedConflict) => Description>} */
const describersByKind = {
  update: describeUpdate,
  delete: describeDelete,
  foreign_key: describeForeignKey,
  unique: describeUnique,
  check: describeCheck,
  schema: describeSchema,
};

/** @param {LoadedConflict} conflict */
export function describeConflict(conflict) {
  return describersByKind[conflict.kind](conflict);
}
