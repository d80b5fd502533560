// The navigation bar, with the node's status and the account.

import { account } from './account.js';
import { logOut } from './api.js';
import { renderButton, renderLink } from './components.js';
import { createElement, createSVGElement, setContent, updateContent } from './dom.js';
import { formatCount } from './format.js';
import { buildURL } from './navigation.js';
import { showPasswordDialog } from './password-dialog.js';
import { subscribeToStatus } from './status.js';
import { renderTransfers, summarizeSync } from './sync-state.js';

const themeKey = 'meshdb-theme';

const sections = [
  { name: 'conflicts', label: 'Conflicts', needsReader: true, iconPath: 'M3 13l3-8h12l3 8v6H3zM3 13h5l1.5 3h5l1.5-3h5' },
  { name: 'history', label: 'History', needsReader: true, iconPath: 'M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18zM12 7v5l3.5 2' },
  { name: 'branches', label: 'Branches', iconPath: 'M7 3v18M7 16c0-5 10-2 10-8M17 3a2.5 2.5 0 1 0 0 5 2.5 2.5 0 0 0 0-5z' },
  { name: 'tables', label: 'Tables', iconPath: 'M3 5h18v14H3zM3 10h18M9 10v9' },
  { name: 'query', label: 'Query', iconPath: 'M5 7l5 5-5 5M12 17h7' },
  { name: 'sync', label: 'Sync', iconPath: 'M4 8h15M15 4l4 4-4 4M20 16H5M9 12l-4 4 4 4' },
  { name: 'members', label: 'Members', needsAdministrator: true, iconPath: 'M5 5h14v10H5zM2 19h20' },
  { name: 'scopes', label: 'Scopes', iconPath: 'M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18zM12 3v9h9' },
];

/** @param {{name: string, needsReader?: boolean, needsAdministrator?: boolean}} section */
function isSectionAllowed({ needsReader, needsAdministrator }) {
  return (account.reader || !needsReader) && (account.administrator || !needsAdministrator);
}

/** The conflicts open on the account's own. @param {string} name */
export function buildSectionURL(name) {
  return buildURL(name, { author: name === 'conflicts' && account.account });
}

export function applyStoredTheme() {
  document.documentElement.style.colorScheme = localStorage.getItem(themeKey) ?? '';
}

function toggleTheme() {
  const systemTheme = matchMedia('(prefers-color-scheme: dark)').matches ? 'dark' : 'light';
  const nextTheme = (localStorage.getItem(themeKey) ?? systemTheme) === 'dark' ? 'light' : 'dark';
  if (nextTheme === systemTheme) localStorage.removeItem(themeKey);
  else localStorage.setItem(themeKey, nextTheme);
  applyStoredTheme();
}

/** @param {string | undefined} name */
export function markSection(name) {
  for (const link of document.querySelectorAll('[data-section]')) {
    link.ariaCurrent = link.getAttribute('data-section') === name ? 'page' : null;
  }
}

/** @param {string} name @param {string} url */
export function setSectionURL(name, url) {
  document.querySelector(`[data-section=${name}]`)?.setAttribute('href', url);
}

export function renderLogo() {
  return createElement('img', { src: 'console/assets/icon.svg', alt: '', width: 32, height: 32 });
}

/**
 * @param {NodeStatus | null} status
 * @returns {[variant: string, label: string]}
 */
function summarizeStatus(status) {
  if (!status) return ['danger', 'The node does not respond'];
  if (status.damage.length > 0) return ['danger', 'This node’s files are damaged'];
  return status.ready ? summarizeSync(status.sync) : ['warning', 'This node is not ready'];
}

/** @param {NodeStatus | null} status */
function renderStatus(status) {
  /** @param {string} variant @param {string} label */
  const renderIndicator = (variant, label) => renderLink(buildURL('sync'), label, `indicator ${variant}`);
  return [
    renderIndicator(...summarizeStatus(status)),
    status?.scope && renderLink(buildURL('scopes'), `Holds only scope ${status.scope.name}`, 'indicator info'),
    status?.sync.state === 'syncing' && renderTransfers(status),
    status && status.unconfirmed_commit_count > 0 && renderIndicator('warning', `${formatCount(status.unconfirmed_commit_count, 'commit')} saved only here`),
    status && status.unconfirmed_value_count > 0 && renderIndicator('warning', `${formatCount(status.unconfirmed_value_count, 'large value')} saved only here`),
    status && status.pending_history_commit_count > 0 && renderIndicator('warning', `History of ${formatCount(status.pending_history_commit_count, 'commit')} has not arrived`),
  ];
}

export function renderSidebar() {
  const nodeName = createElement('span', 'muted');
  const conflictCount = createElement('span', 'count');
  const indicators = createElement('div', 'stack compact');
  subscribeToStatus((status) => {
    updateContent(indicators, renderStatus(status));
    if (!status) return;
    setContent(nodeName, status.node);
    setContent(conflictCount, status.open_conflicts > 0 && status.open_conflicts.toLocaleString());
  });
  return createElement('aside', 'sidebar',
    createElement('div', 'brand', renderLogo(), createElement('div', '', createElement('strong', '', 'meshdb'), nodeName)),
    createElement('nav', { 'aria-label': 'Sections' }, sections.filter(isSectionAllowed).map(({ name, label, iconPath }) =>
      createElement('a', { href: buildSectionURL(name), 'data-section': name },
        createSVGElement('svg', { viewBox: '0 0 24 24', 'aria-hidden': 'true' }, createSVGElement('path', { d: iconPath })),
        label, name === 'conflicts' && conflictCount))),
    createElement('footer', '', indicators,
      createElement('p', 'muted', 'Logged in as ', createElement('bdi', '', account.account)),
      createElement('div', 'actions', renderButton('Log out', logOut, 'small'), renderButton('Light / dark', toggleTheme, 'small'),
        account.account !== 'root' && renderButton('Change password', showPasswordDialog, 'small'))));
}
