// The states of the node that every page must show, because they make its data incomplete or unsafe.

import { renderLink, renderNotice } from './components.js';
import { createElement, updateContent } from './dom.js';
import { formatClockOffset, formatCount } from './format.js';
import { buildURL } from './navigation.js';
import { subscribeToStatus } from './status.js';
import { hasBacklog, syncProblems } from './sync-state.js';

/** @param {string} variant @param {string} title @param {Content} advice @param {Content} [detail] */
function renderAlert(variant, title, advice, detail) {
  return renderNotice(variant, createElement('strong', '', `${title}. `), advice, createElement('div', 'muted hint', detail));
}

/** @param {NodeStatus} status */
function renderReadinessAlert({ ready: isReady, lost_commits: loss, not_ready_reason: reason }) {
  if (!loss) return !isReady && renderAlert('warning', 'This node is not ready', 'It shows no tables yet.', reason);
  return renderAlert('danger', 'This node has lost commits that it once had',
    ['It shows no tables until a peer has returned them, or an administrator runs ', createElement('code', '', 'meshdb accept-loss'), '.'], loss.reason);
}

/** @param {NodeStatus['damage']} damage */
function renderDamageAlert(damage) {
  return renderAlert('danger', 'This node’s files are damaged',
    ['Data may be missing. Stop the node and run ', createElement('code', '', 'meshdb repair'), '. Do not delete its directory.'],
    damage.map(({ file, problem }) => createElement('p', '', `${file}: ${problem}`)));
}

/** @param {SyncStatus} sync */
function renderSyncAlerts({ state, problem, sending, receiving }) {
  return [
    problem && renderAlert('danger', syncProblems[problem.code].title, syncProblems[problem.code].remedy,
      [problem.member && `${problem.member}: `, problem.message]),
    state === 'interrupted' && problem?.code !== 'upload_only' && renderAlert('danger interruption', 'The last sync was interrupted', [
      hasBacklog(receiving)
        && `This node lacks ${receiving.remaining_commits > 0 ? formatCount(receiving.remaining_commits, 'commit') : 'part of a download'}, so its tables are incomplete. `,
      sending.remaining_commits > 0 && `The peer lacks ${formatCount(sending.remaining_commits, 'commit')}. `,
      'Connect again to finish. ', renderLink(buildURL('sync'), 'View the progress'),
    ]),
  ];
}

export function renderAlerts() {
  const container = createElement('div', { class: 'alerts stack compact', 'aria-live': 'polite' });
  subscribeToStatus((status) => status && updateContent(container,
    status.damage.length > 0 ? renderDamageAlert(status.damage) : renderReadinessAlert(status),
    status.disk_stalled && renderAlert('warning', 'This node’s disk does not respond', 'Edits wait until it does.'),
    Boolean(status.clock_offset_seconds) && renderAlert('warning', 'This computer’s clock differs from its server’s',
      `It is ${formatClockOffset(status.clock_offset_seconds)}. Correct the date and time, which edits record.`),
    renderSyncAlerts(status.sync)));
  return container;
}
