// Shows the operator's notices above the lists, where no tip can appear.

import { accessStorage, createElement, getElement } from './dom.js';
import { notifyUser } from './notifications.js';
import { createTextNodes, revealText } from './text.js';
import { formatTime } from './tip.js';

// The browser stores the IDs that were shown when the user last collapsed one. A bound would let a forged ID collapse all later notices.
const STORAGE_KEY = 'collapsed-notices';

let shownIDs;

function createNoticeElement({ id, posted_at: postedAt, expires_at: expiresAt, text }) {
  const isOpen = !accessStorage(() => localStorage.getItem(STORAGE_KEY))?.split(',').includes(String(id));
  const onclick = () => accessStorage(() => localStorage.setItem(STORAGE_KEY, String(shownIDs)));
  return createElement('li', {}, createElement('details', { className: 'operator-notice', open: isOpen },
    createElement('summary', { onclick }, `Notice from the operator, ${formatTime(postedAt)}`),
    createElement('p', { dir: 'auto' }, ...createTextNodes(revealText(text))),
    createElement('p', { className: 'hint' }, `This desk has verified the operator’s signature. Shown until ${formatTime(expiresAt)}.`)));
}

// status is undefined if the node does not answer. The last notices then stay.
export function renderNotices(status) {
  const notices = status?.notices ?? [];
  const ids = notices.map(({ id }) => id);
  if (!status || String(ids) === String(shownIDs)) return;
  const added = shownIDs ? notices.filter(({ id }) => !shownIDs.includes(id)) : [];
  shownIDs = ids;
  getElement('operator-notices').replaceChildren(...notices.toReversed().map(createNoticeElement));
  if (added.length) notifyUser({ count: added.length, title: 'Notice from the operator', text: 'Open the inbox to read it.', onclick: () => {} });
}
