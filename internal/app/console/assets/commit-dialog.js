// The confirmation of a resolution, a revert or a merge. The node commits only the effect that it previewed.

import { callAPI, listTables } from './api.js';
import { renderInBatches, renderLink, renderNotice, showToast } from './components.js';
import { confirmAction, renderMessageField } from './dialog.js';
import { createElement, setContent } from './dom.js';
import { conflictKindLabels, formatCount, formatRowName, formatTableName } from './format.js';
import { buildURL, navigateTo } from './navigation.js';
import { expandLongValues, renderColumnChanges, renderLabelledRowLink, renderRowLink, renderValue } from './records.js';
import { rewordRefusal } from './refusals.js';
import { createRowLoader, describeRow } from './row-loader.js';

/** @import { RowLoader } from './row-loader.js' */

const listBatchSize = 5;

/**
 * @template Item
 * @param {string} variant @param {Content} heading
 * @param {Item[]} items The first of `totalCount`. @param {number} totalCount @param {(item: Item) => Content} renderItem
 */
export function renderEffectList(variant, heading, items, totalCount, renderItem) {
  return totalCount > 0 && renderNotice(`effect ${variant}`,
    createElement('p', '', createElement('strong', '', heading), items.length > 0 && totalCount > items.length && ` (the first ${items.length.toLocaleString()} can be listed)`),
    renderInBatches(items, listBatchSize, (item) => createElement('p', '', renderItem(item))));
}

/**
 * A schema conflict can be in a dropped table, whose name another table has now, so its row is not loaded.
 * @param {Preview['closed_conflicts'][number]} conflict @param {RowLoader} loadRow
 */
function renderConflictSubject(conflict, loadRow) {
  if (conflict.row_key.length === 0) return conflict.table_name || 'Database';
  return conflict.kind === 'schema' ? formatRowName(conflict) : renderLabelledRowLink(conflict, loadRow);
}

/** @param {NonNullable<Preview['opened_conflicts']>[number]} conflict @param {RowLoader} loadRow */
function renderConflictName(conflict, loadRow) {
  if (conflict.key_holder) {
    const holder = renderLabelledRowLink(conflict.key_holder, loadRow);
    return [renderConflictSubject(conflict, loadRow), conflict.kind === 'unique'
      ? [': it will be hidden, because ', holder, ' has its key']
      : [': it will show under ', holder, ', but may belong to another row with that key']];
  }
  return [renderConflictSubject(conflict, loadRow), `: ${conflictKindLabels[conflict.kind].toLowerCase()}`, conflict.column_name && ` of ${conflict.column_name}`];
}

/** @param {Preview} preview @param {Table[]} definitions @param {RowLoader} loadRow */
function renderPreview(preview, definitions, loadRow) {
  const { tables, updated_rows: updatedRows = [], row_texts: rowTexts = [], opened_conflicts: openedConflicts = [] } = preview;
  const { schema_changes: schemaChanges, closed_conflicts: closedConflicts, closed_conflict_count: closedCount, unapplied_value_count: unappliedCount = 0 } = preview;
  /** @param {TablePreview} table @param {string} verb @param {number} rowCount */
  const formatEffect = (table, verb, rowCount) => `${verb} ${formatCount(rowCount, 'row')} of ${formatTableName(table.database, table.table_name)}`;
  /** @param {TableName} table @returns {(row: TableName) => boolean} */
  const isIn = (table) => (row) => row.database === table.database && row.table_name === table.table_name;
  /** A key can lead to another row than the affected one, so the label is the preview's. @param {RowName} row @param {string} effect @param {number} index */
  function renderRow(row, effect, index) {
    const { texts = {}, row_id: rowID } = rowTexts.filter(isIn(row)).filter((listed) => listed.effect === effect)[index] ?? {};
    const identified = { ...row, row_id: rowID };
    const { title, label } = describeRow({ ...row, values: texts, versions: [] }, definitions);
    const container = createElement('span', '', createElement('bdi', '', title));
    loadRow(identified).then((loaded) => loaded.label === label && setContent(container, renderRowLink({ ...identified, title })));
    const isHidden = effect === 'deleted' && openedConflicts.some((opened) => formatRowName(opened) === formatRowName(row));
    return [container, isHidden && ': it becomes hidden, and this key gets a conflict'];
  }
  /** @param {TablePreview} table @param {string} variant @param {string} verb @param {string} effect @param {Scalar[][]} keys @param {number} rowCount */
  const renderRows = (table, variant, verb, effect, keys, rowCount) => renderEffectList(variant, formatEffect(table, verb, rowCount), [...keys.entries()], rowCount,
    ([index, key]) => renderRow({ database: table.database, table_name: table.table_name, row_key: key }, effect, index));
  const removals = openedConflicts.filter((opened) => opened.removed_value !== undefined);
  return [
    renderEffectList('warning', 'Changes the schema', schemaChanges, schemaChanges.length, (change) => createElement('code', '', change)),
    renderEffectList('danger', 'These values leave the tables, and stay only in conflicts', removals, removals.length,
      (removal) => [`${formatRowName(removal)}: ${removal.column_name} `, renderValue(removal.removed_value)]),
    renderEffectList('danger', `Does not apply ${formatCount(unappliedCount, 'value')}, and opens no conflict for that`, preview.unapplied_values ?? [], unappliedCount,
      (unapplied) => [`${formatRowName(unapplied)}: ${unapplied.column_name} `, createElement('del', '', renderValue(unapplied.value)),
        `. The policy ${unapplied.policy} keeps `, renderValue(unapplied.shown_value), '.']),
    tables.map((table) => renderRows(table, 'danger', 'Deletes', 'deleted', table.deleted_rows, table.deleted_count)),
    tables.map((table) => renderRows(table, 'success', 'Restores', 'restored', table.restored_rows, table.restored_count)),
    tables.map((table) => [
      table.inserted_count > 0 && createElement('p', '', formatEffect(table, 'Adds', table.inserted_count)),
      renderEffectList('updates', formatEffect(table, 'Updates', table.updated_count), [...updatedRows.filter(isIn(table)).entries()], table.updated_count,
        ([index, row]) => [renderRow(row, 'updated', index), renderColumnChanges(row)]),
    ]),
    renderEffectList('info', `Closes ${formatCount(closedCount, 'conflict')}`, closedConflicts, closedCount, (conflict) => renderConflictName(conflict, loadRow)),
  ];
}

/** @param {Preview} preview */
function describeOpenedConflicts({ schema_changes: schemaChanges }) {
  return schemaChanges.length > 0
    ? 'A later edit that does not fit the changed schema leaves the table. Each overlap or broken rule is listed under Conflicts.'
    : 'Later edits stay visible, and each overlap or broken rule is listed under Conflicts.';
}

/**
 * @typedef {object} CommitConfirmation
 * @property {string} title
 * @property {string} verb The label of the confirm button, to which the count of deleted rows is added.
 * @property {string} defaultMessage
 * @property {string} path
 * @property {object} [body]
 * @property {Content} [introduction]
 * @property {string} [conflictNote] Says what the tables show of the conflicts that the commit opens.
 * @property {(dryRun: any, loadRow: RowLoader) => Content} [renderWarning]
 * @property {() => Promise<Content>} [loadDiscardedValues] A rejection prevents the commit.
 * @property {(preview: Preview) => string} formatOutcome
 * @property {string} [nextURL] By default, the current view is loaded again.
 */

/** @param {CommitConfirmation} confirmation */
export function confirmCommit({ title, verb, defaultMessage, path, body, introduction, conflictNote, renderWarning, loadDiscardedValues, formatOutcome, nextURL }) {
  /** @type {Preview} */
  let shownPreview;
  confirmAction({
    title,
    confirmLabel: verb,
    hasPrecondition: true,
    fields: renderMessageField(defaultMessage),
    async loadPreview(markDestructive) {
      /** @type {[CommitResult, Table[]]} */
      const [dryRun, tables] = await Promise.all([callAPI('POST', path, { body: { ...body, dry_run: true } }).catch(rewordRefusal), listTables('')]);
      const { preview, conflict_count: openedCount } = dryRun;
      if (!preview) throw new Error('This would change nothing.');
      shownPreview = preview;
      const deletedCount = preview.tables.reduce((sum, table) => sum + table.deleted_count, 0);
      if (deletedCount > 0) markDestructive(`Delete ${formatCount(deletedCount, 'row')} and ${verb.toLowerCase()}`);
      const loadRow = createRowLoader(tables);
      return expandLongValues(createElement('div', 'stack',
        introduction,
        await loadDiscardedValues?.(),
        createElement('div', 'stack compact', renderPreview(preview, tables, loadRow),
          openedCount > 0 && renderNotice('warning', createElement('strong', '', `Opens ${formatCount(openedCount, 'conflict')}. `),
            conflictNote ?? describeOpenedConflicts(preview),
            renderInBatches(preview.opened_conflicts ?? [], listBatchSize, (conflict) => createElement('p', '', renderConflictName(conflict, loadRow)))),
          renderWarning?.(dryRun, loadRow)),
        createElement('p', 'muted', `This is one commit, which reaches every node and ${preview.irreversible ? 'cannot be reverted' : 'can be reverted from History'}.`)));
    },
    async runAction({ message }) {
      /** @type {CommitResult} */
      const result = await callAPI('POST', path, { body: { ...body, message, preview_token: shownPreview.token } }).catch(rewordRefusal);
      showToast([formatOutcome(shownPreview), result.conflict_count > 0 && ` ${formatCount(result.conflict_count, 'conflict')} opened.`,
        result.commit && [' ', renderLink(buildURL('commit', { id: result.commit }), 'View the commit')]]);
      navigateTo(nextURL ?? location.hash);
    },
  });
}
