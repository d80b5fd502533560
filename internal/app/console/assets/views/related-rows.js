// The parents and descendants of a row, and one timeline for the row and its descendants.

import { callAPI, loadRowHistory } from '../api.js';
import { loadInto, renderBadge, renderButton, renderError, renderInBatches, renderLoadingState, renderNotice } from '../components.js';
import { createElement, setContent } from '../dom.js';
import { formatCount, formatTableName } from '../format.js';
import { loadAndWatch, markStaleAfterCommit } from '../freshness.js';
import { getRowParameters, renderLabelledRowLink, renderVersion } from '../records.js';
import { createRowLoader, describeRow, findTable, listReferences } from '../row-loader.js';

/** @typedef {{rows: (RowName & {relation: string})[], truncated: boolean}} RelatedRows */

const rowBatchSize = 20;
const versionBatchSize = 50;

/** @type {Record<string, [string, string]>} */
const relationBadges = { parent: ['Parent', 'info'], descendant: ['Current', 'success'], deleted: ['Deleted', 'danger'], moved: ['Moved away', 'warning'] };

/** @param {RowName[]} rows @param {Table[]} tables @param {import('../navigation.js').ViewContext} context */
async function loadCombinedTimeline(rows, tables, { parameters, signal }) {
  const { branch } = parameters;
  markStaleAfterCommit({ parameters, signal });
  const results = await Promise.allSettled(rows.map((row) => loadRowHistory({ ...getRowParameters(row), branch }, signal)));
  const failures = results.filter((result) => result.status === 'rejected');
  const entries = results.filter((result) => result.status === 'fulfilled').flatMap(({ value }) => {
    const row = describeRow(value, tables);
    // A wrong clock must not reorder the versions of one row.
    let unixMillis = 0;
    return [...value.versions].reverse().map((version) => {
      unixMillis = Math.max(unixMillis, Date.parse(version.commit.time ?? '') || 0);
      return { row, version, unixMillis };
    }).reverse();
  }).sort((left, right) => right.unixMillis - left.unixMillis);
  return [
    failures.length > 0 && renderNotice('warning', `This timeline lacks ${formatCount(failures.length, 'row')}: ${failures[0].reason.message}`),
    entries.length === 0 && createElement('p', 'muted', 'This node has no version of these rows.'),
    renderInBatches(entries, versionBatchSize, ({ row, version }) => renderVersion(row, version, branch, true)),
  ];
}

/** Returns the names of the tables that can have descendants of `row`, and that this node does not hold. @param {RowName} row @param {Table[]} tables */
function listAbsentTables(row, tables) {
  const reached = new Set(tables.filter((table) => findTable([table], row)));
  for (const parent of reached) {
    for (const child of tables.filter((table) => listReferences(table, parent).length > 0)) reached.add(child);
  }
  return [...reached].filter((table) => table.outside_scope).map(({ database, name }) => formatTableName(database, name));
}

/** The present rows appear first, because the former ones need a scan. @param {RowName} row @param {Table[]} tables @param {import('../navigation.js').ViewContext} context */
export function renderRelatedRows(row, tables, context) {
  const { parameters: { branch }, signal } = context;
  const [list, timeline] = [createElement('div', 'stack compact'), createElement('div', 'combined-timeline')];
  const loadRow = createRowLoader(tables, signal, branch);
  const absentTables = listAbsentTables(row, tables);
  /** @param {boolean} former */
  async function showRows(former) {
    const loadRows = () => callAPI('GET', '/related-rows', { query: { ...getRowParameters(row), branch, former }, signal });
    /** @type {RelatedRows} */
    const { rows, truncated } = await (former ? loadRows() : loadAndWatch(loadRows, signal));
    setContent(list, truncated && renderNotice('warning', `Only the first ${formatCount(rows.length, 'related row')} are listed, and in the timeline.`),
      renderInBatches(rows, rowBatchSize, (related) =>
        createElement('p', '', renderLabelledRowLink(related, loadRow, branch), ' ', renderBadge(...relationBadges[related.relation]))));
    return rows.filter(({ relation }) => relation !== 'parent');
  }
  loadInto(timeline, async () => {
    await showRows(false);
    setContent(timeline, renderLoadingState('Searching for deleted and moved rows…'));
    return showRows(true).then((descendants) => (descendants.length === 0
      ? createElement('p', 'muted', `No row ${absentTables.length > 0 ? 'on this node ' : ''}refers to this one, now or in the retained history.`)
      : renderButton('Show one timeline for all', () => loadInto(timeline, () => loadCombinedTimeline([row, ...descendants], tables, context)))), renderError);
  });
  return createElement('section', 'card padded stack related-rows', createElement('h2', '', 'Related rows'),
    absentTables.length > 0 && renderNotice('warning', `This node does not hold ${absentTables.join(', ')}. Open this row on a server for its rows there.`),
    list, timeline);
}
