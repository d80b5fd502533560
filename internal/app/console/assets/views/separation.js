// The dialog that asks for the key under which one of several concurrent inserts becomes a row of its own.

import { callAPI } from '../api.js';
import { renderField } from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatRowName } from '../format.js';
import { listRevisions, openDialog } from './resolution.js';

/** @import { Resolution } from './resolution.js' */

/** @param {Conflict} conflict @param {Resolution} resolution @param {Table} table */
export function confirmSeparation(conflict, resolution, table) {
  const inputs = table.primary_key.map((_, index) => createElement('input', { name: `key${index}` }));
  const target = { ids: [conflict.id], revisions: listRevisions([conflict]) };
  confirmAction({
    title: 'Choose the key of the separated row',
    confirmLabel: 'Continue',
    loadPreview: async () => createElement('p', 'muted', 'If the table generates its keys, leave the fields empty to get the next one.'),
    fields: table.primary_key.map((column, index) => renderField(column, inputs[index])),
    async runAction() {
      const typedKey = inputs.some(({ value }) => value) ? inputs.map(({ value }) => value) : undefined;
      /** @type {ResolutionResult} */
      const { key = [] } = await callAPI('POST', '/conflicts/resolve',
        { body: { ...target, action: 'separate', version: resolution.version, key: typedKey, dry_run: true } });
      openDialog({ ...resolution, effect: [`The new row will be ${formatRowName({ ...conflict, row_key: key })}. `, resolution.effect] },
        `Separate the inserts of ${formatRowName(conflict)}`, { ...target, key });
    },
  });
}
