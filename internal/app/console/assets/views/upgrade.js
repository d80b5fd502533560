// The progress of the cluster's upgrade, on the page of members.

import { callAPI } from '../api.js';
import { renderButton, renderNotice, showToast } from '../components.js';
import { confirmAction } from '../dialog.js';
import { createElement } from '../dom.js';
import { formatCount } from '../format.js';

/** @param {UpgradeStatus} status @param {() => unknown} handleFinalization */
function confirmFinalization({ latest_version: latestVersion }, handleFinalization) {
  confirmAction({
    title: 'Finalize the upgrade?',
    confirmLabel: 'Finalize',
    isDestructive: true,
    loadPreview: async () => createElement('p', '', `This raises the cluster to version ${latestVersion}, and cannot be undone. `,
      'A node of the previous release can still upload its edits, but receives nothing until it is upgraded.'),
    async runAction() {
      await callAPI('POST', '/upgrade/finalize', { body: {} });
      showToast(`The cluster is at version ${latestVersion}.`);
      handleFinalization();
    },
  });
}

/**
 * Returns nothing once the upgrade is finalized and no member is outdated.
 * @param {AbortSignal} signal @param {boolean} isAdministrator @param {() => unknown} handleFinalization
 */
export async function loadUpgradeNotice(signal, isAdministrator, handleFinalization) {
  /** @type {UpgradeStatus} */
  const status = await callAPI('GET', '/upgrade', { signal });
  const { cluster_version: clusterVersion, latest_version: latestVersion, outdated_members: outdated } = status;
  const serverCount = outdated.filter(({ address }) => address).length;
  const counts = `${formatCount(serverCount, 'server')} and ${formatCount(outdated.length - serverCount, 'laptop')}`;
  if (clusterVersion >= latestVersion) {
    return outdated.length > 0 && renderNotice('warning', `${counts} last reported the previous release, and receive nothing until they are upgraded.`);
  }
  return createElement('div', 'stack compact upgrade',
    renderNotice('info', `The upgrade is not finalized: the cluster is at version ${clusterVersion}. ${counts} last reported the previous release, or none.`),
    isAdministrator && serverCount === 0
      && createElement('div', '', renderButton('Finalize the upgrade…', () => confirmFinalization(status, handleFinalization))));
}
