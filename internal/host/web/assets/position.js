// Keeps the tip that the user reads where it is on the screen while the list changes.

import { getElement } from './dom.js';

const [feed, list] = ['feed', 'tips'].map(getElement);

// Returns the tip with the focus if that is on the screen, or else the first one there. At the list's top it returns none.
export function findAnchor() {
  const { top, bottom } = feed.getBoundingClientRect();
  const visible = [...list.querySelectorAll('.tip')].filter((element) => element.getBoundingClientRect().bottom > top && element.getBoundingClientRect().top < bottom);
  return visible.find((element) => element.contains(document.activeElement)) ?? (feed.scrollTop > 0 ? visible[0] : undefined);
}

export function keepPosition(changeList) {
  const anchor = findAnchor();
  const top = anchor?.getBoundingClientRect().top;
  changeList();
  if (anchor?.isConnected) feed.scrollTop += anchor.getBoundingClientRect().top - top;
}
