// The dialogs that resolve one conflict or many.

import { confirmCommit, renderEffectList } from '../commit-dialog.js';
import { createElement } from '../dom.js';
import { formatCount, formatRowName } from '../format.js';
import { renderLabelledRowLink } from '../records.js';
import { loadDiscardedValues } from './discarded-values.js';

/** @typedef {{action: ResolutionAction, version?: string, label: string, effect: Content}} Resolution */
/** @typedef {{kind?: string, table?: string, commit?: string, author?: string, user?: string, node?: string, search?: string}} ConflictFilter */

/** @type {Resolution} */
export const combination = {
  action: 'combine', label: 'Combine the edits', effect: 'The value will have the changes of every edit. That is possible if they changed different lines, or different keys of a JSON object.',
};

/** @type {Resolution[]} */
export const bulkResolutions = [
  { action: 'keep', label: 'Keep what is shown', effect: 'The tables will stay as they are, and the competing edits will be discarded.' },
  { action: 'choose', label: 'Use this commit’s values', effect: 'Each cell will take the value that the commit wrote.' },
  combination,
  { action: 'restore', label: 'Restore deleted data', effect: 'The deleted rows, missing parent rows or dropped columns will return.' },
  { action: 'delete', label: 'Delete the rows', effect: 'The row of each conflict will be deleted, with any rows that are set to be deleted along with it.' },
];

/**
 * @param {Resolution} resolution @param {string} defaultMessage
 * @param {object} target The request's fields that select conflicts, and refuse it if the page is out of date.
 * @param {Conflict[]} [shownConflicts] Those of the selected conflicts that the page has loaded.
 */
export function openDialog(resolution, defaultMessage, target, shownConflicts = []) {
  const { action, version, label, effect } = resolution;
  confirmCommit({
    title: `${label}?`,
    verb: 'Resolve',
    defaultMessage,
    path: '/conflicts/resolve',
    body: { ...target, action, version },
    introduction: createElement('div', 'stack compact', effect),
    conflictNote: 'Each is listed under Conflicts. An edit that it holds stays hidden until somebody chooses it.',
    renderWarning: (/** @type {ResolutionResult} */ {
      skipped_count: skippedCount = 0, skipped_rows: rows = [], joined_count: joinedCount = 0, joined_rows: joinedRows = [], shared_edits: edits = [],
    }, loadRow) => [
      renderEffectList('danger', 'Declares that rows which were added separately under these keys are the same. They can no longer be separated',
        joinedRows, joinedCount, (row) => renderLabelledRowLink(row, loadRow)),
      renderEffectList('warning', 'These edits were made after the rows met, and stay under the old key', edits, edits.length,
        (edit) => `${formatRowName(edit)}: ${edit.column_name} ${edit.value}`),
      renderEffectList('warning', `Leaves ${formatCount(skippedCount, 'conflict')} open, with values that you have not been shown`,
        rows, skippedCount, formatRowName),
    ],
    loadDiscardedValues: () => loadDiscardedValues(shownConflicts, resolution),
    formatOutcome: (preview) => `${formatCount(preview.closed_conflict_count, 'conflict')} closed.`,
  });
}

/** @param {Conflict[]} conflicts */
export function listRevisions(conflicts) {
  return Object.fromEntries(conflicts.map(({ id, revision }) => [id, revision]));
}

/** @param {Conflict[]} conflicts @param {Resolution} resolution */
export function confirmResolution(conflicts, resolution) {
  const [first] = conflicts;
  const hasOneRow = conflicts.length === 1 && first.row_key.length > 0;
  openDialog(resolution, hasOneRow ? `Resolve a conflict in ${formatRowName(first)}` : `Resolve ${formatCount(conflicts.length, 'conflict')}`,
    { ids: conflicts.map(({ id }) => id), revisions: listRevisions(conflicts) }, conflicts);
}

/**
 * @param {ConflictFilter} filter @param {Conflict[]} shownConflicts
 * @param {number} conflictCount The number on all pages. @param {Resolution} resolution
 */
export function confirmFilteredResolution(filter, shownConflicts, conflictCount, resolution) {
  openDialog(resolution, 'Resolve conflicts in bulk',
    { ...filter, all: true, skip_changed: true, expected_count: conflictCount, revisions: listRevisions(shownConflicts) }, shownConflicts);
}
