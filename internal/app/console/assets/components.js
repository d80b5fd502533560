// Page structure, states and controls that several views share.

import { APIError, exportCSV } from './api.js';
import { createElement, setContent } from './dom.js';
import { modifyURL, navigateTo } from './navigation.js';

const toastDurationMillis = 8000;

export const toastRegion = createElement('div', { class: 'toasts', role: 'status' });

/** @param {Content} content */
export function showToast(content) {
  const toast = createElement('div', 'toast', content);
  toastRegion.replaceChildren(toast);
  setTimeout(() => toast.remove(), toastDurationMillis);
}

/** @param {string} href @param {Content} content @param {string} [className] */
export function renderLink(href, content, className) {
  return createElement('a', { href, class: className }, content);
}

/** @param {string} label @param {() => unknown} onclick @param {string} variant */
export function renderButton(label, onclick, variant = '') {
  return createElement('button', { type: 'button', class: `button ${variant}`, onclick }, label);
}

/** @param {string} label */
export function renderSubmitButton(label, variant = 'primary') {
  return createElement('button', { type: 'submit', class: `button ${variant}` }, label);
}

/** @param {string} label @param {string} variant */
export function renderBadge(label, variant = '') {
  return createElement('span', `badge ${variant}`, label);
}

/** @param {string} title @param {Content} description @param {Content[]} actions */
export function renderHeader(title, description, ...actions) {
  return createElement('header', 'page-header',
    createElement('div', '', createElement('h1', { tabindex: -1 }, title), createElement('p', 'muted', description)),
    createElement('div', 'actions', actions));
}

/** @param {string} variant @param {Content[]} content */
export function renderNotice(variant, ...content) {
  return createElement('div', `notice ${variant}`, content);
}

/** @param {string} title @param {Content} description */
export function renderEmptyState(title, description) {
  return createElement('div', 'card empty-state', createElement('h2', '', title), createElement('p', 'muted', description));
}

/** @param {string} label */
export function renderLoadingState(label = 'Loading…') {
  return createElement('p', { class: 'loading', role: 'status' }, label);
}

/** @param {unknown} error */
export function renderError(error) {
  const message = error instanceof Error ? error.message : String(error);
  return createElement('div', { class: 'notice danger', role: 'alert' },
    error instanceof APIError && error.status === 403 && createElement('strong', '', 'Your account lacks a privilege. '),
    message.charAt(0).toUpperCase() + message.slice(1));
}

/** @param {string} label @param {Content} control */
export function renderField(label, control) {
  return createElement('label', 'field', createElement('span', '', label), control);
}

/**
 * Returns a select element. A selected value that `options` lacks is added, so that no active filter is invisible.
 * @param {string} name @param {string[][]} options Pairs of value and label. @param {string} selected
 */
export function renderSelect(name, options, selected = '') {
  const completeOptions = options.some(([value]) => value === selected) ? options : [...options, [selected, selected]];
  return createElement('select', { name },
    completeOptions.map(([value, label]) => createElement('option', { value, selected: value === selected }, label)));
}

/** A branch of an earlier release can be named main. @param {Branch[]} branches @param {string} [selected] */
export function renderBranchField(branches, selected) {
  return renderField('Branch', renderSelect('branch', [['', 'main'],
    ...branches.map(({ name }) => [name, name.toLowerCase() === 'main' ? `${name} (private branch, does not sync)` : name])], selected));
}

/**
 * @param {string} className
 * @param {(values: Record<string, string>) => unknown} handleSubmit Receives the named controls' values.
 * @param {Content[]} content
 */
export function renderForm(className, handleSubmit, ...content) {
  const form = createElement('form', { class: className, autocomplete: 'off' }, content);
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    handleSubmit(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)])));
  });
  return form;
}

/**
 * Returns a form that sets the current view's parameters, and returns to its first page. A selection submits it.
 * @param {Content[]} content
 */
export function renderFilterForm(...content) {
  const form = renderForm('filters', (values) => {
    const trimmedValues = Object.fromEntries(Object.entries(values).map(([name, value]) => [name, value.trim()]));
    navigateTo(modifyURL({ ...trimmedValues, offset: 0, before: '', after_key: '', before_key: '', last: false }));
  }, content);
  form.addEventListener('change', (event) => event.target instanceof HTMLSelectElement && form.requestSubmit());
  return form;
}

/** @param {Content} summary @param {[string, string | false][]} links Labels with URLs; false disables a link. */
export function renderPagination(summary, links) {
  return createElement('nav', { class: 'pagination', 'aria-label': 'Pages' },
    createElement('span', 'muted', summary),
    links.some(([, url]) => url) && createElement('div', 'actions',
      links.map(([label, url]) => createElement('a', { class: 'button', href: url, 'aria-disabled': !url && 'true' }, label))));
}

/** @param {Record<string, string>} parameters */
export function parseOffset(parameters, name = 'offset') {
  return /^\d{1,9}$/.test(parameters[name]) ? Number(parameters[name]) : 0;
}

/** @param {number} pageSize @param {number} totalCount */
export function getLastOffset(pageSize, totalCount) {
  return Math.max(0, Math.ceil(totalCount / pageSize) - 1) * pageSize;
}

/** @param {number} offset @param {number} pageSize @param {number} totalCount @param {string} name The offset's parameter. */
export function renderOffsetPagination(offset, pageSize, totalCount, name = 'offset') {
  const end = Math.min(offset + pageSize, totalCount);
  const pagination = renderPagination(`${Math.min(offset + 1, end).toLocaleString()}–${end.toLocaleString()} of ${totalCount.toLocaleString()}`, [
    ['First', offset > 0 && modifyURL({ [name]: 0 })],
    ['Previous', offset > 0 && modifyURL({ [name]: Math.max(0, offset - pageSize) })],
    ['Next', end < totalCount && modifyURL({ [name]: end })],
    ['Last', end < totalCount && modifyURL({ [name]: getLastOffset(pageSize, totalCount) })],
  ]);
  const pageCount = Math.ceil(totalCount / pageSize);
  if (pageCount > 2) {
    const input = createElement('input', { type: 'number', name: 'page', required: true, min: 1, max: pageCount, value: Math.floor(offset / pageSize) + 1 });
    pagination.firstChild?.after(renderForm('page-jump', ({ page }) => navigateTo(modifyURL({ [name]: (Number(page) - 1) * pageSize })),
      renderField(`Page (1–${pageCount.toLocaleString()})`, input), renderSubmitButton('Go', '')));
  }
  return pagination;
}

/**
 * Renders the first `batchSize` items, and a button that adds the next batch.
 * @template Item
 * @param {Item[]} items @param {number} batchSize @param {(item: Item) => Content} renderItem
 * @returns {Content}
 */
export function renderInBatches(items, batchSize, renderItem) {
  const remaining = items.slice(batchSize);
  const button = renderButton(`Show more (${remaining.length.toLocaleString()} left)`, () => {
    const batch = createElement('div', '', renderInBatches(remaining, batchSize, renderItem));
    button.replaceWith(...batch.childNodes);
  });
  return [items.slice(0, batchSize).map(renderItem), remaining.length > 0 && button];
}

/**
 * @param {Content[]} headings @param {Content[][]} rows
 * @param {string[]} columnClasses Parallel to `headings`.
 */
export function renderTable(headings, rows, columnClasses = []) {
  return createElement('div', { class: 'card table-container', tabindex: 0 }, createElement('table', '',
    createElement('thead', '', createElement('tr', '',
      headings.map((heading, index) => createElement('th', { scope: 'col', class: columnClasses[index] }, heading)))),
    createElement('tbody', '', rows.map((cells) => createElement('tr', '',
      cells.map((cell, index) => createElement('td', columnClasses[index], cell)))))));
}

/** @param {string} fileName @param {object} request The body of POST /export. */
export function renderDownloadButton(fileName, request, label = 'Download CSV') {
  const button = renderButton(label, async () => {
    button.disabled = true;
    try {
      saveBlob(await exportCSV(request), fileName);
    } catch (error) {
      showToast(renderError(error));
    }
    button.disabled = false;
  });
  return button;
}

/**
 * Shows a loading state in `container`, and then the result or the error of `loadContent`.
 * @param {Element} container @param {() => Promise<Content>} loadContent @param {string} [label]
 */
export async function loadInto(container, loadContent, label) {
  setContent(container, renderLoadingState(label));
  setContent(container, await loadContent().catch(renderError));
}

/** @param {Blob} blob @param {string} fileName */
export function saveBlob(blob, fileName) {
  const href = URL.createObjectURL(blob);
  createElement('a', { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
