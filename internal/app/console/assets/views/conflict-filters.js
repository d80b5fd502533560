// The filters of the conflict inbox.

import { account } from '../account.js';
import { renderEmptyState, renderField, renderFilterForm, renderLink, renderSelect, renderSubmitButton } from '../components.js';
import { createElement } from '../dom.js';
import { conflictKindLabels, formatCount, formatTableName } from '../format.js';
import { buildURL, modifyURL } from '../navigation.js';
import { latestStatus } from '../status.js';

/** @import { ConflictFilter } from './resolution.js' */

/** @param {Record<string, string>} parameters @returns {ConflictFilter} */
export function parseFilter({ kind, table, commit, author, user, node, search }) {
  return { kind, table, commit, author, user, node, search };
}

/** @param {ConflictFilter} filter */
export function renderOwnerLinks({ author = '' }) {
  return [['Mine', account.account], ['Everybody’s', '']].map(([label, linkedAuthor]) => createElement('a', {
    href: modifyURL({ author: linkedAuthor, offset: 0 }), class: linkedAuthor === author ? 'button primary' : 'button',
    'aria-current': linkedAuthor === author && 'true',
  }, label));
}

/** @param {ConflictFilter} filter @param {Table[]} tables */
export function renderFilters(filter, tables) {
  const tableOptions = tables.filter((table) => table.conflict_count > 0).map((table) => {
    const name = formatTableName(table.database, table.name);
    return [name, `${name} (${table.conflict_count.toLocaleString()})`];
  });
  /** @param {string} label @param {keyof ConflictFilter} name */
  const renderInput = (label, name) => renderField(label, createElement('input', { name, value: filter[name] }));
  return createElement('div', 'card history-search', renderFilterForm(
    renderInput('Row or value contains', 'search'),
    renderInput('Author', 'author'),
    renderInput('Application user', 'user'),
    renderInput('Node', 'node'),
    renderField('Kind', renderSelect('kind', [['', 'All kinds'], ...Object.entries(conflictKindLabels)], filter.kind)),
    renderField('Table', renderSelect('table', [['', 'All tables'], ...tableOptions], filter.table)),
    renderSubmitButton('Search', '')));
}

/** @param {ConflictFilter} filter */
export function renderNoConflicts({ author, ...otherFilters }) {
  if (Object.values(otherFilters).some(Boolean) || (author && author !== account.account)) {
    return renderEmptyState('No conflict matches these filters', renderLink(buildURL('conflicts'), 'Clear the filters'));
  }
  const openCount = latestStatus?.open_conflicts ?? 0;
  return author && openCount > 0
    ? renderEmptyState('No conflict is known to be yours', renderLink(buildURL('conflicts'), `List everybody’s ${formatCount(openCount, 'conflict')}`))
    : renderEmptyState('No open conflicts', 'All edits that this node has received fit together.');
}
