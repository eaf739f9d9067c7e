// The pinned tips. The node stores them, and this page only remembers their IDs.

import { fetchJSON, fetchUntilAnswered } from './api.js';
import { getElement, showText } from './dom.js';
import { isAimedClick } from './pointer.js';

let pinnedIDs = new Set();

export const isPinned = (id) => pinnedIDs.has(id);

export const listPinnedIDs = () => [...pinnedIDs];

const renderPinCount = () => showText(getElement('pin-count'), pinnedIDs.size ? String(pinnedIDs.size) : '');

// Returns the pinned entries, newest first.
export async function fetchPins(signal, reportFailure) {
  const { messages } = await fetchUntilAnswered('/v1/pins', {}, signal, reportFailure);
  pinnedIDs = new Set(messages.map((entry) => entry.id));
  renderPinCount();
  return messages;
}

// Resolves to whether the tip may be unpinned. It asks the user unless the log still has the tip.
export async function confirmUnpin({ id, tag, cursor }) {
  const page = await fetchJSON('GET', '/v1/messages/search', { query: { tag, until: cursor, limit: 1 } }).catch(() => undefined);
  if (page?.messages[0]?.id === id) return true;
  const dialog = getElement('unpin-dialog');
  dialog.returnValue = '';
  getElement('keep-pin').onclick = () => dialog.close();
  getElement('confirm-unpin').onclick = (event) => isAimedClick(event) && dialog.close('confirmed');
  dialog.showModal();
  return new Promise((resolve) => { dialog.onclose = () => resolve(dialog.returnValue === 'confirmed'); });
}

export async function setPinned(id, shouldPin) {
  await fetchJSON(shouldPin ? 'PUT' : 'DELETE', `/v1/pins/${id}`).catch((error) => {
    if (shouldPin || error.code !== 'not_found') throw error;
  });
  pinnedIDs[shouldPin ? 'add' : 'delete'](id);
  renderPinCount();
}
