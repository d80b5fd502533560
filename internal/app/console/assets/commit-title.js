// Names commits. One without a message is named by the tables that it changed, which load after the page, because
// the node must decode the commit.

import { callAPI } from './api.js';
import { commitKindLabels, formatCount, formatTableName } from './format.js';

const maxNamedTableCount = 2;
const maxBatchSize = 100;

/** By commit ID. Commits are immutable. @type {Map<string, string>} */
const titles = new Map();

/** @typedef {{branch?: string, ids: string[], response: Promise<{summaries: Record<string, OperationCounts[]>}>}} Batch */
/** The request that collects the commits of the current task. @type {Batch | undefined} */
let openBatch;

/** @param {string} id @param {string} [branch] */
async function loadSummary(id, branch) {
  if (!openBatch || openBatch.branch !== branch || openBatch.ids.length === maxBatchSize) {
    /** @type {string[]} */
    const ids = [];
    const response = Promise.resolve().then(() => {
      openBatch = undefined;
      return callAPI('GET', '/commit-summaries', { query: { commits: ids.join(), branch } });
    });
    openBatch = { branch, ids, response };
  }
  openBatch.ids.push(id);
  return (await openBatch.response).summaries[id];
}

/** @param {OperationCounts[]} tables */
function formatSummary(tables) {
  const phrases = /** @type {const} */ ([['deleted_count', 'deletion', 'from'], ['updated_count', 'edit', 'in'], ['inserted_count', 'addition', 'to']]);
  const text = phrases.flatMap(([field, noun, preposition]) => {
    const names = tables.filter((table) => table[field] > 0).map((table) => formatTableName(table.database, table.table_name));
    const otherCount = names.splice(maxNamedTableCount).length;
    if (otherCount > 0) names.push(formatCount(otherCount, 'other table'));
    const rowCount = tables.reduce((sum, table) => sum + table[field], 0);
    return rowCount > 0 ? `${noun} of ${formatCount(rowCount, 'row')} ${preposition} ${new Intl.ListFormat('en').format(names)}` : [];
  }).join('; ');
  return text.charAt(0).toUpperCase() + text.slice(1);
}

/** Returns the best title that needs no request. @param {Commit} commit */
export function getCommitTitle(commit) {
  if (commit.pruned) return 'Commit that this node does not retain';
  return commit.message || titles.get(commit.id)
    || (commit.kind === 'write' ? `Change of ${formatCount(commit.row_count, 'row')}` : commitKindLabels[commit.kind]);
}

/** It never rejects: without the summary, the title names no table. @param {Commit} commit @param {string} [branch] */
export async function loadCommitTitle(commit, branch) {
  if (commit.kind === 'write' && !commit.message && !titles.has(commit.id)) {
    const summary = await loadSummary(commit.id, branch).catch(() => null);
    if (summary) titles.set(commit.id, formatSummary(summary));
  }
  return getCommitTitle(commit);
}
