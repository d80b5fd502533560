// One row: its current values and its timeline.

import { callAPI, listTables } from '../api.js';
import { renderHeader, renderInBatches, renderLink } from '../components.js';
import { createElement } from '../dom.js';
import { formatCount, formatRowName } from '../format.js';
import { buildURL } from '../navigation.js';
import {
  listRowValues, renderActionBadge, renderAttribution, renderColumnChanges, renderCommitLink, renderProperties, renderValue,
} from '../records.js';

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
  /** @type {[RowHistory, Table[]]} */
  const [row, tables] = await Promise.all([callAPI('GET', '/history', { query: parameters, signal }), listTables(branch, signal)]);
  return [
    renderHeader(formatRowName(row), [formatCount(row.versions.length, 'retained version'), branch && ` on branch ${branch}`, ', newest first.'],
      renderLink(buildURL('table', { database: row.database, name: row.table_name, branch }), 'Open the table', 'button')),
    createElement('div', 'row-layout',
      createElement('section', 'card padded', createElement('h2', '', 'Timeline'),
        renderInBatches(row.versions, versionBatchSize, (version) => renderVersion(version, branch))),
      createElement('section', 'card padded', createElement('h2', '', 'Current values'), row.values
        ? renderProperties(listRowValues(row, tables).map(([column, value]) => [column, renderValue(value)]))
        : createElement('p', 'muted', 'This row is deleted. To restore it, open the commit that deleted it and revert that.'))),
  ];
}
