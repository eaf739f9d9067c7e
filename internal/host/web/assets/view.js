// The lists of tips. Each is one unbroken run of the log's matching entries, and bounded: what leaves
// it is fetched again by cursor. Only a running view makes requests or changes the page.

import { fetchJSON, fetchStatusWithLog, fetchUntilAnswered, pollEntries, sleep } from './api.js';
import { createElement, formatCount, getElement, isolateText, showText } from './dom.js';
import { listExclusions } from './exclusions.js';
import { createGroup, isGrouping, joinGroup, labelGroup } from './groups.js';
import { isEntryMuted, isMuted } from './mute.js';
import { fetchPins, isPinned, listPinnedIDs } from './pins.js';
import { findAnchor, keepPosition } from './position.js';
import { createEntryElement, findTypedID, formatTag, getCursorPosition, getSearchCursor } from './tip.js';

const PAGE_SIZE = 50;
const MAX_ROW_COUNT = 200;
// One page ends after this many entries, even if they fill few rows because they are similar.
const MAX_PAGE_ENTRY_COUNT = 1000;
export const RENDER_INTERVAL_MS = 500;
// After a longer pause, loading the newest page is cheaper than catching up.
const MAX_RESUME_AGE_MS = 60_000;
// After a catch-up, the newest entry need not be the log's last, so its cursor is unknown.
const NEWEST_ENTRY = Symbol();
// This cursor continues a list with the entries that the page holds, such as the pins of a search.
const REMAINING_ENTRIES = Symbol();

const [list, olderButton, newerButton, laterButton, progress] = ['tips', 'show-older', 'show-newer', 'show-later', 'feed-progress'].map(getElement);

function labelButtons({ element, entry }) {
  if (!element.matches('.tip')) return;
  showText(element.querySelector('[data-action=mute]'), isMuted(entry.tag) ? 'Unmute' : 'Mute');
  showText(element.querySelector('[data-action=pin]'), isPinned(entry.id) ? 'Unpin' : 'Pin');
}

// Returns undefined if the node lacks the tip.
const fetchEntry = (id, signal) =>
  fetchUntilAnswered(`/v1/messages/${id}`, {}, signal).catch((error) => (error.code === 'not_found' && !signal.aborted ? undefined : Promise.reject(error)));

async function waitForEntry(id, signal) {
  let entry;
  while (!entry) entry = await sleep(RENDER_INTERVAL_MS).then(() => fetchEntry(id, signal));
  return entry;
}

class View {
  // A row has its entry and element, the cursor of its position in the list, and perhaps a group.
  // rows and arrivals are newest first. arrivals holds the newest of the
  // arrivalCount entries that are not shown yet, and overflowCursor precedes it.
  rows = [];
  arrivals = [];
  arrivalCount = 0;
  overflowCursor = '';
  // olderCursor continues the list, and is empty at the start of the log. followCursor follows the arrivals.
  olderCursor = '';
  followCursor = '';
  // shownCursor precedes all arrivals.
  shownCursor = '';
  // listedCount is the number of rows that the list has ever had.
  listedCount = 0;
  // status is the node's when the view was opened.
  status;
  isLoading = true;
  // isStale: entries between the list and the arrivals are missing.
  isStale = false;
  // hasMissedArrivals: the list is stale because it was not shown, not because the user has paged back.
  hasMissedArrivals = false;
  // hasPagedBack: the newest rows have made room for older ones, which only the user may replace.
  hasPagedBack = false;
  // newerCursors has the cursor of the first row of each page that has left the top, the latest last.
  newerCursors = [];
  hasMutedEntries = false;
  // needsRefill: a mute or an exclusion has changed which entries between the rows are shown.
  needsRefill = false;
  note = '';

  constructor(filter) {
    this.filter = filter;
  }

  // Starts the view, or continues it after suspendRequests.
  runRequests() {
    this.controller = new AbortController();
    if (this.followCursor) this.checkPause(this.suspensionTime);
    this.labelRows();
    this.renderEnd();
    return this.loadAndFollow();
  }

  suspendRequests() {
    this.controller.abort();
    this.suspensionTime = Date.now();
  }

  checkPause(startTime) {
    if (!this.isStale && Date.now() - startTime > MAX_RESUME_AGE_MS) this.isStale = this.hasMissedArrivals = true;
  }

  // Returns the parameters that select the view's entries.
  getSelection() {
    const { text, hasWholeWords, watchName, tag } = this.filter;
    return watchName ? { watch: watchName } : { match: text, whole_words: hasWholeWords, tag, exclude: this.isInbox };
  }

  getQuery() {
    return { ...this.getSelection(), fingerprints: !this.isThread && isGrouping() };
  }

  searchEntries(query) {
    return fetchUntilAnswered('/v1/messages/search', { ...this.getQuery(), ...query }, this.controller.signal);
  }

  fetchPage(until) {
    return this.searchEntries({ until: until !== NEWEST_ENTRY && until, reorder_until: this.status?.end_cursor, history_cursor: this.status?.history_cursor, limit: PAGE_SIZE });
  }

  isShown(entry) {
    // Skips would outnumber the tips, so the inbox counts them in a notice instead.
    return !(this.isInbox && (isEntryMuted(entry) || entry.gap?.kind === 'skipped' || entry.gap?.is_skipped));
  }

  async loadAndFollow() {
    if (!this.status) {
      this.status = await fetchStatusWithLog(this.controller.signal);
      [this.olderCursor, this.followCursor, this.shownCursor] = [NEWEST_ENTRY, this.status.end_cursor, this.status.end_cursor];
    }
    if (this.needsRefill) await this.refillRows();
    // Loading can take long if few tips match, so new ones do not wait for it.
    await Promise.all([this.isLoading && this.loadOlder(), this.followLog()]);
  }

  // Returns the shown entries from until on that fill a list, or reach its present end, and the cursor that follows them.
  async fetchListedEntries(until) {
    const [entries, lastCursor] = [[], this.rows.at(-1)?.cursor];
    for (let isComplete = false; until && !isComplete && entries.length < MAX_ROW_COUNT;) {
      const page = await this.fetchPage(until);
      entries.push(...page.messages.filter((entry) => this.isShown(entry)));
      [until, isComplete] = [page.next_cursor, !lastCursor || page.messages.some((entry) => getSearchCursor(entry) === lastCursor)];
    }
    return { entries, olderCursor: until };
  }

  // Loads the rows again. If the one that the user reads is no longer among the first, the list starts there.
  async refillRows() {
    [this.arrivals, this.arrivalCount, this.overflowCursor, this.followCursor] = [[], 0, '', this.shownCursor];
    const newestCursor = this.shownCursor === this.status.end_cursor ? NEWEST_ENTRY : this.shownCursor;
    let refill = await this.fetchListedEntries(this.hasPagedBack ? this.rows[0]?.cursor ?? this.olderCursor : newestCursor);
    const anchorElement = findAnchor();
    const anchor = this.rows.find((row) => row.element === anchorElement);
    if (anchor && refill.entries.length >= MAX_ROW_COUNT && !refill.entries.some((entry) => getSearchCursor(entry) === anchor.cursor)) {
      refill = await this.fetchListedEntries(anchor.cursor);
      this.isStale = this.hasPagedBack = true;
    }
    const elementByID = new Map(this.rows.filter((row) => row.element.matches('.tip')).map((row) => [row.entry.id, row.element]));
    const focused = list.contains(document.activeElement) ? document.activeElement : undefined;
    keepPosition(() => {
      [this.rows, this.olderCursor, this.listedCount, this.needsRefill] = [[], refill.olderCursor, 0, false];
      list.replaceChildren();
      refill.entries.forEach((entry) => this.addRow(entry, { isNewest: false, element: elementByID.get(entry.id) }));
      this.labelRows();
      this.renderEnd();
    });
    focused?.focus({ preventScroll: true });
  }

  // Returns the first element that it added.
  async loadOlder() {
    let firstElement;
    this.isLoading = true;
    olderButton.hidden = newerButton.hidden = true;
    for (let count = 0, entryCount = 0; this.olderCursor && count < PAGE_SIZE && entryCount < MAX_PAGE_ENTRY_COUNT;) {
      const until = this.olderCursor;
      const page = await this.fetchPage(until);
      if (until !== this.olderCursor) break; // Arrivals have filled the list meanwhile.
      this.olderCursor = page.next_cursor;
      this.hasMutedEntries ||= page.messages.some(isEntryMuted);
      for (const entry of page.messages.filter((candidate) => this.isShown(candidate))) {
        const element = this.addRow(entry, { isNewest: false });
        firstElement ??= element;
        [count, entryCount] = [count + Boolean(element), entryCount + 1];
        if (this.isThread && entry.sequence === 1) {
          this.olderCursor = '';
          break;
        }
      }
      this.labelGroups();
      showText(progress, `Searching… ${formatCount(page.remaining_count, 'older tip')} to go.`);
    }
    const excessRows = this.rows.splice(0, this.rows.length - MAX_ROW_COUNT);
    excessRows.forEach((row) => row.element.remove());
    if (excessRows.length) this.handleRemovedRows(excessRows);
    this.isLoading = false;
    this.renderEnd();
    return firstElement;
  }

  handleRemovedRows(rows) {
    this.isStale = this.hasPagedBack = true;
    this.newerCursors.push(...rows.filter((_, index) => index % PAGE_SIZE === 0).map((row) => row.cursor));
  }

  // Replaces the list by the page that has last left its top.
  loadNewer() {
    [this.rows, this.olderCursor] = [[], this.newerCursors.pop()];
    list.replaceChildren();
    return this.loadOlder();
  }

  // A hidden page fetches no tips.
  async waitUntilFollowing(signal) {
    const hiddenTime = Date.now();
    while (document.hidden && !signal.aborted) await sleep(RENDER_INTERVAL_MS);
    this.checkPause(hiddenTime);
    return !this.isStale;
  }

  followLog() {
    const { signal } = this.controller;
    return pollEntries(this.followCursor, {
      query: this.getQuery(),
      signal,
      shouldContinue: () => this.waitUntilFollowing(signal),
      handlePage: (page) => { [this.followCursor, this.isBehind] = [page.next_cursor, page.has_more]; },
    }, (entry) => this.isShown(entry) && this.addArrival(entry));
  }

  addArrival(entry) {
    // Any member can send an amendment without a tip, which would seem to belong to this search or thread.
    const hasSameAuthor = (listed) => listed.author_key === entry.author_key;
    if (entry.is_unmatched && !this.arrivals.some(hasSameAuthor) && !this.rows.some((row) => hasSameAuthor(row.entry))) return;
    this.arrivalCount++;
    if (this.arrivals.unshift(entry) > PAGE_SIZE) this.overflowCursor = this.arrivals.pop().cursor;
  }

  // Returns the new row's element, or undefined if entry has joined the group of another row. The caller then calls labelGroups.
  addRow(entry, { isNewest, element }) {
    this.listedCount++;
    const group = createGroup(entry);
    const joined = group && joinGroup(this.rows, group);
    if (joined) {
      if (!isNewest) joined.olderMember = { entry, element };
      joined.isGroupChanged = true;
      return undefined;
    }
    const row = { entry, element: element ?? createEntryElement(entry, this), cursor: getSearchCursor(entry), group, isGroupChanged: Boolean(element) };
    labelButtons(row);
    this.rows[isNewest ? 'unshift' : 'push'](row);
    list[isNewest === Boolean(this.isThread) ? 'append' : 'prepend'](row.element);
    return row.element;
  }

  // Gives each changed group its oldest tip and its count.
  labelGroups() {
    for (const row of this.rows.filter((candidate) => candidate.isGroupChanged)) {
      if (row.olderMember) {
        const { entry, element = createEntryElement(entry, this) } = row.olderMember;
        row.element.replaceWith(element);
        labelButtons(Object.assign(row, { entry, element, olderMember: undefined }));
      }
      labelGroup(row, this.filter.seenCursor);
      row.isGroupChanged = false;
    }
  }

  labelRows() {
    this.labelGroups();
    this.rows.forEach(labelButtons);
  }

  // Replaces keptRow by a note if it is muted too. With the focus on the next tip, a repeated key would mute that one.
  removeMutedRows(keptRow) {
    const isRemoved = (row) => !this.isShown(row.entry) && !row.element.matches('.hint');
    this.needsRefill ||= this.isInbox && this.rows.some((row) => row.group?.cursorByID.size > 1 && isRemoved(row)); // The others may be of other channels.
    if (keptRow && isRemoved(keptRow)) {
      const placeholder = createElement('li', { className: 'hint', tabIndex: -1 }, `Channel ${formatTag(keptRow.entry.tag)} is muted.`);
      keptRow.element.replaceWith(placeholder);
      [keptRow.element, keptRow.group] = [placeholder, undefined];
    }
    this.rows.filter(isRemoved).forEach((row) => row.element.remove());
    this.rows = this.rows.filter((row) => !isRemoved(row));
  }

  // Returns whether the requests must start again, to count the arrivals anew or to refill the list.
  removeMutedArrivals() {
    if (!this.isInbox) return false;
    const mustRecount = Boolean(this.overflowCursor);
    if (mustRecount) [this.arrivals, this.followCursor, this.overflowCursor] = [[], this.shownCursor, ''];
    this.arrivals = this.arrivals.filter((entry) => this.isShown(entry));
    this.arrivalCount = this.arrivals.length;
    const mustRefill = Boolean(this.olderCursor) && this.rows.length < PAGE_SIZE / 2;
    this.isLoading ||= mustRefill;
    return mustRecount || mustRefill || this.needsRefill;
  }

  showArrivals() {
    if (this.overflowCursor) {
      [this.rows, this.olderCursor] = [[], this.overflowCursor];
      list.replaceChildren();
    }
    for (const entry of this.arrivals.splice(-PAGE_SIZE).reverse().filter((arrival) => this.isShown(arrival))) this.addRow(entry, { isNewest: true });
    this.labelGroups();
    [this.arrivalCount, this.overflowCursor, this.shownCursor] = [0, '', this.followCursor];
    for (const row of this.rows.splice(MAX_ROW_COUNT).reverse()) {
      row.element.remove();
      this.olderCursor = row.cursor;
    }
    this.renderEnd();
  }

  // Shows the arrivals, unless the user is reading.
  renderArrivals(isHeld) {
    if (!isHeld && !this.isStale && this.arrivalCount) this.showArrivals();
  }

  renderEnd() {
    if (this.isLoading) return;
    olderButton.hidden = !this.olderCursor;
    newerButton.hidden = !this.newerCursors.length;
    showText(progress, this.olderCursor ? '' : this.describeEnd());
  }
}

class InboxView extends View {
  isInbox = true;
  title = 'All tips';

  describeEnd() {
    if (this.hasMutedEntries) return 'All other stored tips are in muted channels.';
    if (listExclusions().length) return 'There are no older tips, apart from those that the desk’s exclusions hide.';
    return this.rows.length ? 'There are no older tips.' : 'No tips yet. New ones appear here as they arrive.';
  }
}

class SearchView extends View {
  // removedIDs are the pins that have left the top of the list.
  removedIDs = new Set();
  title = this.filter.watchName ? `Watch “${isolateText(this.filter.watchName)}”` : `Tips with “${isolateText(this.filter.text)}”`;

  async loadAndFollow() {
    await Promise.all([super.loadAndFollow(), this.waitForTypedID()]);
  }

  // Reports whether the list has reached the log's oldest entry after cursor.
  hasReached(cursor) {
    return !this.olderCursor || this.olderCursor === REMAINING_ENTRIES || this.olderCursor.startsWith('kept.') ||
      getCursorPosition(this.olderCursor) <= getCursorPosition(cursor);
  }

  // The matching pins that the log has dropped follow its last page.
  async searchEntries(query) {
    if (query.until === REMAINING_ENTRIES) return this.appendPins([]);
    const page = await super.searchEntries(query);
    if (!page.next_cursor) {
      const pins = await fetchJSON('GET', '/v1/pins', { query: this.getSelection(), signal: this.controller.signal }).catch(() => undefined);
      this.controller.signal.throwIfAborted();
      this.hasUnreadPins = !pins;
      const pageIDs = new Set([...page.messages, ...this.arrivals, ...this.rows.map((row) => row.entry)].map((entry) => entry.id));
      this.rows.forEach((row) => row.group?.cursorByID.forEach((_, id) => pageIDs.add(id)));
      this.remainingPins = pins?.messages.filter((pin) => !pageIDs.has(pin.id) && !this.removedIDs.has(pin.id)) ?? [];
      return this.appendPins(page.messages);
    }
    return page;
  }

  // Returns a page of messages and the next pins. All at once could push the newest matches out of the list.
  appendPins(messages) {
    const pins = this.remainingPins.splice(0, PAGE_SIZE);
    return { messages: [...messages, ...pins], next_cursor: this.remainingPins.length ? REMAINING_ENTRIES : '', remaining_count: this.remainingPins.length };
  }

  handleRemovedRows(rows) {
    super.handleRemovedRows(rows);
    rows.filter((row) => isPinned(row.entry.id)).forEach((row) => this.removedIDs.add(row.entry.id));
  }

  loadNewer() {
    this.removedIDs.clear();
    return super.loadNewer();
  }

  // Only a watch matches the ID of a tip, so a search asks for the tip until it has arrived.
  async waitForTypedID() {
    const id = findTypedID(this.filter.text);
    if (!id || this.filter.watchName || this.hasTypedTip) return;
    this.addArrival(await waitForEntry(id, this.controller.signal));
    this.hasTypedTip = true;
  }

  describeEnd() {
    return `${list.querySelector('.tip') ? 'No more stored tips match.' : 'No stored tip matches.'} New matches appear as they arrive.${
      this.hasUnreadPins ? ' The pins could not be searched.' : ''}`;
  }
}

// ThreadView opens at filter.origin, if there is one. Its arrivals are all parts that directly follow its rows.
class ThreadView extends View {
  isThread = true;
  title = 'Thread';
  note = `Channel ${formatTag(this.filter.tag)}. All parts come from one sender, and are in the order of sending.`;

  // An amendment is no part of the channel. Its tip shows it.
  isShown(entry) {
    return !entry.kind || entry.tag === this.filter.tag;
  }

  // Returns the cursors from which to load and to follow. Reading forward is slower, so only a long thread does that.
  async findStartCursors() {
    const [{ origin }, endCursor] = [this.filter, (await fetchStatusWithLog(this.controller.signal)).end_cursor];
    let newestCursor;
    for (let until = endCursor; origin && until;) {
      const { messages: [entry], next_cursor: nextCursor } = await this.searchEntries({ until, limit: 1 });
      if (entry?.id && entry.sequence - origin.sequence >= PAGE_SIZE / 2) return [getSearchCursor(origin), origin.cursor];
      newestCursor ??= entry && getSearchCursor(entry);
      until = (!entry?.id || entry.kind) && nextCursor;
    }
    return [newestCursor ?? endCursor, endCursor];
  }

  async loadAndFollow() {
    if (!this.followCursor) [this.olderCursor, this.followCursor] = await this.findStartCursors();
    if (this.isLoading) {
      await this.loadOlder();
      const element = this.rows.find((row) => row.entry.id && row.entry.id === this.filter.origin?.id)?.element;
      element?.setAttribute('aria-current', 'true');
      element?.focus({ preventScroll: true });
      element?.scrollIntoView({ block: 'nearest' });
    }
    await this.followLog();
  }

  // A thread keeps its position, however long it was not shown.
  checkPause() {}

  async waitUntilFollowing(signal) {
    while (this.arrivals.length >= PAGE_SIZE && !signal.aborted) await sleep(RENDER_INTERVAL_MS);
    return super.waitUntilFollowing(signal);
  }

  addArrival(entry) {
    this.arrivals.unshift(entry);
  }

  handleRemovedRows(rows) {
    this.arrivals.push(...rows.map((row) => row.entry));
  }

  // Later parts go below the others, and so move nothing while the list has room.
  renderArrivals() {
    if (this.isLoading) return;
    if (this.arrivals.length && this.rows.length + Math.min(this.arrivals.length, PAGE_SIZE) <= MAX_ROW_COUNT) this.showArrivals();
    laterButton.disabled = !this.arrivals.length;
    showText(laterButton, this.arrivals.length ? 'Show later parts' : this.isBehind ? 'Looking for later parts…' : '');
  }

  describeEnd() {
    return '';
  }
}

// FixedView shows the result of its fetchEntries, and has no arrivals.
class FixedView extends View {
  isFixed = true;

  async loadAndFollow() {
    this.remainingEntries ??= await this.fetchEntries(this.controller.signal);
    if (this.isLoading) await this.loadOlder();
  }

  async loadOlder() {
    const elements = this.remainingEntries.splice(0, PAGE_SIZE).map((entry) => this.addRow(entry, { isNewest: false }));
    [this.olderCursor, this.isLoading] = [this.remainingEntries.length ? REMAINING_ENTRIES : '', false];
    this.renderEnd();
    return elements[0];
  }
}

class PinView extends FixedView {
  title = 'Pinned tips';
  note = 'They stay until you unpin them. Whoever gets this computer can see which tips are pinned.';

  lacksPins() {
    const listedIDs = new Set([...this.rows.map((row) => row.entry), ...this.remainingEntries ?? []].map((entry) => entry.id));
    return !this.isLoading && listPinnedIDs().some((id) => !listedIDs.has(id));
  }

  fetchEntries(signal) {
    return fetchPins(signal, () => showText(progress, 'The pins cannot be read now. Run “treecast pin list” for the cause.'));
  }

  describeEnd() {
    return this.rows.length ? '' : 'No tip is pinned.';
  }
}

class TipView extends FixedView {
  title = 'One tip';
  note = `Any desk that stores this tip finds it by searching for its ID: ${this.filter.id}`;

  async loadAndFollow() {
    const { signal } = this.controller;
    await super.loadAndFollow();
    if (this.rows.length) return;
    this.remainingEntries = [await waitForEntry(this.filter.id, signal)];
    await this.loadOlder();
  }

  async fetchEntries(signal) {
    return [await fetchEntry(this.filter.id, signal)].filter(Boolean);
  }

  describeEnd() {
    return this.rows.length ? '' : 'This computer does not store that tip. It has not arrived, or was deleted because of its age.';
  }
}

// GroupView lists the tips with filter.similarIDs. It fetches one page at a time.
class GroupView extends FixedView {
  title = formatCount(this.filter.similarIDs.length, 'similar tip');
  note = 'They can differ in a decisive word. Any desk can copy a tip, so copies confirm nothing.';

  async fetchEntries() {
    return [...this.filter.similarIDs];
  }

  async loadOlder() {
    const [ids, { signal }] = [this.remainingEntries.slice(0, PAGE_SIZE), this.controller];
    olderButton.hidden = true;
    const entries = await Promise.all(ids.map((id) => fetchEntry(id, signal)));
    this.remainingEntries.splice(0, PAGE_SIZE, ...entries.map((entry) => entry ?? { gap: { kind: 'retention', entry_count: 1 } }));
    return super.loadOlder();
  }

  describeEnd() {
    return '';
  }
}

// filter has text and perhaps hasWholeWords, watchName and seenCursor, tag and perhaps origin, id, similarIDs, isPinned, or nothing.
export function createView(filter) {
  if (filter.similarIDs) return new GroupView(filter);
  if (filter.id) return new TipView(filter);
  if (filter.isPinned) return new PinView(filter);
  if (filter.tag) return new ThreadView(filter);
  return filter.text ? new SearchView(filter) : new InboxView(filter);
}
