// The saved searches. The node stores them and counts their new matches.

import { fetchJSON, sleep } from './api.js';
import { createElement, formatCount, getElement, resetField, showNotice, showText } from './dom.js';
import { describeInputError } from './errors.js';
import { listExclusions, refreshExclusions } from './exclusions.js';
import { getView, reloadView, showView } from './feed.js';
import { isNotifying, notifyOfMatches, startNotifications } from './notifications.js';
import { isAimedClick } from './pointer.js';
import { revealText } from './text.js';

const POLL_INTERVAL_MS = 2000;
// A name of this many characters has at most 128 bytes.
const SUGGESTED_NAME_LENGTH = 32;

const [list, dialog] = ['watches', 'watch-dialog'].map(getElement);
const buttonByName = new Map();
let watches = [];
// completeList is undefined until the node has answered with complete counts.
let completeList;
let refreshCount = 0;

const findWatch = (name) => watches.find((watch) => watch.name === name);

function showWatch(name) {
  const watch = findWatch(name);
  if (watch) showView({ text: watch.query, hasWholeWords: watch.whole_words, watchName: name, seenCursor: watch.seen_cursor });
}

function createButton(name) {
  const button = createElement('button', { onclick: () => showWatch(name) }, createElement('bdi', {}, revealText(name)), createElement('span', { className: 'count' }));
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
    showText(button.lastChild, [watch.new_count && `${watch.new_count.toLocaleString('en')} new`, watch.has_gap && 'gap', watch.unfollowed && 'not followed'].filter(Boolean).join(', '));
  }
  const openWatch = findWatch(getView().filter.watchName);
  showText(getElement('follow-watch'), openWatch ? (openWatch.unfollowed ? 'Follow' : 'Unfollow') : '');
  // Watches with new matches come first, but none moves while the user may be aiming at it.
  if (list.matches(':hover, :has(:focus-visible)')) return;
  const ordered = watches.toSorted((a, b) => !a.new_count - !b.new_count || !b.unfollowed - !a.unfollowed).map((watch) => buttonByName.get(watch.name));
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

// Following decides only this person's counts and notifications.
async function toggleFollowing() {
  const { name, unfollowed } = findWatch(getView().filter.watchName);
  await fetchJSON('PATCH', `/v1/watches/${encodeURIComponent(name)}`, { query: { follow: String(Boolean(unfollowed)) } })
    .catch((error) => showNotice(`The change is not confirmed. ${describeInputError(error)}`));
  await refreshWatches();
}

// Returns whether the node is still counting. After a failure the list stays as it is.
async function refreshWatches() {
  const refreshIndex = ++refreshCount;
  const result = await fetchJSON('GET', '/v1/watches').catch((error) => ({ watches, isFailed: true, isUnavailable: error.isUnavailable }));
  if (refreshIndex === refreshCount) watches = result.watches;
  if (!result.isFailed && !result.is_counting) completeList = result;
  getElement('watch-failure').hidden = !result.isUnavailable;
  renderWatches();
  return result.is_counting;
}

// Saves the present search as a watch or an exclusion, whichever the dialog was opened for.
async function saveQuery() {
  const [name, view, { kind }] = [getElement('watch-name').value.trim(), getView(), dialog.dataset];
  const hasWholeWords = getElement('watch-has-whole-words').checked;
  const showError = (text) => showText(getElement('watch-error'), text);
  await Promise.all([refreshWatches(), refreshExclusions()]);
  const replaced = (kind === 'watch' ? watches : listExclusions()).find((saved) => saved.name === name);
  if (replaced && replaced.query !== view.filter.text) return showError(`Another ${kind} has this name.`);
  try {
    await fetchJSON('PUT', `/v1/${kind === 'watch' ? 'watches' : 'exclusions'}/${encodeURIComponent(name)}`, { query: { match: view.filter.text, whole_words: hasWholeWords } });
  } catch (error) {
    return showError(describeInputError(error));
  }
  await Promise.all([refreshWatches(), refreshExclusions()]);
  dialog.close();
  if (view === getView()) reloadView({ watchName: kind === 'watch' ? name : undefined, hasWholeWords: hasWholeWords || undefined });
  if (kind !== 'watch') showNotice('The exclusion is saved. These tips are now hidden from the desk’s watches and from “All tips”.');
  getElement('feed-title').focus();
}

function openDialog(kind) {
  dialog.dataset.kind = kind;
  getElement('watch-title').textContent = kind === 'watch' ? 'Watch this search' : 'Exclude this search';
  resetField('watch-name', [...getView().filter.text].slice(0, SUGGESTED_NAME_LENGTH).join(''));
  showText(getElement('watch-error'), '');
  dialog.showModal();
  getElement('watch-name').select();
}

// Resolves to whether the watch may be removed. It asks the user if that erases tips.
async function confirmRemoval(name) {
  await refreshWatches();
  const [keptCount, confirmation] = [findWatch(name)?.kept_count, getElement('erase-dialog')];
  if (!keptCount) return true;
  getElement('erase-count').textContent = formatCount(keptCount, 'tip');
  confirmation.returnValue = '';
  getElement('keep-watch').onclick = () => confirmation.close();
  getElement('confirm-erase').onclick = (event) => isAimedClick(event) && confirmation.close('confirmed');
  confirmation.showModal();
  return new Promise((resolve) => { confirmation.onclose = () => resolve(confirmation.returnValue === 'confirmed'); });
}

// The view stays open as a search, so that the user can save it again.
async function removeWatch() {
  const view = getView();
  if (!await confirmRemoval(view.filter.watchName)) return;
  try {
    await fetchJSON('DELETE', `/v1/watches/${encodeURIComponent(view.filter.watchName)}`);
  } catch (error) {
    if (error.code !== 'not_found') return showNotice(`The removal is not confirmed. ${describeInputError(error)}`);
  }
  await refreshWatches();
  if (view === getView()) reloadView({ watchName: undefined, seenCursor: undefined });
}

export async function startWatches() {
  startNotifications();
  getElement('feed').addEventListener('viewchange', renderWatches);
  getElement('add-watch').onclick = () => openDialog('watch');
  getElement('add-exclusion').onclick = () => openDialog('exclusion');
  dialog.onsubmit = (event) => {
    event.preventDefault();
    saveQuery();
  };
  getElement('cancel-watch').onclick = () => dialog.close();
  getElement('follow-watch').onclick = toggleFollowing;
  getElement('remove-watch').onclick = removeWatch;
  for (let isCounting = false; ; await sleep(isCounting ? 0 : POLL_INTERVAL_MS)) {
    if (!document.hidden && (document.hasFocus() || !isNotifying())) await markWatchSeen().catch(() => {}); // The matches stay new, and the next round repeats it.
    isCounting = (!document.hidden || isNotifying()) && await refreshWatches();
    if (!isCounting && completeList) await notifyOfMatches(completeList, showWatch);
    if (!document.hidden && !isCounting) await refreshExclusions();
  }
}
