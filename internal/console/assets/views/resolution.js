// The dialogs that resolve one conflict or many.

import { callAPI } from '../api.js';
import { createElement } from '../dom.js';
import { confirmAction, renderMessageField, reportCommit } from '../dialog.js';
import { formatCount, formatRowName } from '../format.js';

/** @typedef {{action: ResolutionAction, version?: string, label: string, effect: Content}} Resolution */

/** @type {Resolution[]} */
export const bulkResolutions = [
  { action: 'keep', label: 'Keep what is shown', effect: 'The tables will stay as they are, and the competing edits will be discarded.' },
  { action: 'choose', label: 'Use this commit’s values', effect: 'Each cell will take the value that the commit wrote.' },
  { action: 'restore', label: 'Restore deleted data', effect: 'The deleted rows, missing parent rows or dropped columns will return.' },
  { action: 'delete', label: 'Delete the rows', effect: 'The row of each conflict will be deleted, with the rows that its table deletes in cascade.' },
];

/**
 * @param {Resolution} resolution @param {string} defaultMessage
 * @param {(body: {dry_run?: boolean, message?: string}) => Promise<ResolutionResult>} sendResolution
 */
function openDialog({ action, label, effect }, defaultMessage, sendResolution) {
  confirmAction({
    title: `${label}?`,
    confirmLabel: 'Resolve',
    isDestructive: action === 'delete',
    fields: renderMessageField(defaultMessage),
    async loadPreview() {
      const preview = await sendResolution({ dry_run: true });
      return [
        createElement('div', 'stack compact', effect),
        createElement('p', 'muted',
          `This resolves ${formatCount(preview.resolved_count, 'conflict')} and writes ${formatCount(preview.row_count, 'row')}, on every node once it has synced. `,
          preview.conflict_count > 0 && `It opens ${formatCount(preview.conflict_count, 'other conflict')}. `,
          'It can be reverted from History.'),
      ];
    },
    async runAction({ message }) {
      const result = await sendResolution({ message });
      reportCommit(`${formatCount(result.resolved_count, 'conflict')} resolved.`, result);
    },
  });
}

/** @param {Conflict} conflict @param {Resolution} resolution */
export function confirmResolution(conflict, resolution) {
  const { action, version } = resolution;
  const path = `/conflicts/${conflict.id}`;
  const subject = conflict.row_key.length > 0 ? formatRowName(conflict) : 'the schema';
  openDialog(resolution, `Resolve a conflict in ${subject}`, async (body) => {
    // A resolution supersedes every version, including one that arrived after the page loaded.
    if (JSON.stringify((await callAPI('GET', path)).detail) !== JSON.stringify(conflict.detail)) {
      throw new Error('Another edit has changed this conflict. Reload the page to see it before deciding.');
    }
    return callAPI('POST', `${path}/resolve`, { body: { action, version, ...body } });
  });
}

/** @param {Resolution} resolution @param {object} target Either `ids`, or `all` with a filter. */
export function confirmBulkResolution(resolution, target) {
  const { action, version, label } = resolution;
  openDialog(resolution, `Resolve conflicts: ${label.toLowerCase()}`, (body) =>
    callAPI('POST', '/conflicts/resolve', { body: { ...target, action, version, ...body } }));
}
