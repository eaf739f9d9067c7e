// Shows what the node has verified about a tip's corrections and retraction, and keeps that current on the screen.

import { fetchJSON, sleep } from './api.js';
import { createElement } from './dom.js';
import { createTextNodes, decodePayload } from './text.js';

const REFRESH_INTERVAL_MS = 1000;

const labelByValue = { correction: 'Correction', retraction: 'Retraction', corrected: 'Corrected by its sender:', retracted: 'Retracted by its sender:' };

export function renderAmendment(element, { kind, tip_id: tipID, status, amendment }) {
  element.dataset.kind = kind ?? '';
  const version = `${tipID} ${amendment?.id}`;
  if (element.dataset.version === version) return;
  Object.assign(element.dataset, { version, status: status ?? '' });
  const parts = [];
  if (kind) {
    const link = createElement('a', { href: `#tip=${tipID}` }, 'this sender’s tip');
    link.dataset.action = 'link';
    parts.push(createElement('p', {}, createElement('strong', {}, labelByValue[kind]), ' of ', tipID ? link : 'a tip that this computer does not store'));
  }
  if (status) {
    parts.push(createElement('strong', {}, labelByValue[status]), createElement('blockquote', {}, ...createTextNodes(decodePayload(amendment.payload).text)));
  }
  element.querySelector('.amendment')?.remove();
  if (parts.length) element.prepend(createElement('div', { className: 'amendment notice' }, ...parts));
}

// Returns the annotation of an entry that the log has dropped since it was listed, or undefined if it has no later amendment.
async function fetchDroppedEntry({ id, authorKey, kind }) {
  const latest = await fetchJSON('GET', `/v1/authors/${authorKey}`);
  return latest.status && kind !== 'retraction' && latest.amendment.id !== id ? { ...latest, kind } : undefined;
}

// A row can outlast the requests of its view, so this asks for each one in the viewport.
export async function refreshAmendments() {
  for (; ; await sleep(REFRESH_INTERVAL_MS)) {
    for (const element of document.querySelectorAll('.tip[data-version]:not([data-status=retracted])')) {
      const { top, bottom } = element.getBoundingClientRect();
      if (document.hidden || bottom <= 0 || top >= innerHeight) continue;
      await fetchJSON('GET', `/v1/messages/${element.dataset.id}`)
        .catch((error) => (error.code === 'not_found' ? fetchDroppedEntry(element.dataset) : undefined))
        .then((entry) => entry && renderAmendment(element, entry), () => {});
    }
  }
}
