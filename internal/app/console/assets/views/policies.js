// The merge policies of a table's columns.

import { confirmCommit } from '../commit-dialog.js';
import { renderField, renderSelect } from '../components.js';
import { createElement } from '../dom.js';

/** @type {Record<string, string>} */
const policyEffects = {
  conflict: 'Different values are a conflict',
  latest: 'The latest edit is shown',
  max: 'The greatest value is shown',
  sum: 'The differences add up',
  lazy: 'Large values are fetched when read',
};

/** @param {Table} table @param {string} column @param {string} policy */
function confirmPolicy(table, column, policy) {
  confirmCommit({
    title: `Set the policy of ${column} to ${policy}?`,
    verb: 'Set policy',
    defaultMessage: `Set the policy of ${table.name}.${column} to ${policy}`,
    path: '/policies',
    body: { database: table.database, table_name: table.name, column_name: column, policy },
    introduction: policy === 'lazy'
      ? `Later values of ${column} with 16 KiB or more will reach a laptop only when it reads or prefetches them. Different values are a conflict.`
      : `${policyEffects[policy]}, on every node, when separate edits change ${column} of one row.`,
    conflictNote: 'Each is listed under Conflicts.',
    formatOutcome: () => 'The policy is set.',
  });
}

/** @param {Table} table @param {boolean} isEditable */
export function renderPolicies(table, isEditable) {
  const fields = table.columns.filter(({ name }) => !table.primary_key.includes(name)).map(({ name, policy = 'conflict' }) => {
    const select = renderSelect(`policy-${name}`, Object.entries(policyEffects).map(([option, effect]) => [option, `${option}: ${effect}`]), policy);
    select.disabled = !isEditable;
    select.addEventListener('change', () => {
      confirmPolicy(table, name, select.value);
      select.value = policy;
    });
    return renderField(name, select);
  });
  return fields.length > 0 && createElement('details', 'policies', createElement('summary', '', 'Merge policies'), createElement('div', 'filters', fields));
}
