// Shows what each pending tip of this token waits for. Those that this page has not sent, as after a reload, are in a panel of their own.

import { fetchJSON } from './api.js';
import { createCancelButton } from './cancellation.js';
import { createElement, formatCount, getElement, showText } from './dom.js';
import { describeError } from './errors.js';
import { isAimedClick } from './pointer.js';
import { OUTCOME_LIFETIME_MS } from './submission.js';
import { createTextNodes, decodePayload } from './text.js';

const MAX_PREVIEW_LENGTH = 200;

const formatWait = (seconds) => (seconds <= 90 ? formatCount(Math.ceil(seconds / 10) * 10, 'second')
  : seconds <= 5400 ? formatCount(Math.ceil(seconds / 60), 'minute') : formatCount(Math.ceil(seconds / 3600), 'hour'));

const describeReason = ({ reason, max_wait_s: seconds }) => ({
  offline: 'This desk cannot reach the network. The tip is saved, and leaves after the connection returns.',
  udp_blocked: 'This desk’s network blocks UDP, which an anonymous tip needs. The tip is saved, and leaves after UDP works.',
  predecessor: 'It waits for an earlier tip.',
  deferred: `It leaves at a random time within ${formatWait(seconds)}, so that this desk’s outage does not reveal you. Keep Treecast running.`,
  retry_limit: `It has had many attempts, and gets the next within ${formatWait(seconds)}.`,
  overload: 'The network is very busy, so it may wait for its turn.',
  directories: 'The network does not confirm tips at the moment.',
}[reason] ?? '');

const textByState = {
  accepted: ['Accepted', 'The network has the tip and delivers it to all members.'],
  listed: ['Listed', 'The tip has been delivered, except to members that were away for long. Do not send it again.'],
  cancelled: ['Cancelled', 'The tip has not left this desk, and is erased.'],
  failed: ['Failed', 'Treecast could not confirm delivery. Some members may have the tip.'],
  unknown: ['No longer pending', 'Look for it under “All tips” before you send it again.'],
};

const [list, note] = [createElement('ul', { ariaLive: 'polite' }), createElement('p', { className: 'hint', hidden: true })];
const panel = createElement('section', { id: 'outbox', className: 'panel', ariaLabel: 'Your outbox', hidden: true }, createElement('h2', {}, 'Your outbox'), list, note);
const dialog = createElement('dialog', { id: 'release-dialog', className: 'panel', ariaLabel: 'Send this tip now?' });

// Each view has render(entry), and finish() if it is in the panel.
const viewByID = new Map();
let isForbidden = false;

function confirmRelease(release) {
  dialog.replaceChildren(
    createElement('h2', {}, 'Your desk could be identified'),
    createElement('p', { className: 'notice' }, 'Other desks have seen when this desk came back. If the tip leaves now, they can guess that it came from this desk, '
      + 'and so did the other tips of its channel and its replies and corrections. Its channel ends.'),
    createElement('p', {}, 'Send it now only if it would harm nobody to learn that it came from your desk.'),
    createElement('div', { className: 'row' },
      createElement('button', { id: 'keep-waiting', className: 'primary', autofocus: true, onclick: () => dialog.close() }, 'Keep waiting'),
      createElement('button', { id: 'confirm-release', onclick: (event) => isAimedClick(event) && (dialog.close(), release()) }, 'Send now')));
  dialog.showModal();
}

// Returns the reason and the buttons of the pending tip with id, and the function that updates them.
function createProgress(id) {
  const [reason, failure] = [createElement('p', { className: 'reason', hidden: true }), createElement('p', { className: 'is-error', hidden: true })];
  const release = () => fetchJSON('PATCH', `/v1/broadcasts/${id}`, { query: { release: true, accept_exposure: true } }).then(
    () => showText(failure, ''),
    (error) => showText(failure, describeError(error, { not_deferred: 'The tip does not wait for that any more.', not_found: 'The tip is no longer pending.' })),
  ).then(refreshOutbox);
  const cancelButton = createCancelButton(id);
  const releaseButton = createElement('button', { type: 'button', className: 'release-tip', onclick: (event) => isAimedClick(event) && confirmRelease(release) }, 'Send now…');
  const controls = createElement('div', { className: 'row' });
  const render = (entry, canCancel) => {
    showText(reason, describeReason(entry));
    // A control that stays keeps its focus.
    for (const [control, isShown] of [[cancelButton, canCancel], [releaseButton, entry.reason === 'deferred']]) {
      if (!isShown) control.remove();
      else if (!control.parentNode) controls.append(control);
    }
  };
  return { element: createElement('div', { className: 'progress' }, reason, controls, failure), render };
}

// Returns the element in which a form of this page shows the progress of the pending tip that it has sent.
export function trackProgress(receipt) {
  const { element, render } = createProgress(receipt.id);
  viewByID.get(receipt.id)?.item?.remove();
  viewByID.set(receipt.id, { render: (entry) => render(entry, !entry.has_spread) });
  render(receipt, !receipt.has_spread);
  renderPanel();
  return element;
}

function createPreview({ kind, is_encrypted: isEncrypted, id, payload }) {
  if (!kind) return createElement('p', { className: 'hint' }, isEncrypted ? 'An encrypted question or answer' : `ID: ${id}`);
  const text = decodePayload(payload).text;
  return createElement('p', { className: 'hint preview' }, kind === 'tip' ? '' : `Your ${kind}: `,
    ...createTextNodes(text.length > MAX_PREVIEW_LENGTH ? `${text.slice(0, MAX_PREVIEW_LENGTH)}…` : text));
}

function addPanelView(first) {
  const [label, explanation, progress] = [createElement('strong'), createElement('span'), createProgress(first.id)];
  const item = createElement('li', {}, label, explanation, createPreview(first), progress.element);
  const removeItem = () => {
    item.remove();
    renderPanel();
  };
  const showState = (state, [labelText, text] = textByState[state]) => {
    if (state !== 'pending' && item.dataset.state !== state) {
      progress.element.replaceWith(createElement('button', { type: 'button', onclick: (event) => isAimedClick(event) && removeItem() }, 'Dismiss'));
    }
    item.dataset.state = state;
    showText(label, `${labelText}. `);
    showText(explanation, text);
  };
  const render = (entry) => {
    if (entry.state !== 'pending') return showState(entry.state);
    showState('pending', ['Pending', entry.has_spread ? 'It has spread to the other desks. Do not send it again.' : entry.reason === 'sending' ? 'It is on its way.' : '']);
    progress.render(entry, entry.can_cancel);
  };
  const finish = async () => {
    const { state } = await fetchJSON('GET', `/v1/broadcasts/${first.id}`).catch(() => ({}));
    showState(state in textByState ? state : 'unknown');
    setTimeout(removeItem, OUTCOME_LIFETIME_MS);
  };
  list.append(item);
  viewByID.set(first.id, { render, finish, item });
}

function renderPanel() {
  panel.hidden = !list.childElementCount && note.hidden;
}

// Reads the list. The page calls it at a constant rate, so that the node's work does not show whether a tip is pending.
export async function refreshOutbox() {
  if (isForbidden) return;
  const earlierViews = new Map(viewByID);
  let outbox;
  try {
    outbox = await fetchJSON('GET', '/v1/broadcasts');
  } catch (error) {
    isForbidden = error.code === 'missing_scope';
    return;
  }
  for (const entry of outbox.broadcasts) {
    if (!viewByID.has(entry.id)) addPanelView(entry);
    viewByID.get(entry.id).render(entry);
    earlierViews.delete(entry.id);
  }
  for (const [id, view] of outbox.omitted_count ? [] : earlierViews) {
    viewByID.delete(id);
    view.finish?.();
  }
  showText(note, outbox.omitted_count ? `${formatCount(outbox.omitted_count, 'later tip')} did not fit this list.`
    : outbox.is_since_start ? 'This desk is shared, so tips from before its last start are listed only in an inbox that was opened with their named token.' : '');
  renderPanel();
}

export function startOutbox() {
  getElement('composer').after(panel);
  document.body.append(dialog);
}
