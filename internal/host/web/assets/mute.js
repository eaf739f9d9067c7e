// The muted channel tags. They are in localStorage.

import { accessStorage, createElement, getElement } from './dom.js';
import { isAimedClick } from './pointer.js';
import { formatTag } from './tip.js';

const STORAGE_KEY = 'muted-tags';
const MAX_MUTE_COUNT = 1000;

const loadTags = () => accessStorage(() => new Set(localStorage.getItem(STORAGE_KEY)?.match(/[0-9a-f]{64}/g)));

let mutedTags = loadTags() ?? new Set();
let handleChange;

export const isMuted = (tag) => mutedTags.has(tag);

// An amendment has a tag of its own.
export const isEntryMuted = (entry) => isMuted(entry.tag) || isMuted(entry.tip_tag);

export function setMuted(tag, shouldMute) {
  mutedTags = loadTags() ?? mutedTags; // Another tab may have changed them.
  mutedTags.delete(tag);
  if (shouldMute) mutedTags = new Set([...mutedTags, tag].slice(-MAX_MUTE_COUNT));
  accessStorage(() => localStorage.setItem(STORAGE_KEY, [...mutedTags].join(' ')));
  renderMutes();
  handleChange(tag);
}

function renderMutes() {
  getElement('mute-count').textContent = mutedTags.size;
  getElement('mutes').replaceChildren(...[...mutedTags].reverse().map((tag) => {
    const onclick = (event) => {
      if (!isAimedClick(event)) return;
      getElement('mute-count').closest('summary').focus();
      setMuted(tag, false);
    };
    return createElement('li', {}, createElement('span', { className: 'tag' }, formatTag(tag)),
      createElement('button', { onclick, ariaLabel: `Unmute ${formatTag(tag)}` }, 'Unmute'));
  }));
}

export function startMutes(onChange) {
  handleChange = onChange;
  renderMutes();
}
