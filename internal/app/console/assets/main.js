// The entry point: shows the login or the application, and routes to views.

import { account, loadAccount } from './account.js';
import { renderAlerts } from './alerts.js';
import { isLoggedIn, loginSignal, logoutReason } from './api.js';
import { renderButton, renderEmptyState, renderError, renderHeader, renderLoadingState, renderNotice, toastRegion } from './components.js';
import { createElement, setContent } from './dom.js';
import { staleNotice } from './freshness.js';
import { parseLocation, reloadView } from './navigation.js';
import { hasDrafts, storeDraftsForReload } from './query-drafts.js';
import { applyStoredTheme, buildSectionURL, markSection, renderSidebar } from './sidebar.js';
import { pollStatus, refreshStatus } from './status.js';
import { renderBranchView } from './views/branch.js';
import { renderBranchesView } from './views/branches.js';
import { renderCommitView } from './views/commit.js';
import { renderConflictsView } from './views/conflicts.js';
import { renderHistoryView } from './views/history.js';
import { renderLoginView } from './views/login.js';
import { renderMembersView } from './views/members.js';
import { renderQueryView } from './views/query.js';
import { renderRowView } from './views/row.js';
import { renderScopesView } from './views/scopes.js';
import { renderSyncView } from './views/sync.js';
import { renderTableView } from './views/table.js';
import { renderTablesView } from './views/tables.js';

/** @import { ViewContext } from './navigation.js' */

/** @type {Map<string, {section: string, renderView: (context: ViewContext) => Promise<Content>}>} */
const routes = new Map([
  ['conflicts', { section: 'conflicts', renderView: renderConflictsView }],
  ['history', { section: 'history', renderView: renderHistoryView }],
  ['commit', { section: 'history', renderView: renderCommitView }],
  ['row', { section: 'history', renderView: renderRowView }],
  ['branches', { section: 'branches', renderView: renderBranchesView }],
  ['branch', { section: 'branches', renderView: renderBranchView }],
  ['tables', { section: 'tables', renderView: renderTablesView }],
  ['table', { section: 'tables', renderView: renderTableView }],
  ['query', { section: 'query', renderView: renderQueryView }],
  ['sync', { section: 'sync', renderView: renderSyncView }],
  ['members', { section: 'members', renderView: renderMembersView }],
  ['scopes', { section: 'scopes', renderView: renderScopesView }],
]);

const mainElement = createElement('main', 'stack');
let viewController = new AbortController();

/** @param {unknown} error */
function renderFailedView(error) {
  return [
    renderHeader('This page could not be loaded', null),
    renderError(error),
    createElement('div', 'actions', renderButton('Try again', reloadView, 'primary'), renderButton('Go back', () => history.back())),
  ];
}

async function showView() {
  viewController.abort();
  viewController = new AbortController();
  const { signal } = viewController;
  if (!parseLocation().view) history.replaceState(null, '', buildSectionURL(account.reader ? 'conflicts' : 'tables'));
  const { view, parameters, isExpired } = parseLocation();
  const route = routes.get(view);
  // A filter control keeps the focus across the reload that it causes.
  const focusedName = document.activeElement?.closest('.filters') && document.activeElement.getAttribute('name');
  markSection(route?.section);
  mainElement.ariaBusy = 'true';
  mainElement.append(createElement('div', 'loading-overlay', renderLoadingState()));
  // A view compares later statuses with this one, which must not be newer than its data.
  await refreshStatus();
  if (signal.aborted) return;
  const content = route && !isExpired
    ? await route.renderView({ parameters, signal }).catch(renderFailedView)
    : renderEmptyState(route ? 'This address belongs to another login' : 'This page does not exist', 'Choose a page in the navigation bar.');
  if (signal.aborted) return;
  setContent(mainElement, content);
  mainElement.ariaBusy = 'false';
  // The title names only the section, because browsers keep titles in their history.
  document.title = `meshdb ${route?.section ?? ''}`;
  /** @type {HTMLElement | null} */ (mainElement.querySelector(focusedName ? `[name="${focusedName}"]` : 'h1'))?.focus({ preventScroll: true });
}

/** @param {HashChangeEvent} event */
async function handleNavigation(event) {
  await showView();
  // The event of reloadView has no URLs, and keeps the scroll position.
  if (event.newURL) scrollTo(0, 0);
}

/** A browser ignores a link to the current fragment. @param {MouseEvent} event */
function reloadCurrentLink({ target }) {
  if (target instanceof Element && target.closest('a')?.getAttribute('href') === location.hash) reloadView();
}

/** Removes all data from the page without a request. The next login reloads it, which discards the modules' state. */
function stopApplication() {
  const keepsDrafts = loginSignal.reason !== logoutReason && hasDrafts();
  const queryHash = parseLocation().view === 'query' ? location.hash : '';
  viewController.abort();
  history.replaceState(null, '', location.pathname);
  document.title = 'meshdb';
  setContent(document.body, renderLoginView(async (accountName) => {
    if (keepsDrafts && accountName === account?.account) {
      storeDraftsForReload();
      history.replaceState(null, '', location.pathname + queryHash);
    }
    location.reload();
  }, keepsDrafts && renderNotice('info', 'The login has ended. Log in with the same account to get back the SQL that you typed.')));
}

async function startApplication() {
  loginSignal.addEventListener('abort', stopApplication);
  try {
    await loadAccount();
  } catch (error) {
    if (isLoggedIn()) setContent(document.body, createElement('main', 'login', renderError(error), renderButton('Try again', startApplication)));
    return;
  }
  const page = createElement('div', 'page stack', renderAlerts(), mainElement);
  setContent(document.body, createElement('div', 'application', renderSidebar(), page), staleNotice, toastRegion);
  addEventListener('hashchange', handleNavigation, { signal: loginSignal });
  addEventListener('click', reloadCurrentLink, { signal: loginSignal });
  // Back can restore this page from the browser's cache after another page of the tab has logged out.
  addEventListener('pageshow', ({ persisted }) => {
    if (!persisted) return;
    setContent(document.body);
    location.reload();
  });
  pollStatus();
  showView();
}

applyStoredTheme();
if (isLoggedIn()) startApplication();
else setContent(document.body, renderLoginView(startApplication));
