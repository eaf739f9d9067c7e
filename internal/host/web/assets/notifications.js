// Tells a user who is not looking at the page of new matches. The operating system may store a notification and show it on a
// locked screen, so by default it has only a count.

import { fetchJSON } from './api.js';
import { accessStorage, formatCount, getElement, showText } from './dom.js';
import { createGroup, joinGroup } from './groups.js';
import { isEntryMuted } from './mute.js';
import { showWorkerNotification } from './served.js';
import { decodePayload, revealText } from './text.js';

const STORAGE_KEY = 'notifications';
// Within this time, a further notification replaces the last one silently.
const ALERT_INTERVAL_MS = 60_000;
const MAX_FETCHED_COUNT = 50;
const MAX_REMEMBERED_COUNT = 500;
const PREVIEW_LENGTH = 200;

const [enabledBox, contentBox] = ['notifies', 'notifies-with-content'].map(getElement);
const pageTitle = document.title;
// The watches of the last complete count, the IDs of the latest matches, and those that started a group.
let previousWatches;
let knownIDs = new Set();
let groupedRows = [];
let unseenCount = 0;
let alertTime = -Infinity;
let shown;

export const isNotifying = () => enabledBox.checked;

const isAttended = () => !document.hidden && document.hasFocus();

// Chromium never gives this permission to a file, even if the user allows it.
const isPermitted = () => globalThis.Notification?.permission === 'granted';

// Returns undefined if the browser shows none.
function createNotification(title, options) {
  try {
    return isPermitted() ? showWorkerNotification(title, options) ?? new Notification(title, options) : undefined;
  } catch {
    return undefined;
  }
}

// A browser plays it only if the user has clicked or typed in the page.
function playTone() {
  if (!navigator.userActivation.hasBeenActive) return;
  const audio = new AudioContext();
  const tone = new OscillatorNode(audio, { frequency: 880 });
  tone.connect(new GainNode(audio, { gain: 0.1 })).connect(audio.destination);
  tone.onended = () => audio.close();
  tone.start();
  tone.stop(audio.currentTime + 0.2);
}

// Adds count to the one notification. It shows title and text only if the user has asked for content.
export function notifyUser({ count, title, text, onclick }) {
  if (!isNotifying() || isAttended()) return;
  unseenCount += count;
  document.title = `(${unseenCount}) ${pageTitle}`;
  const [summary, renotify] = [formatCount(unseenCount, 'new item'), performance.now() - alertTime > ALERT_INTERVAL_MS];
  if (renotify) alertTime = performance.now();
  shown = createNotification(contentBox.checked ? title : pageTitle, { body: contentBox.checked ? `${summary}. ${text}` : summary, tag: pageTitle, renotify });
  if (!shown && renotify) playTone();
  shown?.addEventListener('click', () => {
    focus();
    onclick();
  });
}

function clearNotification() {
  shown?.close();
  [shown, unseenCount, alertTime, document.title] = [undefined, 0, -Infinity, pageTitle];
}

// Reports whether entry is neither muted, nor known from another watch, nor similar to an earlier match.
function recordMatch(entry) {
  if (entry.gap || isEntryMuted(entry) || knownIDs.has(entry.id)) return false;
  knownIDs = new Set([...knownIDs, entry.id].slice(-MAX_REMEMBERED_COUNT));
  const group = createGroup(entry);
  if (group && joinGroup(groupedRows, group)) return false;
  groupedRows = [{ group }, ...groupedRows].slice(0, MAX_REMEMBERED_COUNT);
  return true;
}

// Takes each complete count of the watches. The search ends with that count, or a later copy could hide a distinct match.
export async function notifyOfMatches({ watches, counted_cursor: until }, showWatch) {
  const earlier = previousWatches;
  previousWatches = watches;
  for (const { name, new_count: newCount, seen_cursor: seenCursor } of earlier && isNotifying() && !isAttended() ? watches : []) {
    const addedCount = newCount - (earlier.find((watch) => watch.name === name && watch.seen_cursor === seenCursor)?.new_count ?? 0);
    if (addedCount <= 0) continue;
    const query = { watch: name, until, fingerprints: true, limit: Math.min(addedCount, MAX_FETCHED_COUNT) };
    const { messages } = await fetchJSON('GET', '/v1/messages/search', { query }).catch(() => ({ messages: [] }));
    const distinct = messages.toReversed().filter(recordMatch);
    // A match that the search has not returned may be distinct.
    const count = distinct.length + addedCount - messages.filter((entry) => !entry.gap).length;
    const latest = distinct.at(-1);
    const label = latest?.kind ?? latest?.status;
    const text = latest ? `${label ? `(${label}) ` : ''}${[...decodePayload(latest.payload).text].slice(0, PREVIEW_LENGTH).join('')}` : '';
    // Some desktops read a notification's text as HTML.
    if (count > 0) notifyUser({ count, title: revealText(name), text: text.replaceAll('<', '＜'), onclick: () => showWatch(name) });
  }
}

function renderSettings() {
  contentBox.disabled = !isNotifying();
  const isBlocked = isNotifying() && !isPermitted();
  showText(getElement('notification-failure'), isBlocked ? 'The browser does not allow notifications from this page, so it plays a tone and shows the count in the tab’s title.' : '');
}

async function saveSettings({ target }) {
  accessStorage(() => (isNotifying() ? localStorage.setItem(STORAGE_KEY, contentBox.checked ? 'content' : 'count') : localStorage.removeItem(STORAGE_KEY)));
  if (target === enabledBox && isNotifying()) await globalThis.Notification?.requestPermission();
  renderSettings();
}

export function startNotifications() {
  const setting = accessStorage(() => localStorage.getItem(STORAGE_KEY));
  [enabledBox.checked, contentBox.checked] = [Boolean(setting), setting === 'content'];
  enabledBox.onchange = contentBox.onchange = saveSettings;
  addEventListener('focus', clearNotification);
  renderSettings();
}
