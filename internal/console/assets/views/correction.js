// The dialog that corrects the values with which a row breaks a UNIQUE, CHECK or NOT NULL constraint.

import { callAPI } from '../api.js';
import { renderField, showToast } from '../components.js';
import { confirmAction, renderMessageField } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatRowName } from '../format.js';
import { reloadView } from '../navigation.js';
import { quoteIdentifier, quoteText, quoteValue } from '../sql.js';

/** @param {Conflict} conflict @param {string} rowTitle @param {Table} table It has a primary key. */
export function confirmCorrection(conflict, rowTitle, table) {
  /** @param {string[]} names @param {Scalar[]} values */
  const listCells = (names, values) => table.columns.filter(({ name }) => names.includes(name))
    .map((column) => ({ column, value: values[names.indexOf(column.name)] }));
  const cells = listCells(conflict.detail.columns ?? [], conflict.detail.values ?? []);
  const inputs = cells.map(({ value }, index) => createElement('input', { name: `value${index}`, value: value ?? '' }));
  // An input element drops line breaks, so an unedited one can differ from its cell.
  const initialTexts = inputs.map(({ value }) => value);
  // The text of a floating-point or JSON value does not compare equal to the value.
  const conditions = [...listCells(table.primary_key, conflict.row_key), ...cells.filter(({ column }) => !/^(float|double|json)/i.test(column.type))]
    .map(({ column, value }) => `${quoteIdentifier(column.name)} ${value === null ? 'IS' : '='} ${quoteValue(column, value)}`);

  confirmAction({
    title: `Correct ${rowTitle}`,
    confirmLabel: 'Save',
    loadPreview: async () => createElement('p', 'muted', 'The conflict closes once the row keeps the rule. An empty field is saved as no value.'),
    fields: [cells.map(({ column }, index) => renderField(column.name, inputs[index])), renderMessageField(`Correct ${formatRowName(conflict)}`)],
    async runAction({ message }) {
      const assignments = cells.flatMap(({ column }, index) =>
        (inputs[index].value === initialTexts[index] ? [] : `${quoteIdentifier(column.name)} = ${quoteValue(column, inputs[index].value || null)}`));
      if (assignments.length === 0) throw new Error('No value was changed.');
      const sql = `SET mesh_message = ${quoteText(message)};
        UPDATE ${quoteIdentifier(table.name)} SET ${assignments.join(', ')} WHERE ${conditions.join(' AND ')}`;
      const { results } = await callAPI('POST', '/query', { body: { database: table.database, sql } });
      if (results[1].row_count === 0) throw new Error('Nothing was saved: the value is the same, or the row has changed since it was listed.');
      showToast(`${rowTitle} was corrected.`);
      reloadView();
    },
  });
}
