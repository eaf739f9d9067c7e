// Sends tips and reports their outcome. Drafts and outcomes exist only in this
// page's memory, and nothing marks a tip in the feed as this desk's own.

import { APIError, fetchJSON, sleep } from './api.js';
import { getChannelChoice, refreshChannels, selectOpenedChannel, startChannels } from './channels.js';
import { createElement, formatCount, getElement, showText } from './dom.js';
import { countInvisibleCharacters, createTextNodes, encodeText, revealText } from './text.js';

const MAX_PAYLOAD_SIZE = 4096;
const POLL_INTERVAL_MS = 1000;
// A repeat is safe while the node still has the idempotency key: for 2 minutes after acceptance.
const MAX_REPEAT_AGE_MS = 60_000;
// The node erases its own record of an accepted tip after the same time.
const OUTCOME_LIFETIME_MS = 120_000;

const [draft, byteCount, sendButton, outcomes] = ['draft', 'byte-count', 'send', 'outcomes'].map(getElement);

const labelByState = {
  saving: 'Saving', pending: 'Pending', accepted: 'Accepted', busy: 'Busy', refused: 'Not sent', failed: 'Failed', unknown: 'Outcome unknown',
  closed: 'Channel closed', open: 'Channel not closed',
};

let isSubmitting = false;

// Returns a function that sets the state of a new item in the list of outcomes.
function addOutcome(text = '') {
  outcomes.querySelectorAll('[data-state=busy], [data-state=refused]').forEach((element) => element.remove());
  const element = createElement('li');
  outcomes.prepend(element);
  return (state, explanation) => {
    element.dataset.state = state;
    element.replaceChildren(createElement('strong', {}, `${labelByState[state]}. `), explanation,
      createElement('p', { className: 'hint' }, ...createTextNodes(revealText(text.slice(0, 80)))));
    if (state === 'failed' || state === 'unknown') {
      const restoreText = () => {
        if (draft.value !== text) draft.value += (draft.value && '\n\n') + text;
        element.remove();
        draft.focus();
        renderDraft();
      };
      element.append(createElement('button', { type: 'button', onclick: restoreText }, 'Edit again'));
    } else if (state !== 'saving' && state !== 'pending') {
      setTimeout(() => element.remove(), OUTCOME_LIFETIME_MS);
    }
  };
}

// Returns why the draft cannot be sent, or an empty string.
function findObstacle() {
  const { name, isNew, isNameInUse, channel } = getChannelChoice();
  if (!draft.value.trim()) return 'The text is empty.';
  if (encodeText(draft.value).length > MAX_PAYLOAD_SIZE) return 'The text is too long.';
  if (isNew && !name) return 'The new channel needs a name.';
  if (isNameInUse) return 'The new channel needs another name.';
  return channel?.remaining === 0 ? 'The channel is used up.' : '';
}

function renderDraft() {
  const size = encodeText(draft.value).length;
  const excess = size > MAX_PAYLOAD_SIZE ? `: ${formatCount(size - MAX_PAYLOAD_SIZE, 'byte')} too long` : '';
  showText(byteCount, `${size.toLocaleString('en')} of ${formatCount(MAX_PAYLOAD_SIZE, 'byte')}${excess}`);
  byteCount.classList.toggle('is-error', Boolean(excess));
  const invisibleCount = countInvisibleCharacters(draft.value);
  showText(getElement('invisible-notice'), invisibleCount
    ? `The text has ${formatCount(invisibleCount, 'invisible character')}, which can identify the copy of a document. Retype pasted text.` : '');
  draft.readOnly = isSubmitting;
  sendButton.ariaDisabled = String(isSubmitting || Boolean(findObstacle()));
}

// Returns the receipt once the tip is stored. An APIError means that it is not
// stored; a refusal of a repeat does not prove that, and so is another error.
async function storeTip(text, { name, isNew }) {
  const query = { channel: name, new_channel: isNew, timeout: '0s' };
  const options = { body: encodeText(text), query, headers: { 'Idempotency-Key': crypto.randomUUID() } };
  const startTime = Date.now();
  for (let isRepeat = false; Date.now() - startTime < MAX_REPEAT_AGE_MS; isRepeat = true) {
    try {
      return await fetchJSON('POST', '/v1/broadcasts', options);
    } catch (error) {
      if (error instanceof APIError && !isRepeat) throw error;
    }
    await sleep(POLL_INTERVAL_MS);
  }
  throw new Error('the node did not confirm the submission');
}

async function waitUntilFinal(receipt) {
  while (receipt.state === 'pending') {
    await sleep(POLL_INTERVAL_MS);
    receipt = await fetchJSON('GET', `/v1/broadcasts/${receipt.id}`).catch((error) => (error instanceof APIError ? { state: 'unknown' } : receipt));
  }
  return receipt.state;
}

const explanationByFinalState = {
  accepted: 'The network has the tip and delivers it to all members.',
  failed: 'Treecast could not confirm delivery. Some members may have the tip.',
  unknown: 'The tip may have been sent. Look for it under “All tips” before you send it again.',
};

async function sendDraft() {
  const [text, obstacle] = [draft.value, findObstacle()];
  const setState = addOutcome(text);
  if (obstacle) return setState('refused', obstacle);
  setState('saving', 'The tip is not stored yet. Keep this page open.');
  isSubmitting = true;
  renderDraft();
  let receipt = { state: 'unknown' };
  try {
    const choice = getChannelChoice();
    receipt = await storeTip(text, choice);
    if (choice.isNew) selectOpenedChannel(choice.name, receipt.remaining);
    draft.value = '';
    setState('pending', 'Treecast keeps sending it, even if you close this page.');
  } catch (error) {
    if (error.code === 'busy') return setState('busy', `Nothing was sent. Try again in ${formatCount(error.retryAfterSeconds, 'second')}.`);
    if (error instanceof APIError) return setState('refused', `Treecast refused it: ${error.message}.`);
  } finally {
    isSubmitting = false;
    renderDraft();
    refreshChannels();
  }
  const state = await waitUntilFinal(receipt);
  setState(state, explanationByFinalState[state]);
}

export function startComposer() {
  draft.oninput = renderDraft;
  // Enter in the name field would otherwise send the draft, which cannot be undone.
  getElement('channel-name').onkeydown = (event) => event.key !== 'Enter';
  getElement('composer').onsubmit = (event) => {
    event.preventDefault();
    if (!isSubmitting) sendDraft();
  };
  addEventListener('beforeunload', (event) => draft.value && event.preventDefault());
  startChannels(renderDraft, (error) => (error ? addOutcome()('open', `${error.message}.`) : addOutcome()('closed', 'Its key is erased.')));
}
