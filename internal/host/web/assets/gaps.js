// The notice of the gaps that arrive while the page is open, whatever it shows and also while it is hidden.

import { fetchUntilAnswered, pollEntries } from './api.js';
import { formatCount, getElement, showText } from './dom.js';
import { isMuted } from './mute.js';
import { describeGap, describeSkips } from './tip.js';

// Each kind has its own limit, because any member can cause channel gaps.
const MAX_TEXT_COUNT = 3;
const SCAN_LIMIT = 10_000;

const notice = getElement('gap-notice');
const groupByKind = new Map();
let skippedCount = 0;

function addNotice(kind, text) {
  const group = groupByKind.get(kind) ?? { texts: new Set(), omittedCount: 0 };
  groupByKind.set(kind, group);
  if (group.texts.size < MAX_TEXT_COUNT) group.texts.add(text);
  else group.omittedCount++;
  const describeGroup = ({ texts, omittedCount }) => [...texts].join('\n') + (omittedCount ? `\nAnd ${formatCount(omittedCount, 'similar gap')}.` : '');
  notice.hidden = false;
  showText(notice.firstElementChild, [...groupByKind.values()].map(describeGroup).join('\n'));
}

function announceGap(entry) {
  if (entry.gap.kind === 'skipped') {
    groupByKind.delete('skipped');
    addNotice('skipped', describeSkips(skippedCount += entry.gap.ids.length));
  } else if (!entry.gap.is_skipped && !isMuted(entry.tag)) addNotice(entry.gap.kind, describeGap(entry));
}

export async function watchGaps() {
  notice.lastElementChild.onclick = () => {
    notice.hidden = true;
    groupByKind.clear();
    skippedCount = 0;
    getElement('feed-title').focus();
  };
  for (let cursor; ; cursor = '') {
    try {
      // A node that waits for its key has no end_cursor, and can store gaps before the page gets the first one.
      cursor ??= (await fetchUntilAnswered('/v1/status')).end_cursor;
      await pollEntries(cursor, { query: { gaps_only: true, limit: SCAN_LIMIT } }, announceGap);
    } catch (error) {
      if (error.code !== 'unknown_cursor') return; // The list and the header report it.
      addNotice('log', 'This computer’s stored tips were lost or restored from a backup, so the list was loaded again.');
    }
  }
}
