// The saved searches. The node stores them and counts their new matches.

import { fetchJSON, sleep } from './api.js';
import { createElement, getElement, resetField, showNotice, showText } from './dom.js';
import { describeInputError } from './errors.js';
import { getView, reloadView, showView } from './feed.js';
import { revealText } from './text.js';

const POLL_INTERVAL_MS = 2000;
// A name of this many characters has at most 128 bytes.
const SUGGESTED_NAME_LENGTH = 32;

const [list, dialog] = ['watches', 'watch-dialog'].map(getElement);
const buttonByName = new Map();
let watches = [];
let refreshCount = 0;

const findWatch = (name) => watches.find((watch) => watch.name === name);

function createButton(name) {
  const onclick = () => showView({ text: findWatch(name).query, watchName: name, seenCursor: findWatch(name).seen_cursor });
  const button = createElement('button', { onclick }, createElement('bdi', {}, revealText(name)), createElement('span', { className: 'count' }));
  buttonByName.set(name, button);
  list.append(button);
  return button;
}

function renderWatches() {
  for (const [name, button] of buttonByName) {
    if (findWatch(name)) continue;
    button.remove();
    buttonByName.delete(name);
  }
  for (const watch of watches) {
    const button = buttonByName.get(watch.name) ?? createButton(watch.name);
    button.ariaCurrent = watch.name === getView().filter.watchName ? 'page' : null;
    showText(button.lastChild, [watch.new_count && `${watch.new_count.toLocaleString('en')} new`, watch.has_gap && 'gap'].filter(Boolean).join(', '));
  }
  // Watches with new matches come first, but none moves while the user may be aiming at it.
  if (list.matches(':hover, :has(:focus-visible)')) return;
  const ordered = watches.toSorted((a, b) => !a.new_count - !b.new_count).map((watch) => buttonByName.get(watch.name));
  if (ordered.some((button, index) => button !== list.children[index])) list.append(...ordered);
}

// Tells the node that the matches in the open watch's list are no longer new.
async function markWatchSeen() {
  const view = getView();
  const watch = findWatch(view.filter.watchName);
  if (!watch || watch.query !== view.filter.text || view.isLoading || !(watch.new_count || watch.has_gap)) return;
  // One cursor stands for all seen matches, so it moves only once the list has reached the oldest new one.
  const isListVisible = getElement('tips').checkVisibility({ visibilityProperty: true, checkVisibilityCSS: true });
  if (!isListVisible || !view.hasReached(watch.seen_cursor) || (view.olderCursor && view.listedCount + view.arrivalCount < watch.new_count)) return;
  const cursor = view.isStale || view.arrivalCount ? view.status.end_cursor : view.followCursor;
  await fetchJSON('PATCH', `/v1/watches/${encodeURIComponent(watch.name)}`, { query: { seen_cursor: cursor } });
}

// Returns whether the node is still counting. After a failure the list stays as it is.
async function refreshWatches() {
  const refreshIndex = ++refreshCount;
  const result = await fetchJSON('GET', '/v1/watches').catch((error) => ({ watches, isUnavailable: error.isUnavailable }));
  if (refreshIndex === refreshCount) watches = result.watches;
  getElement('watch-failure').hidden = !result.isUnavailable;
  renderWatches();
  return result.is_counting;
}

async function saveWatch() {
  const [name, view] = [getElement('watch-name').value.trim(), getView()];
  const showError = (text) => showText(getElement('watch-error'), text);
  await refreshWatches();
  if (findWatch(name) && findWatch(name).query !== view.filter.text) return showError('Another watch has this name.');
  try {
    await fetchJSON('PUT', `/v1/watches/${encodeURIComponent(name)}`, { query: { match: view.filter.text } });
  } catch (error) {
    return showError(describeInputError(error));
  }
  await refreshWatches();
  dialog.close();
  if (view === getView()) reloadView({ watchName: name });
  getElement('feed-title').focus();
}

// The view stays open as a search, so that the user can save it again.
async function removeWatch() {
  const view = getView();
  try {
    await fetchJSON('DELETE', `/v1/watches/${encodeURIComponent(view.filter.watchName)}`);
  } catch (error) {
    if (error.code !== 'not_found') return showNotice(`The removal is not confirmed. ${describeInputError(error)}`);
  }
  await refreshWatches();
  if (view === getView()) reloadView({ watchName: undefined, seenCursor: undefined });
}

export async function startWatches() {
  getElement('feed').addEventListener('viewchange', renderWatches);
  getElement('add-watch').onclick = () => {
    resetField('watch-name', [...getView().filter.text].slice(0, SUGGESTED_NAME_LENGTH).join(''));
    showText(getElement('watch-error'), '');
    dialog.showModal();
    getElement('watch-name').select();
  };
  dialog.onsubmit = (event) => {
    event.preventDefault();
    saveWatch();
  };
  getElement('cancel-watch').onclick = () => dialog.close();
  getElement('remove-watch').onclick = removeWatch;
  for (let isCounting = false; ; await sleep(isCounting ? 0 : POLL_INTERVAL_MS)) {
    if (!document.hidden) await markWatchSeen().catch(() => {}); // The matches stay new, and the next round repeats it.
    isCounting = !document.hidden && await refreshWatches();
  }
}
