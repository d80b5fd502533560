// The confirmation that precedes every write.

import { renderButton, renderError, renderField, renderForm, renderLink, renderLoadingState, renderNotice, renderSubmitButton, showToast } from './components.js';
import { createElement, setContent } from './dom.js';
import { formatCount } from './format.js';
import { buildURL, navigateTo } from './navigation.js';

/**
 * @typedef {object} Confirmation
 * @property {string} title
 * @property {string} confirmLabel
 * @property {boolean} [isDestructive]
 * @property {() => Promise<Content>} loadPreview Describes the effect. A rejection leaves the confirm button disabled.
 * @property {Content} [fields] Named controls, whose values `runAction` receives.
 * @property {(values: Record<string, string>) => Promise<unknown>} runAction A rejection keeps the dialog open.
 */

/** @param {Confirmation} confirmation */
export async function confirmAction({ title, confirmLabel, isDestructive, loadPreview, fields, runAction }) {
  const preview = createElement('div', 'stack', renderLoadingState('Computing the effect…'));
  const outcome = createElement('div');
  const confirmButton = renderSubmitButton(confirmLabel, isDestructive ? 'destructive' : 'primary');
  const cancelButton = renderButton('Cancel', () => dialog.close());

  /** @param {Record<string, string>} values */
  async function handleSubmit(values) {
    confirmButton.disabled = cancelButton.disabled = true;
    setContent(outcome, renderLoadingState('Working…'));
    try {
      await runAction(values);
      dialog.close();
    } catch (error) {
      setContent(outcome, renderError(error));
      confirmButton.disabled = cancelButton.disabled = false;
      // A browser lets a repeated Escape close the dialog, and the failure must still be seen.
      if (!dialog.open) showToast(renderError(error));
    }
  }

  const dialog = createElement('dialog', { 'aria-labelledby': 'dialog-title' }, renderForm('stack', handleSubmit,
    createElement('h2', { id: 'dialog-title' }, title), preview, fields, outcome,
    createElement('div', 'actions', cancelButton, confirmButton)));
  dialog.addEventListener('cancel', (event) => cancelButton.disabled && event.preventDefault());
  dialog.addEventListener('close', () => dialog.remove());
  addEventListener('hashchange', () => dialog.close(), { once: true });
  confirmButton.disabled = true;
  document.body.append(dialog);
  dialog.showModal();
  try {
    setContent(preview, await loadPreview());
    confirmButton.disabled = false;
  } catch (error) {
    setContent(preview, renderError(error));
  }
}

/** @param {string} defaultMessage */
export function renderMessageField(defaultMessage) {
  return renderField('Message for the history', createElement('input', { name: 'message', value: defaultMessage, maxlength: 1000 }));
}

/**
 * Describes the dry run of a revert or a merge.
 * @param {CommitResult} result
 */
export function renderCommitPreview(result) {
  return [
    createElement('p', '', createElement('strong', '', formatCount(result.row_count, 'row')), ' will change, on every node once it has synced.'),
    result.conflict_count > 0
      ? renderNotice('warning', createElement('strong', '', `${formatCount(result.conflict_count, 'conflict')} will open. `),
        'Later edits stay visible, and each overlap or broken rule is listed under Conflicts.')
      : renderNotice('success', 'No conflict will open with the edits that this node has received so far.'),
  ];
}

/**
 * Reports a commit, and loads `url`.
 * @param {string} summary @param {CommitResult} result @param {string} url
 */
export function reportCommit(summary, result, url = location.hash) {
  showToast([summary, result.conflict_count > 0 && ` ${formatCount(result.conflict_count, 'conflict')} opened.`,
    result.commit && [' ', renderLink(buildURL('commit', { id: result.commit }), 'View the commit')]]);
  navigateTo(url);
}
