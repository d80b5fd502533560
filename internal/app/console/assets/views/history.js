// The commit log, with its graph and search.

import { callAPI, listTables } from '../api.js';
import {
  renderBadge, renderEmptyState, renderError, renderField, renderFilterForm, renderHeader, renderLink, renderPagination, renderSelect,
  renderSubmitButton,
} from '../components.js';
import { createElement } from '../dom.js';
import { commitKindLabels, formatCount, formatTableName } from '../format.js';
import { markStaleAfterCommit } from '../freshness.js';
import { buildURL, modifyURL } from '../navigation.js';
import { renderAttribution, renderCommitLink } from '../records.js';
import { renderGraph } from './commit-graph.js';
import { loadRowMatches } from './row-search.js';

const pageSize = 50;
const searchParameters = ['search', 'message', 'author', 'user', 'node', 'kind', 'table', 'row_key', 'since', 'until'];

/** @param {Record<string, string>} parameters @param {Table[]} tables @param {boolean} isSearch */
function renderSearchForm(parameters, tables, isSearch) {
  /** @param {string} label @param {string} name */
  const renderInput = (label, name, type = 'text') => renderField(label, createElement('input', { name, type, value: parameters[name] }));
  const tableOptions = tables.map(({ database, name }) => Array(2).fill(formatTableName(database, name)));
  return createElement('div', 'card history-search', renderFilterForm(
    renderInput('Row name or #key', 'search'),
    renderInput('Message contains', 'message'),
    renderInput('Author', 'author'),
    renderInput('Application user', 'user'),
    renderInput('Node', 'node'),
    renderField('Kind', renderSelect('kind', [['', 'All kinds'], ...Object.entries(commitKindLabels)], parameters.kind)),
    renderField('Table', renderSelect('table', [['', 'All tables'], ...tableOptions], parameters.table)),
    renderInput('Row key', 'row_key'),
    renderInput('From', 'since', 'datetime-local'),
    renderInput('Before', 'until', 'datetime-local'),
    createElement('div', 'actions', renderSubmitButton('Search'), isSearch && renderLink(buildURL('history', { branch: parameters.branch }), 'Clear', 'button'))));
}

/** @param {Commit[]} commits @param {boolean} isSearch @param {string} [branch] */
function renderCommitList(commits, isSearch, branch) {
  const graph = renderGraph(commits, !isSearch);
  return createElement('ol', 'card commit-list', commits.map((commit, index) => createElement('li', 'commit-row',
    graph[index],
    createElement('div', 'commit-summary', renderCommitLink(commit, branch), renderAttribution(commit)),
    commit.kind !== 'write' && renderBadge(commitKindLabels[commit.kind], 'info'),
    createElement('span', 'muted row-count', commit.row_count > 0 && formatCount(commit.row_count, 'row')))));
}

/** @param {Record<string, string>} parameters @param {boolean} isSearch @param {AbortSignal} signal */
async function loadPage(parameters, isSearch, signal) {
  // `before` lists the last commit of each earlier page. Unlike an offset, a cursor does not move when commits arrive.
  const cursors = parameters.before?.split(',') ?? [];
  const [since, until] = [parameters.since, parameters.until].map((localTime) => localTime && new Date(localTime).toISOString());
  /** @type {{commits: Commit[]}} */
  const { commits } = await callAPI('GET', '/commits', { query: { ...parameters, since, until, before: cursors.at(-1), limit: pageSize + 1 }, signal });
  if (commits.length === 0) return renderEmptyState('No commit matches', 'Author and node must match exactly. Commits past the retention period are not listed.');
  return [
    renderCommitList(commits.slice(0, pageSize), isSearch, parameters.branch),
    renderPagination(`Page ${cursors.length + 1}, most recently received first`, [
      ['Newest', cursors.length > 0 && modifyURL({ before: '' })],
      ['Newer', cursors.length > 0 && modifyURL({ before: cursors.slice(0, -1).join() })],
      ['Older', commits.length > pageSize && modifyURL({ before: [...cursors, commits[pageSize - 1].id].join() })],
    ]),
  ];
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderHistoryView({ parameters, signal }) {
  markStaleAfterCommit({ parameters, signal });
  const isSearch = searchParameters.some((name) => parameters[name]);
  // An invalid search keeps its form, so that it can be corrected.
  const tables = await listTables(parameters.branch, signal);
  const page = await (parameters.search ? loadRowMatches(tables, { parameters, signal }) : loadPage(parameters, isSearch, signal)).catch(renderError);
  return [
    renderHeader(parameters.branch ? `History of branch ${parameters.branch}` : 'History',
      'Each saved change is a commit. Lines split where nodes worked apart, and join where they synced.'),
    renderSearchForm(parameters, tables, isSearch),
    page,
  ];
}
