// Describes a conflict of each kind: what happened, the competing sides, and the resolutions that fit.

import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { renderRowLink, renderValue, renderValues } from '../records.js';
import { latestStatus } from '../status.js';
import { combination } from './resolution.js';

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
 * @property {Resolution} [separation] Makes this side's insert a row of its own, once it has a key.
 * @property {RowConflict} [violation] The conflict of this side's row, which a corrected value closes.
 */
/** @typedef {{explanation: Content, sides: Side[], resolutions: Resolution[]}} Description */

/** @param {RowConflict} conflict @returns {Resolution} */
function describeRowDeletion(conflict) {
  const name = conflict.row.title;
  return { action: 'delete', label: `Delete ${name}`, effect: `${name} will be deleted, with any rows that are set to be deleted along with it.` };
}

/** @param {Scalar[]} key */
function formatKey(key) {
  return `#${key.join(', ')}`;
}

/** @param {Conflict} conflict */
function formatSeparatedKeys({ detail }) {
  return detail.separated_to?.map(formatKey).join(', ') ?? 'another row';
}

/** Such a conflict's table name can belong to another table now. @param {Conflict} conflict */
export function isInDroppedTable({ kind, actions, detail }) {
  return kind === 'schema' ? actions.includes('restore') && !detail.columns : kind === 'delete' && !actions.includes('restore');
}

/** The row that the table shows under such a conflict's key is another one. @param {Conflict} conflict */
export function isHiddenDuplicate({ kind, detail }) {
  return kind === 'unique' && detail.constraint === 'PRIMARY';
}

/**
 * Returns a side for each commit that wrote the conflict's versions, and for each row that it wrote.
 * @param {Conflict} conflict @param {boolean} [isShown]
 * @returns {Side[]}
 */
function listWrites({ detail }, isShown) {
  return [...Map.groupBy(detail.versions, (version) => JSON.stringify([version.commit, version.moved_to, version.previous_row])).values()].map((versions) => ({
    label: versions[0].moved_to ? `Values under the new key ${formatKey(versions[0].moved_to)}` : 'Values written',
    origin: versions[0], isShown: isShown && versions.every(({ shown }) => shown),
    content: renderValues(versions.map(({ column, value }) => [column, value])),
  }));
}

/** @param {Conflict} conflict @param {string} text @returns {Side[]} */
function listDeletions({ detail, kind }, text) {
  return (detail.deletions ?? []).map((origin) => ({
    label: origin.moved_to ? 'Key change' : 'Deletion', origin, isShown: kind === 'delete' && !origin.pending,
    content: createElement('span', 'deletion', origin.moved_to ? `Key changed to ${formatKey(origin.moved_to)}` : text),
  }));
}

/**
 * Returns `value` with escapes, if only white space or invisible characters tell it from one of `others`.
 * @param {Scalar} value @param {Scalar[]} others
 */
function renderInvisibleCharacters(value, others) {
  const invisible = /[\s\p{Cc}\p{Cf}]/gu;
  /** @param {Scalar} text */
  const getVisibleText = (text) => String(text).replace(invisible, '');
  /** @param {string} character */
  const escapeCharacter = (character) => (character === ' ' ? '␣' : `\\u{${character.codePointAt(0)?.toString(16)}}`);
  return typeof value === 'string' && others.some((other) => typeof other === 'string' && other !== value && getVisibleText(other) === getVisibleText(value))
    && createElement('p', 'muted', 'With its invisible characters: ', renderValue(JSON.stringify(value).replace(invisible, escapeCharacter)));
}

/** @param {Record<string, number>} [counts] By table. */
function formatChildCounts(counts = {}) {
  return Object.entries(counts).map(([table, count]) => `${formatCount(count, 'row')} of ${table}`).join(', ');
}

/** @param {LoadedConflict} conflict @param {Side[]} versionSides Parallel to the conflict's versions. @returns {Description} */
function describeConcurrentInserts(conflict, versionSides) {
  const { insertions = [], versions } = conflict.detail;
  /** @type {Side[]} */
  const sides = versionSides.map((side, index) => {
    const { id, inserts = [], moved_to: newKey, rewritten_by: rewriter } = versions[index];
    if (newKey && rewriter && conflict.detail.separated_to) {
      return { ...side, label: `${conflict.column_name} of ${formatKey(newKey)}, before the edit`, resolution: undefined };
    }
    if (newKey) {
      const effect = `The edits and the related rows that arrived for ${formatKey(newKey)} will be moved there.`;
      return { ...side, resolution: { action: 'separate', version: id, label: `Move it to ${formatKey(newKey)}`, effect } };
    }
    const insert = inserts.length === 1 && insertions.find(({ commit }) => commit === inserts[0]);
    if (!insert) return side;
    const [children, sharedChildren] = [insert.child_counts, insert.shared_child_counts].map(formatChildCounts);
    const entries = Object.entries(insert.values ?? {});
    // A policy or a later edit can give the table another value than that of the shown insert.
    const differingCells = conflict.row.values.filter(([column, value]) => entries.some(([ownColumn, ownValue]) => ownColumn === column && ownValue !== value));
    return {
      ...side,
      content: [side.content, renderValues(entries.filter(([column]) => column !== conflict.column_name)), children && createElement('p', 'muted', `With ${children}`),
        side.isShown && differingCells.length > 0 && [createElement('p', 'muted', 'But the table shows:'), renderValues(differingCells)],
        sharedChildren && createElement('p', 'muted', `Shares ${sharedChildren} with the other, in a conflict of their own`)],
      separation: insert.inseparable_column || latestStatus?.scope ? undefined : {
        action: 'separate', version: id, label: 'Make it a separate row', effect: [`It will hold these values${children && `, and get ${children}`}:`, renderValues(entries)],
      },
    };
  });
  if (insertions.length === 0 && conflict.detail.separated_to) {
    return {
      explanation: [`The author of an edit saw this row and ${formatSeparatedKeys(conflict)} as one, before they were separated. `,
        'The edit was applied only to this row. If it belongs to the other, correct both in your application.'],
      sides, resolutions: [],
    };
  }
  if (insertions.length === 0) {
    return {
      explanation: 'Two rows with this key were separated. An edit of the other row arrived afterwards, and is not applied to either yet.',
      sides, resolutions: [],
    };
  }
  if (!conflict.actions.includes('separate')) {
    return {
      explanation: [`Rows with this key were added separately, and one value of ${insertions[0].inseparable_column} has since replaced both of theirs. `,
        'If they are different entities, first revert the commit that wrote it. Otherwise choose a value.'],
      sides, resolutions: [],
    };
  }
  return {
    explanation: [`Rows with this key were added separately, and are shown as one. If they are different entities, separate them${latestStatus?.scope ? ' on a server' : ''}. `,
      'Choosing a value declares them the same, and joins the rows that refer to them.'],
    sides, resolutions: [],
  };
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
    const content = [
      version.group_values ? renderValues(entries) : createElement('div', 'large-value', renderValue(version.value)),
      renderInvisibleCharacters(version.value, versions.map(({ value }) => value)),
    ];
    return { label: version.group_values ? 'Values that belong together' : version.column, origin: version, isShown, content, resolution };
  });
  if (conflict.detail.cause === 'concurrent_inserts') return describeConcurrentInserts(conflict, sides);
  if (conflict.detail.cause) {
    return {
      explanation: `The total of ${conflict.column_name} is uncertain: ${conflict.detail.reason}. Each value is the total that its author saw.`,
      sides, resolutions: [{ action: 'keep', label: 'Keep what is shown', effect: `${conflict.column_name} will stay as it is.` }],
    };
  }
  const [{ priority, rewritten_by: rewriter }] = versions;
  if (priority === 'derived' && conflict.commits?.some(({ id, kind }) => id === rewriter && kind === 'resolution')) {
    return {
      explanation: `This row was restored with its ${conflict.column_name} from before the deletion. An edit that was made meanwhile is not applied yet. Choose the right value.`,
      sides, resolutions: [],
    };
  }
  const explanation = versions.some(({ computed }) => computed)
    ? `Separate edits changed ${conflict.column_name}, and at least one calculated it from the earlier value. No value here includes all of the edits. If none is right, correct it in your application first.`
    : `Separate edits gave ${conflict.column_name} different values. Choose the right one.`;
  return { explanation, sides, resolutions: conflict.actions.includes('combine') ? [combination] : [] };
}

/**
 * @param {LoadedConflict} conflict @param {Origin[]} removals The commits that deleted the row or changed its key.
 * @returns {Description}
 */
function describeCompetingKeyChanges(conflict, removals) {
  const { deletions = [], versions } = conflict.detail;
  const oldKey = formatKey(conflict.row_key);
  const isOldKeyShown = deletions.every(({ pending }) => pending);
  const hasHiddenValues = !isOldKeyShown && versions.length > 0;
  const discardedValues = hasHiddenValues && ` The values written under ${oldKey} will be discarded.`;
  /** @type {Resolution[]} */
  const restoration = [{
    action: 'restore', label: `Restore ${oldKey} too`, effect: `A separate row will be shown under ${oldKey}. The row under each new key will stay.`,
  }];
  return {
    explanation: [
      `This row’s key was changed while somebody else ${removals.every((origin) => origin.moved_to) ? 'gave it another key, or kept it under the old one' : 'deleted it'}. `,
      'It is shown under each new key.', isOldKeyShown && ` A row is shown under ${oldKey} too.`, hasHiddenValues && ` The values written under ${oldKey} are hidden.`,
    ],
    sides: [
      ...removals.map((origin) => ({
        label: origin.moved_to ? 'Key changed to' : 'Deletion', origin, isShown: Boolean(origin.moved_to),
        content: origin.moved_to ? renderRowLink({ ...conflict, row_key: origin.moved_to }) : createElement('span', 'deletion', 'Row deleted'),
      })),
      ...listWrites(conflict, isOldKeyShown),
    ],
    resolutions: [
      { action: 'keep', label: 'Keep it under the new key', effect: ['The tables will stay as they are.', discardedValues] },
      ...(hasHiddenValues ? restoration : []),
      isOldKeyShown
        ? describeRowDeletion(conflict)
        : { action: 'delete', label: 'Delete it under the new key', effect: ['The row will be deleted under each new key.', discardedValues] },
    ],
  };
}

/** Describes either key of a key update that a deletion hides. @param {LoadedConflict} conflict @returns {Description} */
function describeHiddenKeyChange(conflict) {
  const { versions } = conflict.detail;
  const key = formatKey(conflict.row_key);
  if (versions.some((version) => version.shown && !version.moved_to)) {
    const unchanged = `${conflict.row.title} will stay as it is.`;
    return {
      explanation: `The key of an earlier row was changed from ${key} while somebody else deleted or replaced that row. It is hidden for now, and another row has this key.`,
      sides: [...listDeletions(conflict, 'Earlier row deleted'), ...listWrites(conflict, true)],
      resolutions: [
        { action: 'restore', label: 'Restore it under the new key', effect: `The earlier row will return under its new key. ${unchanged}` },
        { action: 'keep', label: 'Discard the key change', effect: `The earlier row will stay deleted, and its values will be discarded. ${unchanged}` },
      ],
    };
  }
  const hasValuesUnderOldKey = versions.some((version) => version.moved_to) && versions.some((version) => !version.moved_to);
  return {
    explanation: ['This row’s key was changed while somebody else deleted or replaced the row. It is hidden under both keys for now.',
      hasValuesUnderOldKey && ` Other values were written under ${key}, and are hidden too.`],
    sides: [...listDeletions(conflict, 'Row deleted').map((side) => ({ ...side, isShown: !side.origin?.moved_to })), ...listWrites(conflict)],
    resolutions: hasValuesUnderOldKey ? [
      { action: 'restore', label: 'Restore both rows', effect: `The row will return under its new key, and a separate row will be shown under ${key}.` },
      { action: 'keep', label: 'Discard both rows', effect: `The values under the new key and those written under ${key} will be discarded.` },
    ] : [
      { action: 'restore', label: 'Restore it under the new key', effect: 'The row will return under its new key.' },
      { action: 'keep', label: 'Discard the key change', effect: 'The row will stay deleted, and its values under the new key will be discarded.' },
    ],
  };
}

/**
 * Names what a deletion or a key update had not seen, and what the actions do with it.
 * @param {LoadedConflict} conflict
 * @returns {{event: string, sides: Side[], restored: string, discarded: string}}
 */
function describeUnseenWrite(conflict) {
  const { insertions = [], versions } = conflict.detail;
  const name = conflict.row.title;
  const currentVersions = versions.filter((version) => !version.previous_row);
  if (insertions.some(({ pending }) => !pending)) {
    return {
      event: 'wrote a row with its key',
      sides: versions.length > 0 ? listWrites(conflict) : insertions.map((origin) => ({ label: 'Key written', origin, content: 'Row written' })),
      restored: `The row that was written under ${formatKey(conflict.row_key)} will be shown`, discarded: ', and the row that was written will be discarded',
    };
  }
  if (versions.length + insertions.length === 0) return { event: 'changed it', sides: [], restored: `${name} will return`, discarded: '' };
  if (versions.length === 0) {
    const sides = insertions.map((origin) => ({ label: 'Decision', origin, content: 'Row kept' }));
    return { event: 'decided to keep it', sides, restored: `${name} will return`, discarded: '' };
  }
  const hasCompetingEdits = currentVersions.some((version) => currentVersions.some(({ column, value }) => column === version.column && value !== version.value));
  const edits = hasCompetingEdits ? 'one edit of each column' : 'the edit';
  return {
    event: currentVersions.length > 0 ? 'edited it' : 'edited an earlier row with its key', sides: listWrites(conflict),
    restored: currentVersions.length > 0 ? `${name} will return with ${edits}` : `${name} will return without the edit`, discarded: ', and the edit will be discarded',
  };
}

/** @param {LoadedConflict} conflict @param {Scalar[]} [newKey] Where the removal moved the row. @returns {Description} */
function describeHiddenRow(conflict, newKey) {
  const { event, sides: writes, restored, discarded } = describeUnseenWrite(conflict);
  const sides = [...listDeletions(conflict, 'Row deleted'), ...writes];
  const previousRowNote = conflict.detail.versions.some((version) => version.previous_row) && ' An edit of an earlier row with its key stays hidden.';
  if (!newKey) {
    return {
      explanation: `This row was deleted while somebody else ${event}. It is hidden for now.`,
      sides,
      resolutions: [
        { action: 'restore', label: 'Restore the row', effect: [`${restored}. The rows that were deleted along with it will return too.`, previousRowNote] },
        { action: 'keep', label: 'Leave it deleted', effect: `${conflict.row.title} will stay deleted${discarded}.` },
      ],
    };
  }
  const movedKey = formatKey(newKey);
  return {
    explanation: [`This row’s key was changed to `, renderRowLink({ ...conflict, row_key: newKey }), ` while somebody else ${event}. `,
      conflict.detail.versions.length > 0 && `The values written here are not applied to ${movedKey}. If they belong there, enter them in your application first.`],
    sides,
    resolutions: [
      { action: 'restore', label: 'Restore it as a separate row', effect: [`${restored}, as a separate row. ${movedKey} will stay as it is.`, previousRowNote] },
      { action: 'keep', label: 'Keep only the new key', effect: `${movedKey} will stay as it is${discarded}.` },
    ],
  };
}

/** @type {Record<string, (conflict: LoadedConflict) => Description>} */
const describersByCause = {
  moved_and_removed: describeHiddenKeyChange,
  concurrent_inserts(conflict) {
    const description = describeHiddenRow(conflict);
    const keys = (conflict.detail.separated_to ?? []).map(formatKey).join(', ');
    return { ...description, explanation: [description.explanation, keys && ` A part of it was separated as ${keys} meanwhile, and is not deleted.`] };
  },
  copied_and_deleted: (conflict) => (isInDroppedTable(conflict) ? {
    explanation: 'This row was deleted while somebody else reverted the migration that made its table. If its original is shown again, delete that too.',
    sides: listDeletions(conflict, 'Row deleted'),
    resolutions: [{ action: 'keep', label: 'Dismiss', effect: 'The tables will stay as they are.' }],
  } : {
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
  const { deletions = [], insertions = [] } = conflict.detail;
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
  if (deletions.some(({ pending }) => !pending)) return describeHiddenRow(conflict, removals[0].moved_to);
  const newKey = deletions.find((origin) => origin.moved_to)?.moved_to;
  return {
    explanation: newKey
      ? ['A revert or a branch merge copied this row to ', renderRowLink({ ...conflict, row_key: newKey }),
        ' to change its key, but it was edited or referred to since, so it is still shown under this key too.']
      : 'A revert or a branch merge would have deleted this row, but it was edited or referred to since, so it is still shown.',
    sides: [...listWrites(conflict, true), ...listDeletions(conflict, 'Row to be deleted')],
    resolutions: [{ action: 'keep', label: 'Keep the row', effect: `${name} will stay as it is.` }, describeRowDeletion(conflict)],
  };
}

/** @param {LoadedConflict} conflict @returns {Description} */
function describeForeignKey(conflict) {
  const { parent: parentRow, detail: { deletions } } = conflict;
  const parent = parentRow?.title;
  if (conflict.detail.separated_to) {
    return {
      explanation: [`The author of this row saw ${parent} and ${formatSeparatedKeys(conflict)} as one, before they were separated. `,
        `Queries join it to ${parent}. If it belongs to the other, change it in your application.`],
      sides: listWrites(conflict),
      resolutions: [{ action: 'keep', label: `Keep it with ${parent}`, effect: `The row will belong to ${parent}.` }, describeRowDeletion(conflict)],
    };
  }
  if (conflict.detail.cause === 'concurrent_inserts') {
    const newKey = conflict.detail.parent_moved_to && formatKey(conflict.detail.parent_moved_to);
    return {
      explanation: newKey
        ? `This row was written for a row that has since been separated from ${parent}, as ${newKey}. Queries still join it to ${parent}.`
        : ['Rows with the key of ', parentRow?.row_key.length ? renderRowLink(parentRow) : parent,
          ' were added separately, and this row was written for only one of them. Queries can join it to the other’s values. Resolve that row’s conflict first.'],
      sides: listWrites(conflict),
      resolutions: [
        { action: 'separate', label: `Move it to ${newKey}`, effect: `The edits and the related rows that arrived for ${newKey} will be moved there.` },
        { action: 'keep', label: `Keep it with ${parent}`, effect: `The row will belong to ${parent}.` }, describeRowDeletion(conflict),
      ],
    };
  }
  if (conflict.actions.includes('keep')) {
    return {
      explanation: `This row was written for an earlier row with the key that ${parent} has now, and may not belong to it.`,
      sides: [...listWrites(conflict), ...listDeletions(conflict, `Key given to ${parent}`)],
      resolutions: [{ action: 'keep', label: `Keep it with ${parent}`, effect: `The row will belong to ${parent}.` }, describeRowDeletion(conflict)],
    };
  }
  const newKey = deletions?.every((origin) => origin.moved_to) && deletions[0].moved_to;
  if (newKey && conflict.detail.cause === 'parent_moved') {
    const effect = `The row will refer to ${formatKey(newKey)}.`;
    return {
      explanation: `This row refers to ${parent} by the key that it had before that was changed to ${formatKey(newKey)}.`,
      sides: [...listWrites(conflict), ...listDeletions(conflict, '')],
      resolutions: [{ action: 'restore', label: 'Follow the new key', effect }, describeRowDeletion(conflict)],
    };
  }
  const effect = newKey ? `${parent} will return as a separate row. ${formatKey(newKey)} will stay as it is.` : `${parent} will return, with any edit that its deletion hid, and the rows that were deleted along with it.`;
  const alternative = !deletions && ' If that row still exists with another value, this row will get that value instead.';
  // A download removes the values of a deleted row from a scoped node.
  const needsServer = Boolean(latestStatus?.scope) && parentRow?.values.length === 0 && conflict.commits?.some(({ id, pruned }) => pruned && id === deletions?.[0].commit);
  const removal = newKey ? `whose key was changed to ${formatKey(newKey)}` : 'which was deleted';
  return {
    explanation: ['This row refers to ', deletions && parentRow ? [parentRow.row_key.length > 0 ? renderRowLink(parentRow) : parent, `, ${removal}.`] : `${parent}, which is missing.`,
      ' The row itself is still shown.', needsServer && ' This node no longer holds the deleted row: open this conflict on a server to see or restore it.', newKey && ' To make it refer to the new key, change it in your application.'],
    sides: [...listWrites(conflict), ...listDeletions(conflict, `${parent} deleted`)],
    resolutions: needsServer
      ? [describeRowDeletion(conflict)]
      : [{ action: 'restore', label: `Restore ${parent}`, effect: [effect, alternative] }, describeRowDeletion(conflict)],
  };
}

/** @param {LoadedConflict} conflict @returns {Description} */
function describeUnique(conflict) {
  const { duplicates, duplicateCount, detail: { columns = [] } } = conflict;
  if (isHiddenDuplicate(conflict)) {
    return {
      explanation: 'Two different rows were given this key. The table shows one, and the other is hidden.',
      sides: [{ label: 'The shown row', content: renderValues(conflict.row.values), isShown: true }, ...listWrites(conflict).map((side) => ({ ...side, label: 'The hidden row' }))],
      resolutions: [
        { action: 'restore', label: 'Show the hidden row instead', effect: 'The row that is shown now will be hidden, in a conflict like this one.' },
        { action: 'delete', label: 'Delete the hidden row', effect: `The hidden row will be deleted. ${conflict.row.title} will stay as it is.` },
      ],
    };
  }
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
  const { columns = [], constraint, expression, reason } = conflict.detail;
  if (conflict.detail.cause === 'total_out_of_range') {
    return {
      explanation: `In ${columns[0]} of this row, ${reason}. Correct the value, or keep the one that is shown.`,
      sides: listWrites(conflict),
      resolutions: [{ action: 'keep', label: 'Keep what is shown', effect: `The value that is shown will be the total of ${columns[0]}.` }, describeRowDeletion(conflict)],
    };
  }
  const problem = reason
    ? `In this row, ${constraint} is calculated as ${expression}, and ${reason}`
    : `This row breaks the rule ${expression ?? `that ${columns.join(', ')} needs a value`}`;
  return {
    explanation: `${problem}. Correct the value, or delete the row.`,
    sides: listWrites(conflict),
    resolutions: [describeRowDeletion(conflict)],
  };
}

/** @param {LoadedConflict} conflict @returns {Description} */
function describeSchema(conflict) {
  const { change, changes, reason, statement, columns = [], values = [] } = conflict.detail;
  if (changes) {
    return {
      explanation: `Changes of an account overlapped: ${reason}. Set the password again, or dismiss this.`,
      sides: changes.map((origin) => ({ label: 'Account change', origin, content: createElement('code', '', statement) })),
      resolutions: [{ action: 'keep', label: 'Dismiss', effect: 'The account will stay as it is now.' }],
    };
  }
  if (conflict.row_key.length === 0) {
    return {
      explanation: `A schema change could not be applied as it was written: ${reason}.`,
      sides: change ? [{ label: 'Schema change', origin: change, content: createElement('code', '', statement) }] : [],
      resolutions: [{ action: 'keep', label: 'Dismiss', effect: 'The schema will stay as it is now.' }],
    };
  }
  const explanation = `A schema change overlapped with this row: ${reason}.`;
  const sides = [...listDeletions(conflict, 'Row deleted'), ...listWrites(conflict)];
  if (conflict.actions.includes('restore')) {
    const dropped = isInDroppedTable(conflict) ? 'table' : 'column';
    const copyNote = conflict.detail.deletions && ' If a migration’s copy of this deleted row is hidden, it will be deleted.';
    return {
      explanation,
      sides,
      resolutions: [
        { action: 'restore', label: 'Undo the drop', effect: `The dropped ${dropped} will return with its data, under a new name if another ${dropped} has its name.` },
        {
          action: 'keep', label: 'Accept the change',
          effect: [`The ${dropped} will stay dropped. The changes listed in this conflict return only if the drop is undone.`, copyNote],
        },
      ],
    };
  }
  const effect = ['The values listed in this conflict will be discarded, and the row will hold:', renderValues(columns.map((column, index) => [column, values[index]]))];
  return {
    explanation: `${explanation} To store another value, set it in your application.`,
    sides,
    resolutions: [{ action: 'keep', label: 'Accept the change', effect }, describeRowDeletion(conflict)],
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
