// The values that a resolution discards, in full. A card can collapse a value, omit a version, or lack a photo.

import { APIError } from '../api.js';
import { renderNotice } from '../components.js';
import { createElement } from '../dom.js';
import { formatRowName } from '../format.js';
import { getRowParameters, isAbbreviated, renderAttribution, renderProperties, renderValue } from '../records.js';
import { getRowAttribute, loadLazyContent } from '../stored-content.js';

/** @import { Resolution } from './resolution.js' */

/** The number of sides that a card shows at first. One cell can hold a version from each of hundreds of nodes. */
export const sideBatchSize = 6;

/** @param {Version} version */
function listCells(version) {
  return Object.entries(version.group_values ?? { [version.column]: version.value });
}

/** @param {Conflict} conflict */
function isCardIncomplete({ detail: { versions = [], deletions = [] } }) {
  return new Set([...versions, ...deletions].map(({ commit }) => commit)).size > sideBatchSize
    || versions.flatMap(listCells).some(([, value]) => isAbbreviated(value));
}

/**
 * Returns nothing unless the action selects one of the conflict's values.
 * @param {Conflict} conflict @param {Resolution} resolution
 */
function listDiscardedVersions({ kind, detail: { cause, versions } }, { action, version: name }) {
  if (kind !== 'update' || (cause && cause !== 'concurrent_inserts')) return undefined;
  const kept = versions.find(({ id, commit, shown }) => (action === 'keep' ? shown : action === 'choose' && (id === name || commit === name)));
  return kept && versions.filter((version) => JSON.stringify(listCells(version)) !== JSON.stringify(listCells(kept)));
}

/** @param {Conflict} conflict @param {Resolution} resolution */
async function loadConflictValues(conflict, resolution) {
  const discarded = listDiscardedVersions(conflict, resolution);
  const versions = discarded ?? conflict.detail.versions ?? [];
  const row = { ...getRowParameters(conflict), conflict: conflict.id };
  /** @param {[string, Scalar]} cell @returns {Promise<[string, Content]>} */
  const loadCell = async ([column, value]) => [column, createElement('span', 'stored-content', await loadLazyContent(String(value), row).catch((error) => {
    if (error instanceof APIError && error.status === 404) return null; // a text that only has the form of a reference
    throw new Error(`A value of ${column} in ${formatRowName(conflict)} cannot be shown, so the conflict cannot be resolved here yet: ${error.message}`);
  }) ?? renderValue(value))];
  return versions.length > 0 && renderNotice('effect warning discarded-values',
    createElement('p', '', createElement('strong', '', `${discarded ? 'Discards from' : 'The conflict holds, for'} ${formatRowName(conflict)}`)),
    await Promise.all(versions.map(async (version) => createElement('div', getRowAttribute(row),
      renderProperties(await Promise.all(listCells(version).map(loadCell))),
      renderAttribution(conflict.commits?.find(({ id }) => id === version.commit) ?? version)))));
}

/**
 * Rejects if a value cannot be fetched. For a selection, it repeats only what the cards can have hidden.
 * @param {Conflict[]} conflicts @param {Resolution} resolution
 * @returns {Promise<Content>}
 */
export async function loadDiscardedValues(conflicts, resolution) {
  if (resolution.action === 'separate' || resolution.action === 'restore') return null;
  return Promise.all(conflicts
    .filter((conflict) => isCardIncomplete(conflict) || (conflicts.length === 1 && listDiscardedVersions(conflict, resolution)))
    .map((conflict) => loadConflictValues(conflict, resolution)));
}
