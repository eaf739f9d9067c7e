import { refreshAmendments } from './amendment.js';
import { fetchJSON, sleep } from './api.js';
import { renderBackfill, startBackfill } from './backfill.js';
import { refreshChannels } from './channels.js';
import { startComposer } from './composer.js';
import { startConversations } from './conversation.js';
import { getElement, showPane, showText } from './dom.js';
import { applyCatchUp, applyMuteChange, leaveView, moveFocus, startFeed } from './feed.js';
import { watchGaps } from './gaps.js';
import { renderHealth } from './health.js';
import { startKeyring } from './keyring.js';
import { startKeyringList } from './keyringlist.js';
import { startMutes } from './mute.js';
import { renderNotices } from './notices.js';
import { refreshOutbox, startOutbox } from './outbox.js';
import { renderScopes, waitForPairing } from './pairing.js';
import { eraseDeviceData, isServed } from './served.js';
import { startWatches } from './watches.js';

const STATUS_INTERVAL_MS = 2000;

const clickTipAction = (action) => document.activeElement.closest('.tip')?.querySelector(`[data-action=${action}]`).click();

function focusPane(name) {
  showPane(name);
  getElement(name === 'feed' ? 'feed-title' : 'draft').focus({ preventScroll: name === 'feed' });
}

const shortcutByKey = new Map(Object.entries({
  j: () => moveFocus(true),
  k: () => moveFocus(false),
  t: () => clickTipAction('thread'),
  m: () => clickTipAction('mute'),
  s: () => clickTipAction('pin'),
  p: () => getElement('pause').click(),
  n: () => focusPane('sidebar'),
  '/': () => getElement('search-text').focus(),
}));

function handleKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || event.isComposing || document.querySelector('dialog[open]')) return;
  if (event.key === 'Escape') {
    if (event.target.closest('#composer')) focusPane('feed');
    else if (!event.repeat) leaveView();
  } else if (shortcutByKey.has(event.key) && getElement('shortcuts-enabled').checked && !event.target.matches('input, textarea, select')) {
    event.preventDefault();
    shortcutByKey.get(event.key)();
  }
}

// Leaves the rest of the page in place, so that a draft can still be copied.
function showSignedOut(reason) {
  if (isServed) eraseDeviceData();
  showText(getElement('health'), 'Signed out');
  getElement('health').className = '';
  showText(getElement('signed-out-reason'), reason);
  getElement('signed-out').hidden = false;
}

function startInbox() {
  document.querySelector('main').hidden = getElement('search-form').hidden = getElement('switch-pane').hidden = false;
  getElement('switch-pane').onclick = () => focusPane(document.body.dataset.pane === 'feed' ? 'sidebar' : 'feed');
  document.querySelector('.skip-link').onclick = (event) => {
    event.preventDefault();
    focusPane('sidebar');
  };
  startMutes(applyMuteChange);
  startBackfill();
  startFeed();
  startWatches();
  watchGaps();
  startComposer();
  startOutbox();
  startConversations();
  startKeyring();
  startKeyringList();
  refreshAmendments();
  document.onkeydown = handleKey;
}

async function runPage() {
  await waitForPairing();
  for (let isStarted = false; ; await sleep(STATUS_INTERVAL_MS)) {
    let status;
    try {
      status = await fetchJSON('GET', '/v1/status');
    } catch (error) {
      if (error.code === 'unauthorized') return showSignedOut(`This tab is not signed in${error.isImpostor ? `: ${error.message}` : ''}.`);
    }
    if (!isStarted) startInbox();
    isStarted = true;
    renderHealth(status);
    renderNotices(status);
    renderScopes(status);
    renderBackfill(status);
    applyCatchUp(status);
    if (!document.hidden) await Promise.all([refreshChannels(), refreshOutbox()]);
  }
}

runPage();
