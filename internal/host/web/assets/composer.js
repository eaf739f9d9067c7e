// Sends tips and reports their outcome. Drafts and outcomes exist only in this
// page's memory, and nothing marks a tip in the feed as this desk's own.

import { getChannelChoice, refreshChannels, requireChannelChoice, restoreChannelChoice, selectOpenedChannel, startChannels } from './channels.js';
import { createElement, formatCount, getElement, resetField, showText } from './dom.js';
import { describeError } from './errors.js';
import { getPassphrase, requirePassphrase } from './keyring.js';
import { trackProgress } from './outbox.js';
import { isAimedClick } from './pointer.js';
import { CONNECT_TIMEOUT_MS, OUTCOME_LIFETIME_MS, Submission } from './submission.js';
import { MAX_FRAMED_SIZE, createTextNodes, describeInvisibleCharacters, describeSize, encodeText, findDisclosure, revealText } from './text.js';

const MAX_PAYLOAD_SIZE = 4096;
const MAX_CHANNEL_NAME_SIZE = 128;

const [byteCount, sendButton, outcomes] = ['byte-count', 'send', 'outcomes'].map(getElement);
const getDraft = () => getElement('draft');

const getMaxSize = () => (getElement('accepts-replies').checked ? MAX_FRAMED_SIZE : MAX_PAYLOAD_SIZE);

const labelByState = {
  saving: 'Saving', pending: 'Pending', accepted: 'Accepted', listed: 'Listed', busy: 'Busy', refused: 'Not sent', failed: 'Failed', unknown: 'Outcome unknown',
  cancelled: 'Cancelled', closing: 'Closing the channel', closed: 'Channel closed', open: 'Channel not closed',
};

const describePending = (receipt) => (receipt.has_spread
  ? 'It has spread to the other desks and only awaits the network’s confirmation. Do not send it again.'
  : 'Treecast keeps sending it, even if you close this page.');

// The submission for which the form is locked.
let lockingSubmission;
// The texts of the submissions of which the node has not yet said whether it has stored them.
const unconfirmedTexts = new Set();

const padText = (text) => `\n\n${text}\n\n`;
// Returns the first index at which the draft has text as whole paragraphs, or -1.
const findInDraft = (text) => padText(getDraft().value).indexOf(padText(text));
const hasUnconfirmedText = () => [...unconfirmedTexts].some((text) => findInDraft(text) >= 0);

// Returns a function that sets the state of a new item in the list of outcomes.
function addOutcome(text = '', destination = {}) {
  outcomes.querySelectorAll(':is([data-state=busy], [data-state=refused]):not(:has(button))').forEach((element) => element.remove());
  const element = createElement('li');
  const restoreText = (event) => {
    const draft = getDraft();
    if (event.detail > 1) return; // The next item has moved under the pointer.
    if (draft.value && draft.value !== text) requireChannelChoice(destination);
    else restoreChannelChoice(destination);
    if (findInDraft(text) < 0) draft.value += (draft.value && '\n\n') + text;
    if (!unconfirmedTexts.has(text)) element.remove();
    draft.focus();
    renderDraft();
  };
  return (state, explanation, receipt) => {
    // A later state must not pull the form away from a user who has scrolled back to it.
    const shouldReveal = !element.isConnected || (element === outcomes.firstElementChild && element.getBoundingClientRect().bottom <= innerHeight);
    if (!element.isConnected) outcomes.prepend(element);
    element.dataset.state = state;
    element.replaceChildren(createElement('strong', {}, `${labelByState[state]}. `), explanation,
      createElement('p', { className: 'hint' }, ...createTextNodes(revealText(text.slice(0, 80)))));
    if (receipt?.state === 'pending') element.append(trackProgress(receipt));
    const isOnlyCopy = (state === 'busy' || state === 'refused') && !getDraft().value.includes(text);
    if (text && (state === 'failed' || state === 'unknown' || isOnlyCopy)) {
      element.append(createElement('button', { type: 'button', onclick: restoreText }, 'Edit again'));
    } else if (!['saving', 'pending', 'closing'].includes(state)) {
      setTimeout(() => element.remove(), OUTCOME_LIFETIME_MS);
    }
    if (shouldReveal) element.scrollIntoView({ block: 'nearest' });
  };
}

// Returns why the draft cannot be sent, or an empty string.
function findObstacle() {
  const { name, isNew, isNameInUse, isClosed, isUndecided, channel } = getChannelChoice();
  const draft = getDraft();
  if (!draft.value.trim()) return 'The text is empty.';
  if (encodeText(draft.value).length > getMaxSize()) return 'The text is too long.';
  const disclosure = findDisclosure(draft.value);
  if (disclosure) return disclosure;
  if (isNew && !name) return 'The new channel needs a name.';
  if (isNew && encodeText(name).length > MAX_CHANNEL_NAME_SIZE) return 'The new channel needs a shorter name.';
  if (isNameInUse || (isNew && ['.', '..'].includes(name))) return 'The new channel needs another name.';
  if (isUndecided) return 'Choose a channel, or no channel.';
  if (isClosed) return 'The channel is closed. Choose another, or no channel.';
  return channel?.remaining === 0 ? 'The channel is used up.' : '';
}

function renderDraft() {
  const draft = getDraft();
  showText(byteCount, describeSize(draft.value, getMaxSize()));
  byteCount.classList.toggle('is-error', encodeText(draft.value).length > getMaxSize());
  showText(getElement('invisible-notice'), describeInvisibleCharacters(draft.value));
  draft.readOnly = Boolean(lockingSubmission);
  sendButton.ariaDisabled = String(draft.readOnly || hasUnconfirmedText() || Boolean(findObstacle()));
}

const explanationByFinalState = {
  accepted: 'The network has the tip and delivers it to all members.',
  listed: 'The tip has been delivered, except to members that were away for long. Do not send it again.',
  cancelled: 'The tip has not left this desk, and is erased.',
  failed: 'Treecast could not confirm delivery. Some members may have the tip.',
  unknown: 'The tip may have been sent. Look for it under “All tips” before you send it again.',
};

function describeRefusal(error) {
  if (error.code === 'busy' && error.message.includes('UDP is blocked')) return ['busy', 'Nothing was sent, because this desk’s network blocks UDP.'];
  if (error.code === 'busy') return ['busy', `Nothing was sent. Try again in ${formatCount(error.retryAfterSeconds, 'second')}.`];
  if (error.message.includes('with a secret reserves')) return ['refused', 'The channel has too little left for replies and corrections. Send the tip without them, or in another channel.'];
  return ['refused', describeError(error, { invalid_request: 'This page cannot send in that channel. It may be a public feed, or too many channels are open.' })];
}

// Keeps whatever was added to the draft since it was sent. The field is reset even if the draft
// no longer contains text, because its undo history still does.
function removeFromDraft(text) {
  const { value, selectionStart, selectionEnd, selectionDirection, scrollTop } = getDraft();
  const [index, paddedValue, removedLength] = [findInDraft(text), padText(value), text.length + 2];
  resetField('draft', index < 0 ? value : (paddedValue.slice(0, index) + paddedValue.slice(index + removedLength)).slice(2, -2));
  const shiftOffset = (offset) => (index < 0 || offset < index ? offset : Math.max(index, offset - removedLength));
  getDraft().setSelectionRange(shiftOffset(selectionStart), shiftOffset(selectionEnd), selectionDirection);
  getDraft().scrollTop = scrollTop;
}

async function sendDraft() {
  const acceptsReplies = getElement('accepts-replies').checked;
  if (acceptsReplies && !getPassphrase() && !findObstacle() && !await requirePassphrase()) return;
  const [text, choice, obstacle] = [getDraft().value, getChannelChoice(), findObstacle()];
  const destination = { name: choice.name, isNew: choice.isNew, tag: choice.channel?.tag };
  const setState = addOutcome(text, destination);
  if (obstacle) return setState('refused', obstacle);
  setState('saving', 'Waiting for Treecast. Keep this page open.');
  const submission = lockingSubmission = new Submission(text, choice, { passphrase: acceptsReplies && getPassphrase() });
  unconfirmedTexts.add(text);
  renderDraft();
  const unlockForm = () => {
    if (lockingSubmission === submission) lockingSubmission = undefined;
    renderDraft();
  };
  let receipt, unlockTimer;
  try {
    receipt = await submission.storeTip(() => {
      setState('saving', 'Treecast has not confirmed the tip yet. If you close this page, it may or may not be sent.');
      unlockTimer = setTimeout(() => {
        setState('unknown', 'The tip may have been sent. This page asks Treecast until it answers, and does not send the tip again meanwhile.');
        unlockForm();
      }, CONNECT_TIMEOUT_MS);
    });
    if (receipt.state !== 'unknown' && receipt.state !== 'failed') {
      destination.tag = receipt.tag;
      if (choice.isNew) selectOpenedChannel(choice.name, receipt);
      removeFromDraft(text);
      setState('pending', describePending(receipt), receipt);
    }
  } catch (error) {
    if (receipt) throw error; // The tip is stored, so this is no refusal.
    return setState(...describeRefusal(error));
  } finally {
    clearTimeout(unlockTimer);
    unconfirmedTexts.delete(text);
    unlockForm();
    refreshChannels();
  }
  const state = await submission.waitUntilFinal(receipt, (pending) => setState('pending', describePending(pending), pending));
  setState(state, explanationByFinalState[state]);
}

async function reportClosure(closure) {
  const setState = addOutcome();
  setState('closing', 'Treecast has not confirmed it yet. Keep this page open.');
  await closure.then(() => setState('closed', 'Its key is erased once none of its tips is pending.'), (error) => setState(error.state, describeError(error)));
}

export function startComposer() {
  const form = getElement('composer');
  form.addEventListener('input', (event) => event.target.matches('#draft, #accepts-replies') && renderDraft());
  // Enter in the name field or the picker would otherwise send the draft, which cannot be undone.
  form.onkeydown = (event) => event.key !== 'Enter' || !event.target.matches('input, select');
  form.onsubmit = (event) => {
    event.preventDefault();
    // A second click finds the form locked, or already empty.
    if (!lockingSubmission && getDraft().value && !hasUnconfirmedText()) sendDraft();
  };
  addEventListener('beforeunload', (event) => {
    if (getDraft().value || outcomes.querySelector('button:not(.cancel-tip), [data-state=closing]')) event.preventDefault();
  });
  startChannels(renderDraft, reportClosure);
}
