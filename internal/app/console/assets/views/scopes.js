// The node's own scope, the definitions that it knows, and their administration.

import { account, canCall } from '../account.js';
import { callAPI, parseJSON, recoverFromStatus } from '../api.js';
import { renderButton, renderError, renderField, renderForm, renderHeader, renderNotice, renderSubmitButton, renderTable, showToast } from '../components.js';
import { createElement } from '../dom.js';
import { formatTableName } from '../format.js';
import { loadAndWatch } from '../freshness.js';
import { renderTime } from '../records.js';
import { latestStatus } from '../status.js';
import { confirmPinChange, confirmScopeChange, renderTableRules } from './scope-dialogs.js';

const evictionEffect = 'Scoped nodes remove the rows that leave their scope, and download those that enter it.';
const jsonFieldNames = ['values', 'accounts'];

/** Each field is a name, a label and a placeholder. */
const changeForms = [
  {
    operation: 'set-root', procedure: 'mesh_set_scope_root', label: 'Set the root', effect: evictionEffect,
    fields: [['table_name', 'Root table', 'patients'], ['column_name', 'Its column that assigns a row', 'clinic_id']],
  },
  {
    operation: 'set-table', procedure: 'mesh_set_scope_table', label: 'Set the rule', effect: evictionEffect,
    fields: [['table_name', 'Table', 'drugs'], ['rule', 'shared, shared_writable, full_only or a foreign key', 'shared']],
  },
  {
    operation: 'set', procedure: 'mesh_set_scope', label: 'Set the scope', effect: evictionEffect,
    fields: [['scope', 'New or existing scope', 'north'], ['values', 'Its values, as a JSON array', '[1, 2]']],
  },
  {
    operation: 'assign', procedure: 'mesh_assign_scope', label: 'Assign the member', effect: evictionEffect,
    fields: [['member', 'Scoped member', 'laptop-7'], ['scope', 'Its new scope', 'north']],
  },
  {
    operation: 'set-accounts', procedure: 'mesh_set_scope_accounts', label: 'Set the accounts',
    effect: 'Only these accounts and root can then log in on the scope’s nodes. null allows all.',
    fields: [['scope', 'Scope', 'north'], ['accounts', 'Its accounts, as a JSON array or null', '["ada"]']],
  },
];

/** @param {typeof changeForms[number]} form */
function renderChangeForm({ operation, label, effect, fields }) {
  /** @param {Record<string, string>} values */
  function handleSubmit(values) {
    const entries = fields.map(([name]) => [name, values[`${operation}-${name}`].trim()]);
    try {
      const body = Object.fromEntries(entries.map(([name, text]) => [name, jsonFieldNames.includes(name) ? parseJSON(text) : text]));
      confirmScopeChange(operation, body, `${label}: ${entries.map(([, text]) => text).join(', ')}?`, effect);
    } catch {
      showToast(renderError(`Expected a JSON array, such as ${fields[1][2]}.`));
    }
  }
  return renderForm('filters', handleSubmit,
    fields.map(([name, fieldLabel, placeholder]) => renderField(fieldLabel, createElement('input', { name: `${operation}-${name}`, placeholder, required: true, size: 30 }))),
    renderSubmitButton(`${label}…`, ''));
}

/** @param {ScopeStatus} [scope] */
function renderOwnScope(scope) {
  return createElement('section', 'card padded stack compact own-scope',
    createElement('h2', '', scope ? `This node holds only scope ${scope.name}` : 'This node holds all data'),
    scope?.last_download && createElement('p', '', `It last downloaded from ${scope.last_download_from} on `, renderTime(scope.last_download), '.'),
    scope?.limits.map((limit) => renderNotice('warning', limit)));
}

/** @param {ScopeRoot} root @param {ScopeDescription} description @param {boolean} isFullNode */
function renderDefinitions(root, { tables, scopes }, isFullNode) {
  const pins = scopes.flatMap((scope) => scope.pins.map((pin) => [scope.name, pin.row_key?.join(', '), pin.requester, renderTime(pin.expires_at)]));
  return [
    scopes.length > 0 && renderTable(['Scope', `Values of ${formatTableName(root.database, root.table_name)}.${root.column_name}`, 'Members', 'Accounts', ''],
      scopes.map(({ name, values, members, accounts, pins: ownPins }) => [
        name, JSON.stringify(values), members.join(', '), accounts ? ['root', ...accounts].join(', ') : 'All',
        isFullNode && [
          canCall('mesh_pin_row') && renderButton('Pin a row…', () => confirmPinChange(root, name, 'pin'), 'small'), ' ',
          canCall('mesh_unpin_row') && ownPins.length > 0 && renderButton('Release a pin…', () => confirmPinChange(root, name, 'unpin'), 'small'),
        ],
      ])),
    pins.length > 0 && createElement('section', 'stack compact pins', createElement('h2', '', 'Pinned rows'), renderTable(['Scope', 'Row', 'Requested by', 'Until'], pins)),
    tables.length > 0 && createElement('section', 'stack compact', createElement('h2', '', 'Tables'), renderTableRules(tables)),
  ];
}

/** @param {import('../navigation.js').ViewContext} context */
export async function renderScopesView({ signal }) {
  /** @type {[ScopeDescription, {members: Member[]}]} */
  const [description, { members }] = await Promise.all([
    loadAndWatch(() => callAPI('GET', '/scopes', { signal }).catch(recoverFromStatus(403, { root: null, tables: [], scopes: [] })), signal),
    callAPI('GET', '/members', { signal }),
  ]);
  const { root } = description;
  const scope = latestStatus?.scope;
  const forms = members.some(({ self, administrator }) => self && administrator) ? changeForms.filter(({ procedure }) => canCall(procedure)) : [];
  return [
    renderHeader('Scopes', 'A scope limits a laptop to a part of the data, such as one clinic’s patients.',
      scope && root && canCall('mesh_fetch_row') && renderButton(`Fetch a row of ${root.table_name}…`, () => confirmPinChange(root, scope.name, 'fetch'), 'primary')),
    renderOwnScope(scope),
    description.warnings?.map((warning) => renderNotice('warning', `Warning: ${warning}.`)),
    root && account.reader && renderDefinitions(root, description, !scope),
    forms.length > 0 && createElement('section', 'stack', createElement('h2', '', 'Change the scopes'),
      forms.filter(({ operation }) => root || operation === 'set-root').map(renderChangeForm)),
  ];
}
