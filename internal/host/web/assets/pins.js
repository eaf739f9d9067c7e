// The pinned tips. The node stores them, and this page only remembers their IDs.

import { fetchJSON, fetchUntilAnswered } from './api.js';
import { getElement, showText } from './dom.js';

let pinnedIDs = new Set();

export const isPinned = (id) => pinnedIDs.has(id);

const renderPinCount = () => showText(getElement('pin-count'), pinnedIDs.size ? String(pinnedIDs.size) : '');

// Returns the pinned entries, newest first.
export async function fetchPins(signal, reportFailure) {
  const { messages } = await fetchUntilAnswered('/v1/pins', {}, signal, reportFailure);
  pinnedIDs = new Set(messages.map((entry) => entry.id));
  renderPinCount();
  return messages;
}

export async function setPinned(id, shouldPin) {
  await fetchJSON(shouldPin ? 'PUT' : 'DELETE', `/v1/pins/${id}`).catch((error) => {
    if (shouldPin || error.code !== 'not_found') throw error;
  });
  pinnedIDs[shouldPin ? 'add' : 'delete'](id);
  renderPinCount();
}
