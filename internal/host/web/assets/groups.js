// Collapses nearly identical tips into one row. It shows the oldest, so that a later imitation cannot hide the original.

import { getElement, showText } from './dom.js';
import { getCursorPosition } from './tip.js';

// client.Fingerprint.IsSimilar has the same rule.
const MIN_SIMILARITY = 0.7;
const MAX_MEMBER_COUNT = 2000;

export const isGrouping = () => getElement('groups-similar').checked;

function isSimilar(first, second) {
  let [equalCount, usedCount] = [0, 0];
  for (let index = 0; index < first.length; index++) {
    if (first[index] !== '\0' || second[index] !== '\0') [equalCount, usedCount] = [equalCount + (first[index] === second[index]), usedCount + 1];
  }
  return equalCount >= MIN_SIMILARITY * usedCount;
}

// Returns a group of entry alone, or undefined if the entry always has a row of its own, as do amendments, and amended or signed tips.
export function createGroup(entry) {
  if (!entry.fingerprint || entry.kind || entry.status || entry.desk_name) return undefined;
  return { fingerprint: atob(entry.fingerprint), cursorByID: new Map([[entry.id, entry.cursor]]) };
}

// Adds the tip of single to the group of one of rows, and returns that row.
export function joinGroup(rows, single) {
  const row = rows.find(({ group }) => group && group.cursorByID.size < MAX_MEMBER_COUNT && isSimilar(group.fingerprint, single.fingerprint));
  single.cursorByID.forEach((cursor, id) => row?.group.cursorByID.set(id, cursor));
  return row;
}

// seenCursor is that of a watch when it was opened.
export function labelGroup({ entry, element, group }, seenCursor) {
  const others = [...group?.cursorByID ?? []].filter(([id]) => id !== entry.id);
  const newCount = seenCursor ? others.filter(([, cursor]) => getCursorPosition(cursor) > getCursorPosition(seenCursor)).length : 0;
  showText(element.querySelector('[data-action=similar]'), others.length ? `${others.length.toLocaleString('en')} similar${newCount ? `, ${newCount} new` : ''}` : '');
}
