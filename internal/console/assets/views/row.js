// One row: its current values and its timeline.

import { callAPI, listTables } from '../api.js';
import { renderHeader, renderInBatches, renderLink, renderNotice } from '../components.js';
import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { loadAndWatch } from '../freshness.js';
import { buildURL } from '../navigation.js';
import { renderActionBadge, renderAttribution, renderColumnChanges, renderCommitLink, renderValues } from '../records.js';
import { describeRow } from '../row-loader.js';
import { loadConflictCards } from './conflict-card.js';

const versionBatchSize = 50;

/** @param {RowHistory['versions'][number]} version @param {string} [branch] */
function renderVersion(version, branch) {
  return createElement('article', 'timeline-entry stack compact',
    createElement('header', '', renderActionBadge(version), ' ', createElement('strong', '', renderCommitLink(version.commit, branch))),
    renderAttribution(version.commit),
    renderColumnChanges(version));
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderRowView({ parameters, signal }) {
  const { branch } = parameters;
  /** @type {[[RowHistory, ConflictListing], Table[]]} */
  const [[row, { conflicts }], tables] = await Promise.all([
    loadAndWatch(() => Promise.all([
      callAPI('GET', '/history', { query: parameters, signal }), callAPI('GET', '/conflicts', { query: parameters, signal }),
    ]), signal),
    listTables(branch, signal),
  ]);
  const { title, values } = describeRow(row, tables);
  return [
    renderHeader(title, [formatCount(row.versions.length, 'retained version'), branch && ` on branch ${branch}`, ', newest first.'],
      renderLink(buildURL('table', { database: row.database, name: row.table_name, branch }), 'Open the table', 'button')),
    conflicts.length > 0 && renderNotice('warning', createElement('strong', '', `This row has ${formatCount(conflicts.length, 'open conflict')}. `),
      branch && ['On a branch, list them in ', createElement('code', '', 'mesh_conflicts'), ' on the Query page.']),
    !branch && await loadConflictCards(conflicts, tables, signal),
    createElement('div', 'row-layout',
      createElement('section', 'card padded', createElement('h2', '', 'Timeline'),
        renderInBatches(row.versions, versionBatchSize, (version) => renderVersion(version, branch))),
      createElement('section', 'card padded', createElement('h2', '', 'Current values'), row.values
        ? renderValues(values)
        : createElement('p', 'muted', 'This row is deleted. To restore it, open the commit that deleted it and revert that.'))),
  ];
}
