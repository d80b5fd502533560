// The SQL editor.

import { callAPI, listBranches, recoverFromStatus } from '../api.js';
import {
  loadInto, renderBranchField, renderButton, renderDownloadButton, renderField, renderFilterForm, renderForm, renderHeader, renderNotice,
  renderSubmitButton,
} from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatCount } from '../format.js';
import { renderResultSet } from '../records.js';

const maxRowCount = 500;

/** The editor's text outlives the view. It can hold row values, so it is neither in the URL nor in storage. */
let draftSQL = '';

/**
 * Reports whether `sql` is one statement that only reads. It decides whether to ask first, and can be false for a read.
 * @param {string} sql
 */
function isSingleRead(sql) {
  return /^\s*(select|show|describe|desc|explain)\b[^;]*[;\s]*$/i.test(sql);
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
export async function renderQueryView({ parameters: { branch }, signal }) {
  const branches = await listBranches(signal).catch(recoverFromStatus(403, []));
  const output = createElement('div', 'stack');
  const runButton = renderSubmitButton('Run');
  const stopButton = renderButton('Stop', () => queryController.abort(new Error('Stopped. Statements that had finished stay in effect.')));
  let queryController = new AbortController();
  stopButton.hidden = true;

  /** @param {string} sql */
  async function runScript(sql) {
    queryController = new AbortController();
    [runButton.disabled, stopButton.hidden] = [true, false];
    await loadInto(output, async () => {
      /** @type {{results: StatementResult[]}} */
      const { results } = await callAPI('POST', '/query', { body: { branch, sql, limit: maxRowCount }, signal: queryController.signal });
      return results.map((result) => renderResult(result, isSingleRead(sql) && renderDownloadButton('query.csv', { branch, sql })));
    }, 'Running…');
    [runButton.disabled, stopButton.hidden] = [false, true];
  }

  /** @param {Record<string, string>} values */
  function handleSubmit({ sql }) {
    if (branch || isSingleRead(sql)) return runScript(sql);
    return confirmAction({
      title: 'Run this on main?',
      confirmLabel: 'Run on main',
      loadPreview: async () => createElement('p', '', 'This SQL may change data, and changes on main reach every node. To try it first, run it on a branch.'),
      runAction: async () => void runScript(sql),
    });
  }

  const editor = createElement('textarea', {
    name: 'sql', rows: 7, required: true, spellcheck: 'false', placeholder: 'SELECT * FROM patients LIMIT 10',
    oninput: (event) => (draftSQL = event.target.value),
    onkeydown: (/** @type {KeyboardEvent} */ event) => event.key === 'Enter' && (event.ctrlKey || event.metaKey) && runButton.click(),
  }, draftSQL);
  return [
    renderHeader('Query', 'Run SQL in MySQL’s dialect, with your account’s privileges.', renderFilterForm(renderBranchField(branches, branch))),
    renderForm('stack compact', handleSubmit,
      renderField(`SQL on ${branch ? `branch ${branch}` : 'main'}`, editor),
      createElement('div', 'actions', runButton, stopButton, createElement('span', 'muted hint', 'Ctrl+Enter runs it. A transaction must end in the same run.'))),
    output,
  ];
}
