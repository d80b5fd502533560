// The SQL editor.

import { callAPI, listBranches, recoverFromStatus } from '../api.js';
import {
  loadInto, renderBranchField, renderButton, renderDownloadButton, renderField, renderFilterForm, renderForm, renderHeader, renderNotice,
  renderSubmitButton,
} from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { buildURL } from '../navigation.js';
import { drafts } from '../query-drafts.js';
import { renderResultSet } from '../records.js';
import { setSectionURL } from '../sidebar.js';

const maxRowCount = 500;

/** The branch that the Query link of the navigation bar opens. */
let linkedBranch = '';

/** @param {string} branch */
function setQueryBranch(branch) {
  linkedBranch = branch;
  setSectionURL('query', buildURL('query', { branch }));
}

/** @param {string} branch */
export function unlinkDeletedBranch(branch) {
  if (branch === linkedBranch) setQueryBranch('');
}

/** @param {StatementResult} result @param {Content} action */
function renderResult(result, action) {
  const rowCount = formatCount(result.row_count, 'row');
  return [
    result.warnings?.map((warning) => renderNotice('warning', warning)),
    !result.columns ? renderNotice('success', `Done: ${rowCount} affected.`) : [
      createElement('div', 'pagination',
        createElement('span', 'muted', result.truncated ? `The first ${result.rows?.length} of ${rowCount}` : rowCount), action),
      renderResultSet(result),
    ],
  ];
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderQueryView({ parameters: { branch = '' }, signal }) {
  const branches = await listBranches(signal);
  const isBranchMissing = branch !== '' && !branches.some(({ name }) => name.toLowerCase() === branch.toLowerCase());
  setQueryBranch(isBranchMissing ? '' : branch);
  const output = createElement('div', 'stack');
  const runButton = renderSubmitButton('Run');
  const stopButton = renderButton('Stop', () => queryController.abort(new Error('Stopped. An open transaction is rolled back. What was committed stays in effect.')));
  let queryController = new AbortController();
  stopButton.hidden = true;
  runButton.disabled = isBranchMissing;

  /** @param {string} sql @param {{read_only?: boolean, branch_only?: boolean}} restriction */
  async function loadResults(sql, restriction) {
    const request = callAPI('POST', '/query', { body: { branch, sql, limit: maxRowCount, ...restriction }, signal: queryController.signal });
    /** @type {{results: StatementResult[], export_sql?: string} | null} */
    const response = await (restriction.read_only ? request.catch(recoverFromStatus(409, null)) : request);
    if (!response) return void confirmWrite(sql);
    const downloadButton = response.export_sql && renderDownloadButton('query.csv', { branch, sql: response.export_sql }, 'Download CSV (runs the query again)');
    return response.results.map((result) => renderResult(result, downloadButton));
  }

  /** @param {string} sql @param {Parameters<typeof loadResults>[1]} restriction */
  async function runScript(sql, restriction) {
    queryController = new AbortController();
    [runButton.disabled, stopButton.hidden] = [true, false];
    await loadInto(output, () => loadResults(sql, restriction), 'Running…');
    [runButton.disabled, stopButton.hidden] = [false, true];
  }

  /** @param {string} sql */
  function confirmWrite(sql) {
    if (signal.aborted) return;
    confirmAction({
      title: 'Run this on main?',
      confirmLabel: 'Run on main',
      loadPreview: async () => createElement('p', '', 'This SQL may change data, and changes on main reach every node. To try it first, run it on a branch.'),
      runAction: async () => void runScript(sql, {}),
    });
  }

  const editor = createElement('textarea', {
    name: 'sql', rows: 7, required: true, spellcheck: 'false', placeholder: 'SELECT * FROM patients LIMIT 10',
    oninput: (event) => drafts.set(branch, event.target.value),
    onkeydown: (/** @type {KeyboardEvent} */ event) => event.key === 'Enter' && (event.ctrlKey || event.metaKey) && runButton.click(),
  }, drafts.get(branch));
  return [
    renderHeader('Query', 'Run SQL in MySQL’s dialect, with your account’s privileges.', renderFilterForm(renderBranchField(branches, branch))),
    isBranchMissing && renderNotice('warning', `Branch ${branch} was deleted, or your account cannot use it. Choose another branch.`),
    renderForm('stack compact', ({ sql }) => runScript(sql, branch ? { branch_only: true } : { read_only: true }),
      renderField(`SQL on ${branch ? `branch ${branch}` : 'main'}`, editor),
      createElement('div', 'actions', runButton, stopButton, createElement('span', 'muted hint',
        'Ctrl+Enter runs it. A transaction must end in the same run.', branch && ' It can change only this branch.'))),
    output,
  ];
}
