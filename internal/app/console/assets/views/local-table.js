// The button that makes an empty table node-local.

import { confirmCommit } from '../commit-dialog.js';
import { createElement } from '../dom.js';

/** @param {Table} table */
export function renderLocalButton(table) {
  const button = createElement('button', { type: 'button' }, 'Make node-local');
  button.addEventListener('click', () => confirmCommit({
    title: `Make ${table.name} node-local?`,
    verb: 'Make node-local',
    defaultMessage: `Make ${table.name} node-local`,
    path: '/local-tables',
    body: { tables: [`${table.database}.${table.name}`] },
    introduction: 'Each node then keeps its own rows of this table. They do not sync, and have no history.',
    conflictNote: 'Each is listed under Conflicts.',
    formatOutcome: () => 'The table is node-local.',
  }));
  return button;
}
