// The text of the SQL editor, which outlives its view and an expired login. It can hold row values, so it is never in the URL,
// and in storage only during the reload that follows a login.

const storageKey = 'meshdb-drafts';

/**
 * Each branch has its own, under an empty name for main, so that no navigation moves SQL to main.
 * @type {Map<string, string>}
 */
export const drafts = new Map(JSON.parse(sessionStorage.getItem(storageKey) ?? '[]'));
sessionStorage.removeItem(storageKey);

export function hasDrafts() {
  return [...drafts.values()].some(Boolean);
}

export function storeDraftsForReload() {
  sessionStorage.setItem(storageKey, JSON.stringify([...drafts]));
}
