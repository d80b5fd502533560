// Words the node's refusals for somebody who uses neither IDs nor SQL.

import { APIError, listTables } from './api.js';
import { createRowLoader } from './row-loader.js';

/** @param {RowName | undefined} holder @param {string[]} columns */
export async function describeDuplicate(holder, columns) {
  const title = holder ? `The row ${(await createRowLoader(await listTables(''))(holder)).title}` : 'Another row';
  return `${title} already has this ${columns.join(' and ')}, which must be unique.`;
}

/** @param {Obstacle} obstacle */
async function describeObstacle({ kind, table_name: table, parent_table: parentTable, columns = [], holder }) {
  if (kind === 'closed') return 'Somebody else has settled a conflict that you selected, so nothing was changed.';
  if (kind === 'unique') return `${await describeDuplicate(holder, columns)} Choose another outcome, or have that row corrected first.`;
  if (parentTable) {
    return `A row of ${table} would be left without its row of ${parentTable}. Choose another outcome, or first move or delete that row of ${table} in your application.`;
  }
  return `The row’s values would break a rule of ${table}. Choose another outcome, or first correct the row in your application.`;
}

/** A rejection handler. @param {unknown} error @returns {Promise<never>} */
export async function rewordRefusal(error) {
  throw error instanceof APIError && error.details.obstacle ? new APIError(error.status, await describeObstacle(error.details.obstacle)) : error;
}
