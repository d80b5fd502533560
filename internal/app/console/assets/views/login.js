import { APIError, logIn } from '../api.js';
import { loadInto, renderField, renderForm, renderSubmitButton } from '../components.js';
import { createElement } from '../dom.js';
import { renderLogo } from '../sidebar.js';

/** @param {(account: string) => Promise<void>} handleLogin @param {Content} [notice] */
export function renderLoginView(handleLogin, notice) {
  const outcome = createElement('div');

  /** @param {Record<string, string>} values */
  async function submitCredentials({ account, password }) {
    await logIn(account, password).catch((error) => {
      throw error instanceof APIError && error.status === 401 ? new Error('The account or the password is wrong.') : error;
    });
    await handleLogin(account);
    return null;
  }

  return createElement('main', 'login', renderForm('card stack', (values) => loadInto(outcome, () => submitCredentials(values), 'Logging in…'),
    createElement('div', 'brand', renderLogo(), createElement('h1', '', 'Log in to meshdb')),
    notice,
    renderField('Account', createElement('input', { name: 'account', required: true, autofocus: true, autocomplete: 'username', autocapitalize: 'none' })),
    renderField('Password', createElement('input', { name: 'password', type: 'password', autocomplete: 'current-password' })),
    outcome,
    renderSubmitButton('Log in'),
    createElement('p', 'muted hint', 'Use your database account. The password of ', createElement('code', '', 'root'),
      ' is in the file ', createElement('code', '', 'token'), ' of the node’s data directory.')));
}
