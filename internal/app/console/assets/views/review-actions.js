// The dialogs that give a row of a review list another parent, or mark it as reviewed.

import { canCall } from '../account.js';
import { APIError, callAPI } from '../api.js';
import { renderButton, renderField, showToast } from '../components.js';
import { confirmAction, renderMessageField } from '../dialog.js';
import { createElement, setContent } from '../dom.js';
import { formatRowName } from '../format.js';
import { reloadView } from '../navigation.js';
import { getRowParameters, renderLabelledRowLink } from '../records.js';
import { findTable } from '../row-loader.js';
import { buildEqualityCondition, quoteIdentifier, quoteText, quoteValue } from '../sql.js';
import { checkTypedValue } from './correction.js';

const missingParentCode = 1452;

/** @param {string} revertID @param {DependentRow} row @param {import('../row-loader.js').RowLoader} loadRow */
export function renderMarkButton(revertID, row, loadRow) {
  return canCall('mesh_mark_reviewed') && renderButton('Mark as reviewed…', () => confirmAction({
    title: `Mark ${formatRowName(row)} as reviewed`,
    confirmLabel: 'Mark as reviewed',
    loadPreview: async () => createElement('p', '', renderLabelledRowLink(row, loadRow), ' stays with ',
      row.parent.row_key ? renderLabelledRowLink(row.parent, loadRow) : 'its missing parent', ', and leaves this list on every node.'),
    fields: renderMessageField(`Mark ${formatRowName(row)} as reviewed`),
    async runAction({ message }) {
      const body = { ...getRowParameters(row), row_id: undefined, commit: row.commit, foreign_key: row.foreign_key, message };
      await callAPI('POST', `/commits/${revertID}/review`, { body }).catch((error) => {
        throw error instanceof APIError && error.status === 404 ? new Error('Nothing was saved: somebody has reviewed or changed this row since it was listed.') : error;
      });
      showToast(`${formatRowName(row)} was marked as reviewed.`);
      reloadView();
    },
  }), 'small');
}

/**
 * Returns no button unless the account can update the row, and exactly one of its foreign keys refers to the parent's primary key.
 * @param {DependentRow} row @param {Table[]} tables @param {import('../row-loader.js').RowLoader} loadRow
 */
export function renderMoveButton(row, tables, loadRow) {
  const table = findTable(tables, row);
  const references = table?.references.filter((reference) => findTable(tables, reference) === findTable(tables, row.parent)) ?? [];
  if (!table?.can_update || table.primary_key.length === 0 || references.length !== 1 || !row.parent.row_key) return null;
  const columns = references[0].columns.flatMap((columnName) => table.columns.filter(({ name }) => name === columnName));
  return renderButton('Move…', () => {
    const target = createElement('p');
    function showTarget() {
      const [parent, warning] = [{ ...row.parent, row_id: undefined, row_key: inputs.map(({ value }) => value) }, createElement('strong')];
      setContent(target, 'To ', renderLabelledRowLink(parent, loadRow), warning);
      loadRow(parent).then(({ isShown }) => isShown || setContent(warning, ': this row is deleted, or does not exist'));
    }
    /** @type {HTMLInputElement[]} */
    const inputs = columns.map((_, index) => createElement('input', { name: `value${index}`, required: true, oninput: showTarget }));
    confirmAction({
      title: `Move ${formatRowName(row)}`,
      confirmLabel: 'Move',
      loadPreview: async () => createElement('p', '', 'From ', renderLabelledRowLink(row.parent, loadRow)),
      fields: [columns.map(({ name }, index) => renderField(`New ${name}`, inputs[index])), target, renderMessageField(`Move ${formatRowName(row)}`)],
      async runAction({ message }) {
        const assignments = columns.map((column, index) => {
          checkTypedValue(column, inputs[index].value);
          return `${quoteIdentifier(column.name)} = ${quoteValue(column, inputs[index].value)}`;
        });
        const condition = buildEqualityCondition(table, [...table.primary_key, ...references[0].columns], [...row.row_key, ...row.parent.row_key]);
        const sql = `SET mesh_message = ${quoteText(message)}; UPDATE ${quoteIdentifier(table.name)} SET ${assignments.join(', ')} WHERE ${condition}`;
        const { results } = await callAPI('POST', '/query', { body: { database: table.database, sql } }).catch((error) => {
          const isMissing = error instanceof APIError && error.details.sql_code === missingParentCode;
          throw isMissing ? new Error(`Nothing was saved: ${row.parent.table_name} has no row with this key.`) : error;
        });
        if (results[1].row_count === 0) throw new Error('Nothing was saved: the parent is the same, or the row has changed since it was listed.');
        showToast(`${formatRowName(row)} was moved.`);
        reloadView();
      },
    });
  }, 'small');
}
