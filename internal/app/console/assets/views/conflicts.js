// The conflict inbox: filters, one page of conflicts, and actions on a selection.

import { account, canCall } from '../account.js';
import { callAPI, listTables } from '../api.js';
import { getLastOffset, parseOffset, renderButton, renderHeader, renderLink, renderNotice, renderOffsetPagination } from '../components.js';
import { createElement, setContent } from '../dom.js';
import { formatCount } from '../format.js';
import { loadAndWatch } from '../freshness.js';
import { buildURL, modifyURL } from '../navigation.js';
import { canResolve, loadConflictCards } from './conflict-card.js';
import { parseFilter, renderFilters, renderNoConflicts, renderOwnerLinks } from './conflict-filters.js';
import { bulkResolutions, confirmFilteredResolution, confirmResolution } from './resolution.js';

/** @import { ViewContext } from '../navigation.js' */
/** @import { ConflictFilter, Resolution } from './resolution.js' */

const pageSize = 20;

/**
 * Returns a checkbox for each conflict, and the toolbar that resolves the checked ones.
 * @param {Conflict[]} conflicts @param {number} totalCount @param {ConflictFilter} filter
 */
function createSelection(conflicts, totalCount, filter) {
  const checkboxes = conflicts.map((conflict) =>
    createElement('input', { type: 'checkbox', disabled: !canResolve(conflict), 'aria-label': 'Select this conflict', onchange: () => updateToolbar(false) }));
  const pageCheckbox = createElement('input', { type: 'checkbox', onchange: togglePage });
  const canSelectAll = canCall('mesh_resolve_all') || (canCall('mesh_resolve_own') && filter.author === account.account);
  const summary = createElement('span');
  const actions = createElement('div', 'actions');

  function togglePage() {
    for (const checkbox of checkboxes) checkbox.checked = pageCheckbox.checked && !checkbox.disabled;
    updateToolbar(false);
  }

  /** @param {boolean} includesAllPages */
  function updateToolbar(includesAllPages) {
    const selected = conflicts.filter((_, index) => checkboxes[index].checked);
    pageCheckbox.checked = selected.length > 0 && checkboxes.every(({ checked, disabled }) => checked || disabled);
    pageCheckbox.indeterminate = selected.length > 0 && !pageCheckbox.checked;
    if (selected.length === 0) {
      setContent(summary, totalCount > conflicts.length ? 'Select this page' : 'Select all');
      setContent(actions);
      return;
    }
    /** @param {Resolution} resolution */
    const confirmSelected = (resolution) =>
      (includesAllPages ? confirmFilteredResolution(filter, conflicts, totalCount, resolution) : confirmResolution(selected, resolution));
    // In bulk, choose takes the version that the filter's commit wrote.
    const fitting = bulkResolutions.filter(({ action }) =>
      (action !== 'choose' || filter.commit) && selected.every((conflict) => conflict.actions.includes(action)));
    setContent(summary, `${formatCount(includesAllPages ? totalCount : selected.length, 'conflict')} selected`);
    setContent(actions,
      pageCheckbox.checked && !includesAllPages && totalCount > conflicts.length && canSelectAll
        && renderButton(`Select all ${totalCount.toLocaleString()}`, () => updateToolbar(true), 'small quiet'),
      fitting.map((resolution) => renderButton(resolution.label, () => confirmSelected({ ...resolution, version: filter.commit }),
        resolution.action === 'delete' ? 'small caution' : 'small')),
      fitting.length === 0 && createElement('span', 'muted', 'No action fits all of them. Filter by kind first.'));
  }

  updateToolbar(false);
  return { checkboxes, toolbar: createElement('div', 'selection-toolbar', createElement('label', '', pageCheckbox, summary), actions) };
}

/**
 * @param {ViewContext} context
 * @returns {Promise<Content>}
 */
export async function renderConflictsView({ parameters, signal }) {
  const filter = parseFilter(parameters);
  const offset = parseOffset(parameters);
  /** @type {[ConflictListing, Table[]]} */
  const [{ conflicts, conflict_count: totalCount, unattributed_count: unattributedCount = 0 }, tables] = await Promise.all([
    loadAndWatch((poll) => callAPI('GET', '/conflicts', { query: { ...filter, offset, limit: pageSize, poll }, signal }), signal),
    listTables('', signal),
  ]);
  // Resolving the last page's conflicts removes that page.
  if (conflicts.length === 0 && totalCount > 0) location.replace(modifyURL({ offset: getLastOffset(pageSize, totalCount) }));

  const introduction = [
    renderHeader('Conflicts', 'Edits that overlapped while nodes were apart. Every value is kept until somebody decides.', renderOwnerLinks(filter)),
    renderFilters(filter, tables),
    unattributedCount > 0 && renderNotice('warning', `This list omits ${formatCount(unattributedCount, 'conflict')} whose authors this node does not know. `,
      renderLink(modifyURL({ author: '', user: '', offset: 0 }), 'List everybody’s')),
    filter.commit && renderNotice('info', 'Only the conflicts of ', renderLink(buildURL('commit', { id: filter.commit }), 'one commit'),
      ' are listed. ', renderLink(modifyURL({ commit: '', offset: 0 }), 'List all')),
  ];
  if (conflicts.length === 0) return [introduction, renderNoConflicts(filter)];
  const { checkboxes, toolbar } = createSelection(conflicts, totalCount, filter);
  return [
    introduction,
    canResolve() ? toolbar : renderNotice('info', 'To resolve conflicts, your account needs ', createElement('code', '', 'EXECUTE ON PROCEDURE main.mesh_resolve'),
      ', or ', createElement('code', '', 'main.mesh_resolve_own'), ' for its own.'),
    await loadConflictCards(conflicts, tables, signal, canResolve() ? checkboxes : []),
    renderOffsetPagination(offset, pageSize, totalCount),
  ];
}
