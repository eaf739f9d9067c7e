// Shows one view at a time, moves between views, and holds the list still while the user reads.

import { fetchJSON } from './api.js';
import { formatCount, getElement, showNotice, showPane, showText } from './dom.js';
import { describeInputError } from './errors.js';
import { isMuted, setMuted } from './mute.js';
import { confirmUnpin, fetchPins, setPinned } from './pins.js';
import { isAimedClick } from './pointer.js';
import { keepPosition } from './position.js';
import { findLinkedID, findTypedID } from './tip.js';
import { createView, RENDER_INTERVAL_MS } from './view.js';

// The list does not move for this long after a finger has touched it.
const TOUCH_HOLD_MS = 3000;
// Each view holds up to 200 tips. A browser's own history has about as many entries.
const MAX_VIEW_COUNT = 50;

const [feed, list] = ['feed', 'tips'].map(getElement);
const [title, pauseButton, newestButton, progress] = ['feed-title', 'pause', 'show-newest', 'feed-progress'].map(getElement);
const [olderButton, newerButton, laterButton] = ['show-older', 'show-newer', 'show-later'].map(getElement);

// The browser writes its history to disk, so an entry has only a random key of this map, which shows at most that its view has the pins.
const viewByHistoryKey = new Map();
const PINS_KEY_PREFIX = 'pins ';
const createHistoryKey = ({ isPinned }) => (isPinned ? PINS_KEY_PREFIX : '') + crypto.randomUUID();
let view;
let touchTime = -Infinity;
let isPointedAt = false;

export const getView = () => view;

const isScrolled = () => list.getBoundingClientRect().top < Math.max(0, feed.getBoundingClientRect().top);
const findRow = (node) => view.rows.find((row) => row.element.contains(node));

// Reports whether the user is reading, so that new tips must not move the list.
function isHeld() {
  const selection = getSelection();
  return pauseButton.ariaPressed === 'true' || isScrolled() || isPointedAt || performance.now() - touchTime < TOUCH_HOLD_MS || Boolean(view.exitRow) ||
    Boolean(list.querySelector(':focus-visible')) || (!selection.isCollapsed && list.contains(selection.anchorNode));
}

function renderView() {
  if (document.hidden) return;
  if (!isHeld() && (view.hasMissedArrivals || (view.isStale && view.isInbox && !view.hasPagedBack))) return reloadView();
  view.renderArrivals(isHeld());
  showText(newestButton, view.isStale ? 'Show the newest' : view.arrivalCount ? `Show ${formatCount(view.arrivalCount, 'new tip')}` : '');
}

function reportError(failedView, error) {
  if (failedView !== view || error.name === 'AbortError') return;
  if (error.code === 'unknown_cursor') return reloadView({ origin: undefined });
  if (error.code === 'not_found' && view.filter.watchName) return reloadView({ watchName: undefined, seenCursor: undefined });
  showText(progress, describeInputError(error));
  progress.classList.add('is-error');
  getElement('add-watch').hidden = getElement('add-exclusion').hidden = true;
}

function renderControls() {
  const { text = '', watchName, isPinned, id } = view.filter;
  title.textContent = view.title;
  showText(getElement('feed-note'), view.note);
  showText(getElement('back'), view.isNested ? '← Back' : '');
  showText(progress, 'Loading…');
  progress.classList.remove('is-error');
  showNotice('');
  getElement('search-text').value = text;
  getElement('add-watch').hidden = getElement('add-exclusion').hidden = getElement('has-whole-words').parentElement.hidden = !text || Boolean(watchName);
  getElement('has-whole-words').checked = Boolean(view.filter.hasWholeWords);
  getElement('remove-watch').hidden = !watchName;
  getElement('copy-id').hidden = !id;
  getElement('show-all').ariaCurrent = view.isInbox ? 'page' : null;
  getElement('show-pins').ariaCurrent = isPinned ? 'page' : null;
  pauseButton.hidden = getElement('view-options').hidden = Boolean(view.isFixed || view.isThread);
  newestButton.hidden = olderButton.hidden = newerButton.hidden = laterButton.hidden = true;
  olderButton.textContent = view.isThread ? 'Show earlier parts' : 'Show older tips';
  (view.isThread ? list : laterButton).before(olderButton);
}

// Makes opened the view of the current history entry.
function activateView(opened) {
  view?.suspendRequests();
  view = opened;
  viewByHistoryKey.delete(history.state);
  viewByHistoryKey.set(history.state, opened);
  if (viewByHistoryKey.size > MAX_VIEW_COUNT) viewByHistoryKey.delete(viewByHistoryKey.keys().next().value);
  list.replaceChildren();
  opened.rows.forEach((row) => list[opened.isThread ? 'prepend' : 'append'](row.element));
  renderControls();
  opened.runRequests().catch((error) => reportError(opened, error));
  feed.dispatchEvent(new Event('viewchange'));
}

// Loads the view again, with filterChanges.
export function reloadView(filterChanges) {
  activateView(Object.assign(createView({ ...view.filter, ...filterChanges }), { isNested: view.isNested }));
}

function focusTitle() {
  showPane('feed');
  title.focus({ preventScroll: true });
  feed.scrollTop = 0;
}

// Shows the view of filter in a new history entry. exitRow is the tip from which the user opens it, if any.
export function showView(filter = {}, exitRow) {
  Object.assign(view, { exitRow, scrollTop: feed.scrollTop });
  const isSameFilter = JSON.stringify({ ...filter, seenCursor: undefined }) === JSON.stringify({ ...view.filter, seenCursor: undefined });
  if (!isSameFilter) history.pushState(createHistoryKey(filter), '');
  focusTitle();
  activateView(Object.assign(createView(filter), { isNested: isSameFilter ? view.isNested : Boolean(exitRow) }));
}

// Returns from a thread or a tip to the list that it was opened from, and from any other view to the newest tips.
export function leaveView() {
  if (view.isNested) history.back();
  else showView();
}

function restartView() {
  const restarted = view;
  restarted.suspendRequests();
  restarted.runRequests().catch((error) => reportError(restarted, error));
}

// Removes the muted tips from the list, and keeps row where it is on the screen.
function removeMutedRows(row) {
  const top = row?.element.getBoundingClientRect().top;
  view.removeMutedRows(row);
  if (view.removeMutedArrivals()) restartView();
  if (!row) return;
  feed.scrollTop += row.element.getBoundingClientRect().top - top;
  row.element.focus({ preventScroll: true });
}

// Shows the view of the current history entry as the user left it, or else the pins, the tip that the address names, or all tips.
function applyHistoryEntry() {
  if (view) view.scrollTop = feed.scrollTop;
  const restored = viewByHistoryKey.get(history.state);
  if (view) focusTitle();
  if (!restored) {
    const filter = history.state?.startsWith(PINS_KEY_PREFIX) ? { isPinned: true } : { id: findLinkedID(location.hash) };
    history.replaceState(createHistoryKey(filter), '', location.href.split('#')[0]);
    return activateView(createView(filter));
  }
  if (restored.lacksPins?.()) return activateView(createView(restored.filter));
  activateView(restored);
  feed.scrollTop = restored.scrollTop;
  removeMutedRows(restored.exitRow);
}

// Arrivals are listed in the order of delivery, so the list is loaded again after a catch-up that has differed from their age.
export function applyCatchUp(status) {
  if (view.isInbox && view.status && status?.history_cursor && !status.catching_up && status.history_cursor !== view.status.history_cursor) view.isStale = true;
}

export function moveFocus(isForward) {
  const current = document.activeElement.closest('#tips > li');
  (current ? current[isForward ? 'nextElementSibling' : 'previousElementSibling'] : list.firstElementChild)?.focus();
}

// Loads the rows of the selected views again: those of the present one now, and those that Back leads to when they are shown.
function refillViews(isSelected) {
  for (const other of viewByHistoryKey.values()) other.needsRefill ||= Boolean(isSelected(other) && other.status);
  if (isSelected(view)) restartView();
}

export function applyMuteChange(tag) {
  if (!view.isInbox) keepPosition(() => view.labelRows());
  else if (isMuted(tag)) removeMutedRows(findRow(document.activeElement));
  if (!isMuted(tag)) refillViews((other) => other.isInbox);
}

function handleListClick(event) {
  const { target } = event;
  const row = findRow(target);
  if (target.dataset.action === 'link') {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault(); // The browser's history would keep the ID.
  }
  if (!isAimedClick(event)) return;
  // A label is the user's intent, whatever another tab has changed.
  switch (target.dataset.action) {
    case 'thread':
      return showView({ tag: row.entry.tag, origin: row.entry }, row);
    case 'link':
      return showView({ id: findLinkedID(target.hash) }, row);
    case 'similar':
      return showView({ similarIDs: [...row.group.cursorByID.keys()], seenCursor: view.filter.seenCursor }, row);
    case 'mute':
      target.focus({ preventScroll: true }); // Safari does not focus a clicked button.
      return setMuted(row.entry.tag, target.textContent === 'Mute');
    case 'pin':
      return changePin(row.entry, target.textContent === 'Pin');
  }
}

async function changePin(entry, shouldPin) {
  showNotice('');
  if (!shouldPin && !await confirmUnpin(entry)) return;
  await setPinned(entry.id, shouldPin).then(() => keepPosition(() => view.labelRows()),
    (error) => showNotice(`The change of the pin is not confirmed. ${describeInputError(error, { not_found: 'This computer no longer stores the tip.' })}`));
}

// Another page may have changed the pins.
async function refreshPins() {
  await fetchPins();
  if (view.lacksPins?.()) reloadView();
  else view.labelRows();
}

// Keeps the text that the user reads still while banner, which is above it, changes its height.
function anchorBelow(banner) {
  let height = 0;
  new ResizeObserver(() => {
    const latest = banner.offsetHeight && banner.offsetHeight + parseFloat(getComputedStyle(banner).marginBottom);
    if (feed.scrollTop > 0) feed.scrollTop += latest - height;
    height = latest;
  }).observe(banner);
}

// A link or a stored tip's ID opens that tip. Other text is a query.
async function submitSearch(text) {
  const previous = view;
  const typedID = findTypedID(text);
  const entry = Boolean(typedID) && await fetchJSON('GET', `/v1/messages/${typedID}`).catch((error) => error.code !== 'not_found' && { id: typedID });
  const id = entry.id ?? findLinkedID(text);
  if (view === previous) showView(id ? { id } : { text: typedID ?? (text || undefined), hasWholeWords: (text && view.filter.hasWholeWords) || undefined });
}

export function startFeed() {
  list.onpointermove = () => { isPointedAt = true; };
  list.addEventListener('wheel', list.onpointermove, { passive: true });
  list.onpointerleave = (event) => {
    isPointedAt = false;
    if (event.pointerType !== 'mouse') touchTime = performance.now();
  };
  list.onclick = handleListClick;
  pauseButton.onclick = () => { pauseButton.ariaPressed = String(pauseButton.ariaPressed !== 'true'); };
  newestButton.onclick = () => {
    focusTitle();
    [newestButton.hidden, view.exitRow] = [true, undefined];
    if (view.isStale) reloadView();
    else view.showArrivals();
  };
  const focusLoaded = (loading, loaded) => loaded.then((element) => element?.focus(), (error) => reportError(loading, error));
  olderButton.onclick = () => focusLoaded(view, view.loadOlder());
  newerButton.onclick = () => focusLoaded(view, view.loadNewer());
  laterButton.onclick = () => {
    const lastElement = list.lastElementChild;
    view.showArrivals();
    lastElement.nextElementSibling?.focus();
    renderView();
  };
  getElement('back').onclick = (event) => event.detail > 1 || leaveView();
  getElement('has-whole-words').onchange = ({ target }) => reloadView({ hasWholeWords: target.checked || undefined });
  getElement('groups-similar').onchange = () => reloadView();
  feed.addEventListener('exclusionchange', () => refillViews((other) => other.isInbox || other.filter.watchName));
  getElement('show-all').onclick = () => showView();
  getElement('show-pins').onclick = () => showView({ isPinned: true });
  getElement('copy-id').onclick = () => navigator.clipboard.writeText(view.filter.id)
    .then(() => showNotice('The ID is copied.'), () => showNotice('The browser does not allow copying. Select the ID instead.'));
  getElement('search-form').onsubmit = (event) => {
    event.preventDefault();
    submitSearch(getElement('search-text').value.trim());
  };
  history.scrollRestoration = 'manual';
  addEventListener('popstate', applyHistoryEntry);
  applyHistoryEntry();
  title.focus({ preventScroll: true });
  const requestPins = () => refreshPins().catch(() => {}); // The list and the header report a lasting refusal.
  requestPins();
  addEventListener('focus', requestPins);
  ['warnings', 'gap-notice'].map(getElement).forEach(anchorBelow);
  setInterval(renderView, RENDER_INTERVAL_MS);
}
