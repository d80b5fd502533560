// Every other member, with its last contact with any node.

import { renderBadge, renderEmptyState, renderNotice, renderTable } from '../components.js';
import { createElement } from '../dom.js';
import { formatAge, formatClockOffset, formatCount, formatTime } from '../format.js';

const weekMillis = 7 * 86400 * 1000;

/** @param {Member} member */
function isSilent({ revoked, last_contact: lastContact = '' }) {
  return !revoked && Date.now() - Date.parse(lastContact) > weekMillis;
}

/** The oldest contact comes first. Members without a known contact follow, and then the revoked ones. @param {Member} member */
function getSortKey({ revoked, last_contact: lastContact }) {
  if (revoked || !lastContact) return Number.MAX_SAFE_INTEGER - Number(!revoked);
  // Whole hours keep the members that are in contact from changing their order with each poll.
  return Math.trunc((Date.parse(lastContact) - Date.now()) / 3600000);
}

/** @param {Member} member */
function renderState(member) {
  if (member.revoked) return renderBadge('Revoked', 'danger');
  if (member.connected) return renderBadge('Connected', 'success');
  return isSilent(member) ? renderBadge('Silent', 'warning') : renderBadge('Not connected here');
}

/** @param {Member} member */
function renderLag({ commits_behind: commitsBehind, commits_ahead: commitsAhead, missing_value_count: missingValueCount, connected }) {
  const behind = commitsBehind > 0 && `${formatCount(commitsBehind, 'commit')} behind`;
  const unreceived = [commitsAhead > 0 && formatCount(commitsAhead, 'commit'), missingValueCount > 0 && formatCount(missingValueCount, 'large value')].filter(Boolean);
  if (unreceived.length > 0) return [renderBadge(`${unreceived.join(' and ')} not received`, 'warning'), behind && ` ${behind}`];
  return behind || (connected ? 'None' : 'None at that contact');
}

/** @param {Member} member */
function renderMember(member) {
  const { last_contact: lastContact, last_contact_with: contactName, version, scope, clock_offset_seconds: clockOffset } = member;
  const name = [member.name, scope && [' ', renderBadge(`Scope ${scope}`)],
    clockOffset !== 0 && [' ', renderBadge(`Clock ${formatClockOffset(clockOffset)}`, 'warning')]];
  if (!lastContact) return [name, renderState(member), createElement('span', 'muted', 'not known on this node'), null, version];
  return [
    name, renderState(member),
    [createElement('time', { title: formatTime(lastContact) }, formatAge(lastContact)), contactName && `, with ${contactName}`],
    renderLag(member),
    version,
  ];
}

/** @param {Member[]} members */
export function renderFleet(members) {
  const others = members.filter(({ self }) => !self).sort((left, right) => getSortKey(left) - getSortKey(right));
  if (others.length === 0) return renderEmptyState('No other nodes', ['An administrator adds one with ', createElement('code', '', 'meshdb invite'), '.']);
  const silentCount = others.filter(isSilent).length;
  return [
    silentCount > 0 && renderNotice('warning', `No contact for over a week is known for ${formatCount(silentCount, 'member')}.`),
    renderTable(['Member', 'State', 'Last contact', 'Lag', 'Version'], others.map(renderMember)),
  ];
}
