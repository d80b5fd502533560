// An administrator's page of members and pending invitations.

import { callAPI, recoverFromStatus } from '../api.js';
import { renderBadge, renderButton, renderField, renderHeader, renderNotice, renderSelect, renderTable, showToast } from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement, setContent, updateContent } from '../dom.js';
import { formatAge, formatCount, formatTime } from '../format.js';
import { subscribeToStatus } from '../status.js';
import { loadUpgradeNotice } from './upgrade.js';

const scopeRolePrefix = 'scope:';
const lifetimeOptions = [['1h', '1 hour'], ['1d', '1 day'], ['7d', '7 days'], ['30d', '30 days']];

/** @param {Member | PendingInvitation} member */
function describeRole({ administrator, scope }) {
  if (scope) return `Only scope ${scope}`;
  return administrator ? 'All data; administrator' : 'All data';
}

/** The secret is only in this element, which the next navigation removes. @param {{name: string, invitation: string}} created */
function renderInvitation({ name, invitation }) {
  return createElement('div', 'card padded stack compact invitation',
    renderField(`Invitation for ${name}`, createElement('textarea', { name: 'invitation', rows: 4, readonly: true, onfocus: (event) => event.target.select() }, invitation)),
    createElement('p', '', 'It is a secret, works once, and is not shown again. On the new node, run ',
      createElement('code', '', 'meshdb join --data DIR --invite INVITATION --peer HOST:PORT'), '.'));
}

/** @param {(created: {name: string, invitation: string}) => unknown} handleInvitation */
function confirmInvitation(handleInvitation) {
  const [roleField, nameWarning] = [createElement('div'), createElement('div')];
  /** @type {Member[]} */
  let members = [];
  /** @param {string} typedName */
  const checkName = (typedName) => setContent(nameWarning, members.some(({ name, revoked }) => name === typedName.trim() && !revoked)
    && renderNotice('warning', 'A member has this name. Use it only to replace that computer: revoking the invitation revokes the member too.'));
  confirmAction({
    title: 'Invite a node',
    confirmLabel: 'Create the invitation',
    async loadPreview() {
      ({ members } = await callAPI('GET', '/members'));
      /** @type {{scopes: Scope[]}} */
      const { scopes } = await callAPI('GET', '/scopes').catch(recoverFromStatus(403, { scopes: [] }));
      const select = renderSelect('role', [['', 'Choose…'], ...scopes.map(({ name }) => [scopeRolePrefix + name, `Only scope ${name}`]),
        ['full', 'All data'], ['administrator', 'All data, and can invite, revoke and change accounts']]);
      select.required = true;
      setContent(roleField, renderField('It holds', select));
      return createElement('p', '', 'Whoever has the invitation can copy the data that the node is to hold.');
    },
    fields: [
      renderField('Name of the node', createElement('input', { name: 'name', required: true, autocapitalize: 'none', oninput: (event) => checkName(event.target.value) })),
      nameWarning,
      roleField,
      renderField('Valid for', renderSelect('lifetime', lifetimeOptions, '7d')),
    ],
    async runAction({ name, role, lifetime }) {
      const scope = role.startsWith(scopeRolePrefix) ? role.slice(scopeRolePrefix.length) : '';
      handleInvitation(await callAPI('POST', '/invitations', { body: { name: name.trim(), administrator: role === 'administrator', scope, lifetime } }));
    },
  });
}

/** @param {string} name @param {boolean} isInvitation @param {() => unknown} handleRevocation */
function confirmRevocation(name, isInvitation, handleRevocation) {
  confirmAction({
    title: `Revoke ${name}?`,
    confirmLabel: 'Revoke',
    isDestructive: true,
    async loadPreview(markDestructive) {
      /** @type {{members: Member[]}} */
      const { members } = await callAPI('GET', '/members');
      const member = members.find((candidate) => candidate.name === name && !candidate.revoked);
      if (!member) return createElement('p', '', `Each node that learns of this will refuse every invitation for ${name}, and a node that has used one meanwhile.`);
      if (isInvitation) markDestructive('Revoke the member too');
      return [
        isInvitation && renderNotice('danger', `${name} is also a working member, and this revokes it too. To keep that member, let the invitation expire.`),
        createElement('p', '', `Each node that learns of this will refuse ${name} and its invitations. It keeps the data that it has. `,
          'With a new invitation, it can join again and deliver its edits.'),
        member.commits_ahead > 0 && renderNotice('warning', `${name} holds ${formatCount(member.commits_ahead, 'commit')} that this node has not received.`),
        member.missing_value_count > 0
          && renderNotice('warning', `${name} wrote ${formatCount(member.missing_value_count, 'large value')} that this node has not received.`),
        member.administrator && renderNotice('warning', 'It is an administrator. Its invitations and account changes that this node has not heard of become void.'),
      ];
    },
    async runAction() {
      await callAPI('POST', `/members/${encodeURIComponent(name)}/revoke`);
      showToast(`${name} was revoked.`);
      handleRevocation();
    },
  });
}

/** @param {AbortSignal} signal @param {(name: string, isInvitation?: boolean) => Content} renderRevokeButton @param {() => unknown} refreshLists */
async function loadLists(signal, renderRevokeButton, refreshLists) {
  /** @type {{members: Member[]}} */
  const { members } = await callAPI('GET', '/members', { signal });
  const canInvite = members.some(({ self, administrator, revoked }) => self && administrator && !revoked);
  /** @type {PendingInvitation[]} */
  const invitations = canInvite ? (await callAPI('GET', '/invitations', { signal })).invitations : [];
  const renderActionHeading = () => createElement('span', 'visually-hidden', 'Actions');
  const columnClasses = ['', '', '', 'narrow'];
  const content = [
    await loadUpgradeNotice(signal, canInvite, refreshLists),
    invitations.length > 0 && createElement('section', 'stack compact pending-invitations',
      createElement('h2', '', 'Pending invitations of this node'),
      renderTable(['Name', 'Holds', 'Expires', renderActionHeading()], invitations.map((pending) => [
        pending.name, ...pending.expires_at ? [describeRole(pending), formatTime(pending.expires_at)] : ['Not recorded', 'Not recorded'],
        renderRevokeButton(pending.name, true),
      ]), columnClasses)),
    createElement('section', 'stack compact members',
      createElement('h2', '', 'Nodes that have joined'),
      renderTable(['Name', 'Holds', 'Last contact', renderActionHeading()], members.map((member) => [
        [member.name, member.outdated && [' ', renderBadge('Needs an upgrade', 'warning')]],
        member.revoked ? renderBadge('Revoked', 'danger') : describeRole(member), describeContact(member),
        canInvite && !member.self && !member.revoked && renderRevokeButton(member.name),
      ]), columnClasses)),
  ];
  return { canInvite, content };
}

/** @param {Member} member */
function describeContact({ self, connected, last_contact: lastContact }) {
  if (self || connected) return self ? 'This node' : 'Connected';
  return lastContact ? formatAge(lastContact) : 'Not known on this node';
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderMembersView({ signal }) {
  const [outcome, lists] = [createElement('div'), createElement('div', 'stack')];
  // A reload of the view would remove the invitation.
  /** @type {() => Promise<unknown>} */
  const refreshLists = () => loadLists(signal, renderRevokeButton, refreshLists).then(({ content }) => updateContent(lists, content), () => null);

  let invitedName = '';

  /** @param {{name: string, invitation: string}} created */
  function showInvitation(created) {
    invitedName = created.name;
    setContent(outcome, renderInvitation(created));
    refreshLists();
  }

  /** @param {string} name @returns {Content} */
  function renderRevokeButton(name, isInvitation = false) {
    return renderButton('Revoke…', () => confirmRevocation(name, isInvitation, () => {
      if (name === invitedName) setContent(outcome);
      refreshLists();
    }), 'small caution');
  }

  const { canInvite, content } = await loadLists(signal, renderRevokeButton, refreshLists);
  setContent(lists, content);
  subscribeToStatus(refreshLists, signal);
  return [
    renderHeader('Members', 'The nodes that can sync with this cluster.',
      canInvite && renderButton('Invite a node…', () => confirmInvitation(showInvitation), 'primary')),
    !canInvite && renderNotice('info', 'To invite or revoke, open the console of an administrator node.'),
    outcome,
    lists,
  ];
}
