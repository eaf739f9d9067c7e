// The list of tips. It is always one unbroken run of the log's matching entries, and
// bounded: what leaves the list is fetched again by cursor.

import { fetchStatusWithLog, fetchUntilAnswered, pollEntries, sleep } from './api.js';
import { createElement, formatCount, getElement, isolateText, showText } from './dom.js';
import { isMuted, setMuted } from './mute.js';
import { isAimedClick } from './pointer.js';
import { createEntryElement, formatTag } from './tip.js';

const PAGE_SIZE = 50;
const MAX_ROW_COUNT = 200;
const RENDER_INTERVAL_MS = 500;
// The list does not move for this long after a finger has touched it.
const TOUCH_HOLD_MS = 3000;
// After the page was hidden for longer, loading the newest page is cheaper than catching up.
const MAX_RESUME_AGE_MS = 60_000;
// After a catch-up, the newest entry need not be the log's last, so its cursor is unknown.
const NEWEST_ENTRY = Symbol();

const [feed, list] = ['feed', 'tips'].map(getElement);
const [title, pauseButton, newestButton, olderButton, progress] = ['feed-title', 'pause', 'show-newest', 'show-older', 'feed-progress'].map(getElement);

let view;
let touchTime = -Infinity;
let isPointedAt = false;

// View is all tips, the results for a text, or the thread of a tag.
class View {
  controller = new AbortController();
  // rows and arrivals are newest first. arrivals holds the newest of the
  // arrivalCount entries that are not shown yet, and overflowCursor precedes it.
  rows = [];
  arrivals = [];
  arrivalCount = 0;
  overflowCursor = '';
  // olderCursor continues the list, and is empty at the start of the log.
  olderCursor = '';
  // status is the node's when the view was opened.
  status;
  isLoading = false;
  // isStale: entries between the list and the arrivals are missing.
  isStale = false;
  // hasMissedArrivals: the list is stale because the page was hidden, not because the user has paged back.
  hasMissedArrivals = false;
  hasMutedEntries = false;

  constructor({ text = '', tag = '' }) {
    Object.assign(this, { text, tag, isThread: Boolean(tag), isInbox: !text && !tag });
  }

  // Repeats the request until the node answers or the view is closed.
  fetchUntilAnswered(path, query) {
    return fetchUntilAnswered(path, query, this.controller.signal);
  }

  reportError(error) {
    if (this !== view) return;
    if (error.code !== 'unknown_cursor') return showText(progress, `Treecast refused the request: ${error.message}.`);
    openView(this);
  }

  isShown(entry) {
    return this.isThread ? !entry.tag || entry.tag === this.tag : !(this.isInbox && isMuted(entry.tag));
  }

  async start() {
    this.status = await fetchStatusWithLog(this.controller.signal);
    this.olderCursor = this.isThread ? this.status.end_cursor : NEWEST_ENTRY;
    // Loading can take long if most tips are muted, so new ones do not wait for it.
    await Promise.all([this.loadOlder(), this.text || this.follow(this.status.end_cursor)]);
  }

  // Returns the first element that it added.
  async loadOlder() {
    let firstElement;
    this.isLoading = true;
    olderButton.hidden = true;
    for (let count = 0; this.olderCursor && count < PAGE_SIZE;) {
      const until = this.olderCursor;
      const page = await this.fetchUntilAnswered('/v1/messages/search', {
        text: this.text, tag: this.tag, until: until !== NEWEST_ENTRY && until, reorder_until: !this.isThread && this.status.end_cursor, limit: PAGE_SIZE,
      });
      if (until !== this.olderCursor) break; // Arrivals have filled the list meanwhile.
      this.olderCursor = page.next_cursor;
      this.hasMutedEntries ||= page.messages.some((entry) => isMuted(entry.tag));
      for (const entry of page.messages.filter((candidate) => this.isShown(candidate))) {
        const row = this.createRow(entry);
        list[this.isThread ? 'prepend' : 'append'](row.element);
        this.rows.push(row);
        firstElement ??= row.element;
        count++;
        if (this.isThread && entry.sequence === 1) {
          this.olderCursor = '';
          break;
        }
      }
      showText(progress, `Searching… ${formatCount(page.remaining_count, 'older tip')} to go.`);
    }
    for (const row of this.rows.splice(0, this.rows.length - MAX_ROW_COUNT)) {
      row.element.remove();
      this.isStale = true;
    }
    this.isLoading = false;
    this.renderEnd();
    return firstElement;
  }

  // A hidden page fetches no tips.
  async follow(cursor) {
    const { signal } = this.controller;
    const shouldContinue = async () => {
      const hiddenTime = Date.now();
      while (document.hidden && !signal.aborted) await sleep(RENDER_INTERVAL_MS);
      if (!this.isStale && Date.now() - hiddenTime > MAX_RESUME_AGE_MS) this.isStale = this.hasMissedArrivals = true;
      return !this.isStale;
    };
    await pollEntries(cursor, { signal, shouldContinue }, (entry) => this.isShown(entry) && this.addArrival(entry));
  }

  addArrival(entry) {
    this.arrivalCount++;
    if (this.arrivals.unshift(entry) > PAGE_SIZE) this.overflowCursor = this.arrivals.pop().cursor;
  }

  createRow(entry) {
    const element = createEntryElement(entry, this);
    labelMuteButton(element);
    return { cursor: entry.cursor, element };
  }

  showArrivals() {
    if (this.overflowCursor) {
      [this.rows, this.olderCursor] = [[], this.overflowCursor];
      list.replaceChildren();
    }
    for (const entry of this.arrivals.reverse().filter((arrival) => this.isShown(arrival))) {
      this.rows.unshift(this.createRow(entry));
      list[this.isThread ? 'append' : 'prepend'](this.rows[0].element);
    }
    [this.arrivals, this.arrivalCount, this.overflowCursor] = [[], 0, ''];
    for (const row of this.rows.splice(MAX_ROW_COUNT).reverse()) {
      row.element.remove();
      this.olderCursor = row.cursor;
    }
    this.renderEnd();
  }

  renderEnd() {
    if (this.isLoading) return;
    olderButton.hidden = !this.olderCursor;
    const tipCount = list.querySelectorAll('.tip').length;
    if (this.olderCursor || this.isThread) showText(progress, '');
    else if (this.text) showText(progress, tipCount ? 'No more stored tips match.' : 'No stored tip has all of these words.');
    else if (this.hasMutedEntries) showText(progress, 'All other stored tips are in muted channels.');
    else showText(progress, this.rows.length ? 'There are no older tips.' : 'No tips yet. New ones appear here as they arrive.');
  }

  render() {
    if (document.hidden) return;
    if (!isHeld()) {
      if (this.hasMissedArrivals || (this.isStale && this.isInbox)) return openView(this);
      if (!this.isStale && this.arrivalCount) this.showArrivals();
    }
    showText(newestButton, this.isStale ? 'Show the newest' : this.arrivalCount ? `Show ${formatCount(this.arrivalCount, 'new tip')}` : '');
  }
}

const isScrolled = () => list.getBoundingClientRect().top < Math.max(0, feed.getBoundingClientRect().top);

// Reports whether the user is reading, so that new tips must not move the list.
function isHeld() {
  const selection = getSelection();
  return pauseButton.ariaPressed === 'true' || isScrolled() || isPointedAt || performance.now() - touchTime < TOUCH_HOLD_MS ||
    Boolean(list.querySelector(':focus-visible')) || (!selection.isCollapsed && list.contains(selection.anchorNode));
}

function labelMuteButton(element) {
  const button = element.querySelector('[data-action=mute]');
  if (button) button.textContent = isMuted(element.dataset.tag) ? 'Unmute' : 'Mute';
}

function openView(filter) {
  view?.controller.abort();
  const opened = view = new View(filter);
  list.replaceChildren();
  title.textContent = opened.isThread ? 'Thread' : opened.text ? `Tips with “${isolateText(opened.text)}”` : 'All tips';
  showText(getElement('feed-note'), opened.isThread ? `Channel ${formatTag(opened.tag)}. All parts come from one sender, and are in the order of sending.` : '');
  showText(progress, 'Loading…');
  getElement('search-text').value = opened.text;
  getElement('back').hidden = opened.isInbox;
  pauseButton.hidden = Boolean(opened.text);
  newestButton.hidden = olderButton.hidden = true;
  opened.start().catch((error) => opened.reportError(error));
}

function focusTitle() {
  title.focus({ preventScroll: true });
  if (!isScrolled()) return;
  feed.scrollTop = 0;
  feed.scrollIntoView();
}

// Shows all tips, or those that match filter.text or filter.tag.
export function showView(filter = {}) {
  focusTitle();
  openView(filter);
}

// Arrivals are listed in the order of delivery, so the list is loaded again after a catch-up that has differed from their age.
export function applyCatchUp(status) {
  if (view.isInbox && view.status && status?.history_cursor && !status.catching_up && status.history_cursor !== view.status.history_cursor) view.isStale = true;
}

export function moveFocus(isForward) {
  const current = document.activeElement.closest('#tips > li');
  (current ? current[isForward ? 'nextElementSibling' : 'previousElementSibling'] : list.firstElementChild)?.focus();
}

export function applyMuteChange(tag) {
  if (!view.isInbox) return view.rows.forEach((row) => labelMuteButton(row.element));
  if (!isMuted(tag)) return openView(view);
  const isKept = (row) => row.element.dataset.tag !== tag;
  const focusedRow = view.rows.find((row) => !isKept(row) && row.element.contains(document.activeElement));
  if (focusedRow) {
    // With the focus on the next tip, a repeated key would mute that one too.
    const placeholder = createElement('li', { className: 'hint', tabIndex: -1 }, `Channel ${formatTag(tag)} is muted.`);
    focusedRow.element.replaceWith(placeholder);
    focusedRow.element = placeholder;
    placeholder.focus({ preventScroll: true });
  }
  view.rows.filter((row) => !isKept(row)).forEach((row) => row.element.remove());
  view.rows = view.rows.filter(isKept);
}

export function startFeed() {
  list.onpointermove = () => { isPointedAt = true; };
  list.onpointerleave = (event) => {
    isPointedAt = false;
    if (event.pointerType !== 'mouse') touchTime = performance.now();
  };
  list.onclick = (event) => {
    const { target } = event;
    const tag = target.closest('li')?.dataset.tag;
    if (!isAimedClick(event)) return;
    if (target.dataset.action === 'thread') showView({ tag });
    // The label is the user's intent, whatever another tab has changed.
    if (target.dataset.action === 'mute') setMuted(tag, target.textContent === 'Mute');
  };
  pauseButton.onclick = () => { pauseButton.ariaPressed = String(pauseButton.ariaPressed !== 'true'); };
  newestButton.onclick = () => {
    focusTitle();
    newestButton.hidden = true;
    if (view.isStale) openView(view);
    else view.showArrivals();
  };
  olderButton.onclick = () => {
    const loading = view;
    loading.loadOlder().then((element) => element?.focus(), (error) => loading.reportError(error));
  };
  getElement('back').onclick = () => showView();
  getElement('search-form').onsubmit = (event) => {
    event.preventDefault();
    showView({ text: getElement('search-text').value.trim() });
  };
  showView();
  setInterval(() => view.render(), RENDER_INTERVAL_MS);
}
