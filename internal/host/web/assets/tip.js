// Builds the list item of one log entry.

import { renderAmendment } from './amendment.js';
import { openQuestion } from './conversation.js';
import { createElement, formatCount, getElement, showText } from './dom.js';
import { createTextNodes, decodePayload, revealText } from './text.js';

// A preview has at most 6 lines and 600 characters.
const PREVIEW = /^(?:[^\n]*\n){0,5}[^\n]*/;
const PREVIEW_LENGTH = 600;

const timeFormat = new Intl.DateTimeFormat(undefined, { month: 'short', day: 'numeric', hour: 'numeric', minute: '2-digit' });
export const formatTime = (text) => timeFormat.format(new Date(text));

// With 128 bits shown, nobody can generate a tag that looks like another channel's.
export const formatTag = (tag) => tag.slice(0, 32).match(/.{8}/g).join(' ');

// Returns the ID in a link to a tip, from whichever desk.
export const findLinkedID = (text) => text.match(/^\S*#tip=([0-9a-f]{64})$/i)?.[1];

// Returns the ID that text consists of, apart from spaces, the label “ID” and punctuation around it.
export const findTypedID = (text) => text.replace(/\s/g, '').match(/^(?!-)\p{P}*(?:id\p{P}*)?([0-9a-f]{64})\p{P}*$/iu)?.[1].toLowerCase();

export const describeSkips = (count) =>
  `Skipped: ${formatCount(count, 'tip')} exceeded this desk’s download budget. That can include replies, corrections and retractions.`;

export function describeGap({ gap, tag, sequence }) {
  switch (gap.kind) {
    case 'skipped':
      return describeSkips(gap.ids.length);
    case 'channel':
      if (gap.is_skipped) return `Skipped: part ${sequence} of channel ${formatTag(tag)} exceeded this desk’s download budget. Earlier parts may be missing too.`;
      return `Missing: part ${sequence} of channel ${formatTag(tag)} never arrived. Earlier parts may be missing too.`;
    case 'blocked':
      return `Missing: tips of channel ${formatTag(tag)} are held back, because an earlier part has not arrived. They may still appear.`;
    case 'retention':
      return `Deleted: this computer no longer stores ${formatCount(gap.entry_count, 'older tip')}.`;
    case 'unreadable':
      return 'Missing: a tip is damaged on this computer’s disk.';
    default:
      return `Missing: tips ${gap.from ? `from ${formatTime(gap.from)} to` : 'from before'} ${formatTime(gap.until)} may not have reached this computer.`;
  }
}

// A cursor has a version of 1 byte, an epoch of 8 and a position of 8, in base64url. The result sorts like that position.
export const getCursorPosition = (cursor) => atob(cursor.replaceAll('-', '+').replaceAll('_', '/')).slice(9, 17);

// Returns the cursor at which a search starts with entry.
export const getSearchCursor = (entry) => entry.kept_cursor ?? entry.cursor;

// filter.seenCursor is that of a watch when it was opened.
export function createEntryElement(entry, { isThread, filter: { seenCursor, watchName } }) {
  const keptNote = watchName && entry.gap?.kind === 'retention' ? ' Any matches that the watch has kept follow.' : '';
  if (entry.gap) return createElement('li', { className: 'gap notice', tabIndex: -1 }, describeGap(entry) + keptNote);
  const element = getElement('tip-template').content.firstElementChild.cloneNode(true);
  const select = (selector) => element.querySelector(selector);
  const { text, note } = decodePayload(entry.payload);
  const preview = text.slice(0, PREVIEW_LENGTH).replace(/[\ud800-\udbff]$/, '').match(PREVIEW)[0];
  const isComplete = preview.length >= text.trimEnd().length;
  const [textElement, expandButton] = [select('.tip-text'), select('[data-action=expand]')];
  textElement.append(...createTextNodes(isComplete ? preview : `${preview}…`));
  expandButton.hidden = isComplete;
  expandButton.onclick = () => {
    textElement.replaceChildren(...createTextNodes(text));
    element.focus({ preventScroll: true });
    expandButton.hidden = true;
  };
  select('.byline').hidden = !entry.desk_name;
  select('.byline bdi').textContent = revealText(entry.desk_name ?? '');
  showText(select('.tip-note'), note);
  select('.new-label').hidden = !seenCursor || getCursorPosition(entry.cursor) <= getCursorPosition(seenCursor);
  showText(select('.kept-label'), entry.archived ? 'From the archive' : entry.kept_cursor ? 'Kept' : '');
  Object.assign(select('time'), { dateTime: entry.received_at, textContent: formatTime(entry.received_at), title: 'When this computer received it' });
  Object.assign(select('.tag'), { textContent: formatTag(entry.tag), title: 'Tips with the same code come from one sender' });
  select('.tag').style.setProperty('--hue', parseInt(entry.tag.slice(0, 4), 16) % 360);
  const partLabel = entry.last ? `Part ${entry.sequence}, the last` : `Part ${entry.sequence}`;
  showText(select('.part'), isThread || entry.sequence > 1 ? partLabel : '');
  select('[data-action=thread]').hidden = Boolean(isThread);
  select('[data-action=link]').href = `#tip=${entry.id}`;
  element.dataset.tag = entry.tag;
  if (entry.accepts_replies) {
    select('.tip-actions').prepend(createElement('button', { className: 'reply', onclick: () => openQuestion(entry) }, 'Reply…'));
  }
  if (entry.author_key) {
    Object.assign(element.dataset, { id: entry.id, authorKey: entry.author_key });
    renderAmendment(element, entry);
  }
  return element;
}
