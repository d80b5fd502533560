// Lays out and draws the commit graph, as one SVG element for each row of the history.

import { createSVGElement } from '../dom.js';

/** Bounds the graph's width when hundreds of nodes wrote concurrently. An edge that finds no lane is omitted. */
const maxLaneCount = 12;
const laneWidth = 16;
/** Equals the height of .commit-row. */
const rowHeight = 56;
/** The number of .color-N classes. */
const colorCount = 6;

/**
 * @typedef {object} GraphRow
 * @property {number} lane The commit's lane.
 * @property {number[]} childLanes Lanes that end at the commit.
 * @property {number[]} parentLanes Lanes that lead to its parents.
 * @property {number[]} passingLanes Lanes that cross the row.
 */

/**
 * Assigns lanes. A lane carries the edges to one parent, from its first child down to that parent.
 * @param {Pick<Commit, 'id' | 'parents'>[]} commits Children precede their parents.
 * @returns {GraphRow[]}
 */
export function layOutGraph(commits) {
  /** @type {(string | null)[]} The ID of the commit to which each lane leads. */
  const lanes = Array(maxLaneCount).fill(null);
  return commits.map(({ id, parents }) => {
    const childLanes = lanes.flatMap((target, index) => (target === id ? [index] : []));
    const passingLanes = lanes.flatMap((target, index) => (target !== null && target !== id ? [index] : []));
    // The last lane carries no edge, so a commit without a listed child always finds a free lane.
    const lane = childLanes[0] ?? lanes.indexOf(null);
    lanes[lane] = null;
    const parentLanes = parents.flatMap((parent) => {
      const parentLane = [lanes.indexOf(parent), lanes[lane] === null ? lane : -1, lanes.indexOf(null)]
        .find((index) => index >= 0 && index < maxLaneCount - 1);
      if (parentLane === undefined) return [];
      lanes[parentLane] = parent;
      return [parentLane];
    });
    return { lane, childLanes, parentLanes, passingLanes };
  });
}

/** @param {number} lane */
function getLaneCenter(lane) {
  return (lane + 0.5) * laneWidth;
}

/** @param {number} fromLane @param {number} fromY @param {number} toLane @param {number} toY */
function buildEdgePath(fromLane, fromY, toLane, toY) {
  const [fromX, toX, middleY] = [getLaneCenter(fromLane), getLaneCenter(toLane), (fromY + toY) / 2];
  return `M${fromX} ${fromY}C${fromX} ${middleY} ${toX} ${middleY} ${toX} ${toY}`;
}

/**
 * Returns the part of the graph beside each commit. A commit's color identifies its node.
 * @param {Commit[]} commits
 * @param {boolean} hasEdges False for a search result, which omits the commits between its entries.
 */
export function renderGraph(commits, hasEdges) {
  const rows = layOutGraph(hasEdges ? commits : commits.map(({ id }) => ({ id, parents: [] })));
  const width = laneWidth * (1 + Math.max(...rows.flatMap((row) => [row.lane, ...row.parentLanes])));
  const nodeNames = [...new Set(commits.map(({ node }) => node))].sort();
  return rows.map(({ lane, childLanes, parentLanes, passingLanes }, index) => {
    const edges = [
      ...passingLanes.map((other) => buildEdgePath(other, 0, other, rowHeight)),
      ...childLanes.map((other) => buildEdgePath(other, 0, lane, rowHeight / 2)),
      ...parentLanes.map((other) => buildEdgePath(lane, rowHeight / 2, other, rowHeight)),
    ];
    return createSVGElement('svg', { class: 'graph', width, height: rowHeight, 'aria-hidden': 'true' },
      createSVGElement('path', { d: edges.join('') }),
      createSVGElement('circle', { class: `color-${nodeNames.indexOf(commits[index].node) % colorCount}`, cx: getLaneCenter(lane), cy: rowHeight / 2, r: 6 }));
  });
}
