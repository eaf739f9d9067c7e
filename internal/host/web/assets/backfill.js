// Shows what the node fetches from the network's archive, and starts a search of it.

import { fetchJSON } from './api.js';
import { formatCount, getElement, isolateText, showNotice, showText } from './dom.js';
import { describeInputError } from './errors.js';
import { getView, showView } from './feed.js';
import { revealText } from './text.js';
import { formatTime } from './tip.js';

const MAX_LISTED_SPAN_COUNT = 3;
const HOUR_MS = 3_600_000;

const textByState = {
  waiting: 'Waiting until this computer has caught up.',
  fetching: 'Fetching, newest first.',
  unavailable: 'No other desk supplies the rest now. Treecast tries again.',
  capped: 'Paused, because this month’s download limit is reached.',
};

const [backfillNotice, searchNotice, dialog] = ['backfill-notice', 'archive-search-notice', 'archive-dialog'].map(getElement);
let backfill = {};
let dismissedText = '';

function describeSpans(spans) {
  const texts = spans.slice(-MAX_LISTED_SPAN_COUNT).map(({ from, until }) => `${from ? `from ${formatTime(from)} to` : 'from before'} ${formatTime(until)}`);
  return texts.join(', ') + (spans.length > texts.length ? `, and ${formatCount(spans.length - texts.length, 'earlier interval')}` : '');
}

// A search's spans also count tips that it does not need.
function describeProgress({ state, error, fetched_count: fetchedCount, missing, expired }, hasCounts) {
  const describeTips = (spans) => `${hasCounts ? formatCount(spans.reduce((sum, span) => sum + span.tip_count, 0), 'tip') : 'tips'} ${describeSpans(spans)}.`;
  return [
    missing && (error ? 'Treecast cannot store the tips on this computer’s disk.' : textByState[state]),
    fetchedCount > 0 && `Checked ${formatCount(fetchedCount, 'tip')}.`,
    missing && `Still missing: ${describeTips(missing)}`,
    expired && `No longer in the archive: ${describeTips(expired)}`,
  ].filter(Boolean).join(' ');
}

// A complete backfill is reported only if this page has seen it run.
let hasSeenMissing = false;

function renderNotices() {
  const { search, missing, expired } = backfill;
  hasSeenMissing ||= Boolean(missing);
  const text = hasSeenMissing || expired ? `Missed tips: ${missing ? '' : 'Done. Your watches have their matches. '}${describeProgress(backfill, true)}` : '';
  backfillNotice.hidden = !text || text === dismissedText;
  backfillNotice.lastElementChild.hidden = Boolean(missing);
  showText(backfillNotice.firstElementChild, text);
  searchNotice.hidden = !search;
  showText(searchNotice.firstElementChild,
    search ? `Archive search for “${isolateText(revealText(search.match))}”: ${search.missing ? '' : 'Done. '}${describeProgress(search, false)}` : '');
}

// status is undefined if the node does not answer.
export function renderBackfill(status) {
  backfill = status?.backfill ?? backfill;
  renderNotices();
}

async function changeSearch(method, query, showError) {
  try {
    await fetchJSON(method, '/v1/backfill/search', { query });
    dialog.close();
    renderBackfill(await fetchJSON('GET', '/v1/status'));
    getElement('feed-title').focus();
  } catch (error) {
    showError(describeInputError(error));
  }
}

export function startBackfill() {
  const [button, showError] = [getElement('search-archive'), (text) => showText(getElement('archive-error'), text)];
  getElement('feed').addEventListener('viewchange', () => { button.hidden = !getView().filter.text; });
  button.onclick = () => {
    showError('');
    dialog.showModal();
  };
  dialog.onsubmit = (event) => {
    event.preventDefault();
    const { text, hasWholeWords } = getView().filter;
    const since = new Date(Date.now() - getElement('archive-hours').value * HOUR_MS).toISOString();
    changeSearch('PUT', { match: text, whole_words: hasWholeWords, since }, showError);
  };
  getElement('cancel-archive').onclick = () => dialog.close();
  getElement('show-archive-results').onclick = () => showView({ text: backfill.search.match, hasWholeWords: backfill.search.whole_words });
  getElement('end-archive-search').onclick = () => changeSearch('DELETE', {}, showNotice);
  backfillNotice.lastElementChild.onclick = () => {
    dismissedText = backfillNotice.firstElementChild.textContent;
    renderNotices();
    getElement('feed-title').focus();
  };
}
