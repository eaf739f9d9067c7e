import { fetchJSON, logIn, sleep } from './api.js';
import { refreshChannels } from './channels.js';
import { startComposer } from './composer.js';
import { getElement, showText } from './dom.js';
import { applyCatchUp, applyMuteChange, moveFocus, showView, startFeed } from './feed.js';
import { watchGaps } from './gaps.js';
import { renderHealth } from './health.js';
import { startMutes } from './mute.js';

const STATUS_INTERVAL_MS = 2000;

const clickTipAction = (action) => document.activeElement.closest('.tip')?.querySelector(`[data-action=${action}]`).click();

const shortcutByKey = new Map(Object.entries({
  j: () => moveFocus(true),
  k: () => moveFocus(false),
  t: () => clickTipAction('thread'),
  m: () => clickTipAction('mute'),
  p: () => getElement('pause').click(),
  n: () => getElement('draft').focus(),
  '/': () => getElement('search-text').focus(),
}));

function handleKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || event.isComposing || getElement('close-dialog').open) return;
  if (event.key === 'Escape') {
    if (event.target.closest('#composer')) getElement('feed-title').focus();
    else showView();
  } else if (shortcutByKey.has(event.key) && getElement('shortcuts-enabled').checked && !event.target.matches('input, textarea, select')) {
    event.preventDefault();
    shortcutByKey.get(event.key)();
  }
}

// Leaves the rest of the page in place, so that a draft can still be copied.
function showSignedOut(reason) {
  showText(getElement('health'), 'Signed out');
  getElement('health').className = '';
  showText(getElement('signed-out-reason'), reason);
  getElement('signed-out').hidden = false;
}

function startInbox() {
  document.querySelector('main').hidden = getElement('search-form').hidden = false;
  startMutes(applyMuteChange);
  startFeed();
  watchGaps();
  startComposer();
  document.onkeydown = handleKey;
}

async function runPage() {
  try {
    await logIn();
  } catch (error) {
    return showSignedOut(`Signing in failed: ${error.message}.`);
  }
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
    applyCatchUp(status);
    if (!document.hidden) await refreshChannels();
  }
}

// A link that is pasted into an open tab changes only the fragment.
addEventListener('hashchange', () => location.hash.startsWith('#login=') && location.reload());
runPage();
