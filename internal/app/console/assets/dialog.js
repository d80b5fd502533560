// The confirmation that precedes every write.

import { APIError } from './api.js';
import { renderButton, renderError, renderField, renderForm, renderLoadingState, renderSubmitButton, showToast } from './components.js';
import { createElement, setContent } from './dom.js';
import { reloadView } from './navigation.js';

/**
 * @typedef {object} Confirmation
 * @property {string} title
 * @property {string} confirmLabel
 * @property {boolean} [isDestructive]
 * @property {(markDestructive: (confirmLabel: string) => void) => Promise<Content>} loadPreview Describes the effect. A
 * rejection leaves the confirm button disabled.
 * @property {boolean} [hasPrecondition] Whether the node's refusal of `runAction` calls for a new preview.
 * @property {Content} [fields] Named controls, whose values `runAction` receives.
 * @property {(values: Record<string, string>) => Promise<unknown>} runAction A rejection keeps the dialog open.
 */

/** @param {Confirmation} confirmation */
export function confirmAction({ title, confirmLabel, isDestructive, loadPreview, hasPrecondition, fields, runAction }) {
  const preview = createElement('div', 'stack');
  const outcome = createElement('div', 'stack compact');
  const confirmButton = renderSubmitButton(confirmLabel);
  const cancelButton = renderButton('Cancel', () => dialog.close());

  /** @param {string} label @param {string} variant */
  function setConfirmButton(label, variant) {
    Object.assign(confirmButton, { textContent: label, className: `button ${variant}` });
  }

  /** @param {unknown} error */
  function isPreconditionFailure(error) {
    return Boolean(hasPrecondition) && error instanceof APIError && [404, 409].includes(error.status);
  }

  /** A preview of what an outdated page shows is refused until the page is loaded again. @param {unknown} [previewError] */
  function renderRetryButton(previewError) {
    return isPreconditionFailure(previewError) ? renderButton('Show the latest', reloadView) : renderButton('Preview again', showPreview);
  }

  async function showPreview() {
    setConfirmButton(confirmLabel, isDestructive ? 'destructive' : 'primary');
    confirmButton.disabled = true;
    setContent(outcome);
    setContent(preview, renderLoadingState('Computing the effect…'));
    try {
      setContent(preview, await loadPreview((label) => setConfirmButton(label, 'destructive')));
      confirmButton.disabled = false;
    } catch (error) {
      setContent(preview, renderError(error), isPreconditionFailure(error) && renderRetryButton(error));
    }
  }

  /** @param {Record<string, string>} values */
  async function handleSubmit(values) {
    confirmButton.disabled = cancelButton.disabled = true;
    setContent(outcome, renderLoadingState('Working…'));
    try {
      await runAction(values);
      dialog.close();
    } catch (error) {
      const isPreviewStale = isPreconditionFailure(error);
      const retryButton = isPreviewStale && await loadPreview(() => {}).then(() => renderRetryButton(), renderRetryButton);
      setContent(outcome, renderError(error), retryButton);
      [confirmButton.disabled, cancelButton.disabled] = [isPreviewStale, false];
      cancelButton.scrollIntoView({ block: 'nearest' });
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
  document.body.append(dialog);
  dialog.showModal();
  showPreview();
}

/** @param {string} defaultMessage */
export function renderMessageField(defaultMessage) {
  return renderField('Message for the history', createElement('input', { name: 'message', value: defaultMessage, maxlength: 1000 }));
}
