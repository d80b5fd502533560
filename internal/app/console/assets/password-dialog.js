// The form in which the logged-in account changes its own password.

import { account } from './account.js';
import { changePassword } from './api.js';
import { renderField, showToast } from './components.js';
import { confirmAction } from './dialog.js';
import { createElement } from './dom.js';

/** @param {string} label @param {string} name @param {string} autocomplete */
function renderPasswordField(label, name, autocomplete) {
  return renderField(label, createElement('input', { name, type: 'password', required: true, autocomplete }));
}

export function showPasswordDialog() {
  confirmAction({
    title: 'Change your password',
    confirmLabel: 'Change password',
    loadPreview: async () => createElement('p', '', 'The new password works on this node at once, and on the others when they sync.'),
    fields: [
      renderPasswordField('Current password', 'currentPassword', 'current-password'),
      renderPasswordField('New password', 'newPassword', 'new-password'),
      renderPasswordField('Repeat the new password', 'repeatedPassword', 'new-password'),
    ],
    async runAction({ currentPassword, newPassword, repeatedPassword }) {
      if (newPassword !== repeatedPassword) throw new Error('The two new passwords differ.');
      await changePassword(account.account, currentPassword, newPassword);
      showToast('Your password is changed.');
    },
  });
}
