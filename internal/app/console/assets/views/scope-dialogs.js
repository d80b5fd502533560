// The dialogs that change the scopes, and that pin or release one row.

import { callAPI } from '../api.js';
import { renderField, renderTable, showToast } from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatTableName } from '../format.js';
import { reloadView } from '../navigation.js';

/** @type {Record<string, string>} */
const ruleEffects = {
  root: 'The rows with the scope’s values',
  owned: 'The rows whose parent it holds',
  shared: 'All rows',
  shared_writable: 'All rows, which it can also change',
  full_only: 'No rows',
  local: 'Its own node-local rows',
};

/** @param {ScopeTableRule[]} rules */
export function renderTableRules(rules) {
  const hasCounts = rules.some((rule) => rule.row_count !== undefined);
  return rules.length > 0 && renderTable(['Table', 'A scoped node holds', ...hasCounts ? ['Rows'] : [], 'Note'], rules.map((rule) => [
    formatTableName(rule.database, rule.table_name),
    [ruleEffects[rule.rule], rule.owner_key && `, by ${rule.owner_key}`],
    ...hasCounts ? [rule.row_count?.toLocaleString()] : [],
    rule.note,
  ]));
}

/** @param {string} operation @param {object} body @param {string} title @param {string} effect */
export function confirmScopeChange(operation, body, title, effect) {
  confirmAction({
    title,
    confirmLabel: 'Apply',
    async loadPreview() {
      const { tables } = await callAPI('POST', `/scopes/${operation}`, { body: { ...body, dry_run: true } });
      return [createElement('p', '', effect), renderTableRules(tables)];
    },
    async runAction() {
      await callAPI('POST', `/scopes/${operation}`, { body });
      showToast('The scopes are changed. Each scoped node follows at its next sync.');
      reloadView();
    },
  });
}

/** @param {ScopeRoot} root @param {string} scope @param {'pin' | 'unpin' | 'fetch'} operation */
export function confirmPinChange({ database, table_name: tableName }, scope, operation) {
  const verb = { pin: 'Pin', unpin: 'Unpin', fetch: 'Fetch' }[operation];
  const isRelease = operation === 'unpin';
  confirmAction({
    title: `${verb} a row of ${tableName}`,
    confirmLabel: verb,
    loadPreview: async () => createElement('p', '', isRelease
      ? `The nodes of scope ${scope} remove the row and its descendants at their next sync, unless it has one of the scope’s values.`
      : `Every node of scope ${scope} then holds the row and its descendants for 30 days. The request is recorded.`),
    fields: [
      renderField('A unique column', createElement('input', { name: 'column_name', required: true })),
      renderField('Its value', createElement('input', { name: 'value', required: true, autocomplete: 'off' })),
    ],
    async runAction(values) {
      await callAPI('POST', `/scopes/${operation}`, { body: { ...values, scope, database, table_name: tableName } });
      showToast(isRelease ? 'The pin is released.' : `The row is in scope ${scope} for 30 days.`);
      reloadView();
    },
  });
}
