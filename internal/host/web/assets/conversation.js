// Questions, answers, corrections and retractions. A secret exists only in this page's memory, while its dialog or its keyring is open.

import { fetchJSON, sleep } from './api.js';
import { createElement, formatCount, getElement, isolateText, resetField, showPane, showText } from './dom.js';
import { describeError, describeInputError } from './errors.js';
import { getPassphrase, requirePassphrase } from './keyring.js';
import { trackProgress } from './outbox.js';
import { isAimedClick } from './pointer.js';
import { formatSecret, mergeCounts, parseSecret } from './secret.js';
import { OUTCOME_LIFETIME_MS, Submission, cancelUnsentTip } from './submission.js';
import { MAX_FRAMED_SIZE, createTextNodes, decodePayload, describeInvisibleCharacters, describeSize, encodeText, findDisclosure } from './text.js';

const MAX_REPLY_SIZE = 3072;
// A correction from another desk can arrive shortly after this desk's own is accepted.
const SUPERSESSION_CHECK_COUNT = 10;
// The node's scan at a start delays a correction in any case, but must not delay a retraction.
const tipCheckTimeoutMsByKind = { correction: 60_000, retraction: 2500 };

const [questionDialog, authorDialog] = ['question-dialog', 'author-dialog'].map(getElement);

const textByState = {
  accepted: 'Accepted. The network has it.',
  listed: 'It has been delivered, except to members that were away for long.',
  cancelled: 'It was cancelled.',
  failed: 'Treecast could not confirm delivery.',
  unknown: 'It may or may not have been sent.',
};

function showOutcome(element, text) {
  showText(element, text);
  element.scrollIntoView({ block: 'nearest' });
}

export const createPayloadNodes = ({ payload }) => createTextNodes(decodePayload(payload).text);

const createQuotationNodes = (tip) => [createElement('strong', {}, tip.status ? `Later ${tip.status}: ` : ''), ...createPayloadNodes(tip)];

const getMaxSize = (field) => (field.id === 'author-text' ? MAX_FRAMED_SIZE : MAX_REPLY_SIZE);

// Shows the size of the text in field and its warning below it.
function renderTextNote(field) {
  if (!field.nextElementSibling?.matches('.text-note')) field.after(createElement('p', { className: 'text-note hint', ariaLive: 'polite' }));
  const [note, warning] = [field.nextElementSibling, describeInvisibleCharacters(field.value)];
  showText(note, field.value && `${describeSize(field.value, getMaxSize(field))}. ${warning}`);
  note.classList.toggle('is-error', Boolean(warning) || encodeText(field.value).length > getMaxSize(field));
}

function clearField(id) {
  resetField(id);
  if (getElement(id).nextElementSibling?.matches('.text-note')) getElement(id).nextElementSibling.remove();
}

// Each dialog has the submissions that it started since it was opened, and that have no final state.
const submissionsByDialog = new Map([questionDialog, authorDialog].map((dialog) => [dialog, new Set()]));

// Returns the functions that report on a submission: in dialog, and in the sidebar once that is closed.
function trackSubmission(dialog, kind, text) {
  const [outcome, line, item] = [dialog.querySelector('[role=status]'), createElement('span', { className: 'submission' }), createElement('li')];
  let [state, isDetached, isClosed] = ['saving', false, false];
  const renderItem = () => {
    item.dataset.state = state;
    item.replaceChildren(createElement('strong', {}, `Your ${kind}: `), line);
    if (['saving', 'refused', 'failed', 'unknown', 'superseded'].includes(state)) item.append(createElement('blockquote', { className: 'tip-text' }, text));
    if (state !== 'saving' && state !== 'pending') item.append(createElement('button', { type: 'button', onclick: (event) => isAimedClick(event) && item.remove() }, 'Dismiss'));
  };
  const moveToSidebar = () => {
    isDetached = true;
    renderItem();
    getElement('outcomes').prepend(item);
  };
  const detach = () => {
    isClosed = true;
    moveToSidebar();
  };
  const setState = (latest, explanation, receipt) => {
    [state, line.textContent] = [latest, explanation];
    // A tip can be cancelled only after its amendments.
    if (receipt?.state === 'pending') line.append(trackProgress(receipt));
    if (state !== 'saving' && state !== 'pending') submissionsByDialog.get(dialog).delete(detach);
    if (!isDetached && !line.isConnected && state !== 'accepted' && state !== 'pending') moveToSidebar(); // A later outcome has replaced it.
    if (isDetached) renderItem();
    if (isDetached && state === 'accepted') setTimeout(() => state === 'accepted' && item.remove(), OUTCOME_LIFETIME_MS);
  };
  submissionsByDialog.get(dialog).add(detach);
  outcome.replaceChildren(line);
  outcome.hidden = false;
  return { setState, isInDialog: () => !isClosed };
}

// Shows the lines that the user must save with secret.
function showCounts(container, secret, { linkedCount, lastRevision }) {
  const [suffix, lines] = [secret.slice(-4), `linked_count ${linkedCount} last_revision ${lastRevision}`];
  document.querySelector(`.secret-counts[data-suffix="${suffix}"]`)?.remove();
  const element = createElement('div', { className: 'secret-counts notice' },
    createElement('p', {}, createElement('strong', {}, `Save this after the secret that ends in “${suffix}”, `),
      'and enter it with that secret. It keeps your messages within their limit, and your corrections in order.'),
    createElement('code', {}, lines), ' ',
    createElement('button', { type: 'button', onclick: (event) => isAimedClick(event) && element.remove() }, 'I have saved it'));
  element.dataset.suffix = suffix;
  container.prepend(element);
}

const describeSuccessors = ({ successors }) => (successors
  ? ` Its channel has ended, with ${formatCount(successors.length, 'later tip')}. Close this form to see the text that was not delivered.` : '');

// Shows the text of a tip that has ended with an earlier one of its channel. This may be its only copy.
function showSuccessor(successor) {
  document.querySelector(`.successor[data-id="${successor.id}"]`)?.remove();
  const item = createElement('li', { className: 'successor' },
    createElement('strong', {}, 'Not delivered. '), 'This tip needed the earlier one that you retracted. Send it again if it should be published.',
    createElement('blockquote', { className: 'tip-text' }, ...createPayloadNodes(successor)),
    createElement('button', { type: 'button', onclick: (event) => isAimedClick(event) && item.remove() }, 'Dismiss'));
  item.dataset.id = successor.id;
  getElement('outcomes').prepend(item);
}

function findTextObstacle(field, kind) {
  if (!field.value.trim() && kind !== 'retraction') return 'The text is empty.';
  return encodeText(field.value).length > getMaxSize(field) ? 'The text is too long.' : findDisclosure(field.value);
}

// Resolves to true if the node shows that another amendment outranks the correction with id.
async function isSuperseded(id) {
  for (let count = 0; count < SUPERSESSION_CHECK_COUNT; count++, await sleep(1000)) {
    if (await fetchJSON('GET', `/v1/messages/${id}`).then((entry) => entry.status === 'corrected', () => false)) return true;
  }
  return false;
}

// The number of the latest correction that this page has submitted. That one may supersede the others.
let correctionCount = 0;

// Sends the text of the field with id. counts are those of an author's secret.
async function sendText(dialog, id, { query, secret, passphrase, counts, mustCheckSecret }) {
  const [field, outcome, controls] = [`#${id}`, '[role=status]', 'fieldset'].map((selector) => dialog.querySelector(selector));
  const obstacle = findTextObstacle(field, query.kind);
  if (obstacle) {
    // A repeated key finds the field empty, and must not deny what the first has sent.
    if (field.value || !outcome.querySelector('.submission')) showOutcome(outcome, `Not sent. ${obstacle}`);
    return;
  }
  const [text, isWarned] = [field.value, Boolean(getElement('secret').dataset.isWarned)];
  const { setState, isInDialog } = trackSubmission(dialog, query.kind, text);
  const [hasKeyringEntry, correctionNumber] = [dialog.classList.contains('has-keyring-entry'), query.kind === 'correction' && ++correctionCount];
  controls.disabled = true;
  setState('saving', 'Saving. Keep this page open.');
  outcome.scrollIntoView({ block: 'nearest' });
  let receipt, submission, known, cancelled, wasUnanswered, omitsReason, isTipPublished;
  try {
    known = counts && await mergeCounts(secret, counts);
    // A retraction would publish a tip that has not left. Only a correction or a copy, which another desk may have sent, still needs it.
    if (query.kind === 'retraction') ({ cancelled, wasUnanswered } = await cancelUnsentTip(secret));
    cancelled?.successors?.forEach(showSuccessor);
    // A copy that is only possible gets a retraction without the reason, which would otherwise be published without its tip.
    omitsReason = cancelled && !known.lastRevision && !cancelled.needs_retraction && counts.tipIDs.every((tipID) => tipID === cancelled.id);
    if (omitsReason && !counts.mayHaveCopies) {
      setState('cancelled', `The tip had not left this desk, and is erased. Neither it nor the retraction is sent.${describeSuccessors(cancelled)}`);
      if (isInDialog()) clearField(id);
      return;
    }
    // Sending again after the warning of checkSecret asserts that the tip is public.
    isTipPublished = mustCheckSecret && (counts.isPublished || (isWarned && !cancelled));
    if (mustCheckSecret && !cancelled && !await checkSecret(secret, query.kind, wasUnanswered)) {
      setState('refused', 'Not sent. This computer has no tip with this secret. The tip may be cancelled, or the secret may be mistyped or that of a question. If the tip has been published, send again.');
      return;
    }
    submission = new Submission(omitsReason ? '' : text, {}, { secret, passphrase, query: { ...query, linked_count: known?.linkedCount, last_revision: known?.lastRevision, tip_published: isTipPublished } });
    receipt = await submission.storeTip(() => {});
  } catch (error) {
    setState('refused', `Not sent. ${describeInputError(error, {
      ...(error.message.includes('reserved for a correction') && { budget_exhausted: 'Another answer could reveal your desk. You can still correct and retract the tip.' }),
      not_found: error.message.includes('linked_count') ? 'The tip has left this computer’s log or has not arrived. Enter the secret with the “linked_count” that you saved.'
        : 'This computer does not store the tip or the question.',
    })}`);
    return;
  } finally {
    if (isInDialog()) {
      controls.disabled = false;
      if (receipt?.id && getElement(id)) clearField(id);
      outcome.focus({ preventScroll: true }); // In the field, a repeated Enter would add a line.
    }
  }
  const notes = [
    cancelled ? ` The tip had not left this desk, and is erased.${describeSuccessors(cancelled)}` : receipt.is_tip_unknown && ' Warning: this computer has no tip with this secret. If it is mistyped or that of a question, no tip has changed.',
    query.kind === 'retraction' && text && (omitsReason || (receipt.is_tip_unknown && !isTipPublished))
      && ' The retraction is sent without its reason, because the tip may never have been published.',
    receipt.linked_count && receipt.remaining !== null && query.kind !== 'retraction'
      && ` Answers and corrections are limited to ${formatCount(receipt.remaining, 'further message')}.`,
  ].filter(Boolean).join('');
  const reportPending = (pending) => setState('pending', `Pending. Treecast keeps sending it, even if you close this page.${notes}`, pending);
  reportPending(receipt);
  // Without a receipt, the node may have stored the message, and another desk must not give its numbers to the next one.
  const isUncounted = counts && !receipt.id && receipt.state !== 'cancelled';
  if (counts && (receipt.linked_count || isUncounted)) {
    const latest = await mergeCounts(secret, isUncounted
      ? { linkedCount: known.linkedCount && known.linkedCount + 1, lastRevision: known.lastRevision + (query.kind === 'correction' ? 1 : 0) }
      : { linkedCount: receipt.linked_count, lastRevision: query.kind === 'correction' ? receipt.revision : 0 });
    if (!hasKeyringEntry) showCounts(getElement(isInDialog() ? 'author-counts' : 'secrets'), secret, latest);
    else getElement('secret-export').ontoggle?.();
  }
  if (isInDialog()) dialog.querySelector('.close-dialog').scrollIntoView({ block: 'nearest' });
  submission.waitUntilFinal(receipt, reportPending).then(async (state) => {
    setState(state, textByState[state] + notes);
    if (state === 'accepted' && correctionNumber && await isSuperseded(receipt.id) && correctionNumber === correctionCount) {
      setState(state = 'superseded', 'Published, but readers see another correction, which another desk sent at about the same time. Send yours again if it should win.');
    }
    if (['failed', 'unknown', 'superseded'].includes(state) && isInDialog() && getElement(id)?.value === '') getElement(id).value = text;
  });
}

export function openQuestion(tip) {
  const quotation = getElement('question-tip');
  const showTip = (entry) => quotation.dataset.id === entry.id && quotation.replaceChildren(...createQuotationNodes(entry));
  quotation.dataset.id = tip.id;
  showTip(tip);
  fetchJSON('GET', `/v1/messages/${tip.id}`).then(showTip, () => {}); // An amendment may have arrived since the list was loaded.
  getElement('send-question').onclick = async () => {
    const acceptsAnswer = getElement('accepts-answer').checked;
    if (acceptsAnswer && !getPassphrase() && !findTextObstacle(getElement('question'), 'question') && !await requirePassphrase()) return;
    const query = { kind: 'question', to: tip.id, signed: getElement('is-signed').checked };
    sendText(questionDialog, 'question', { query, passphrase: acceptsAnswer && getPassphrase() });
  };
  getElement('is-signed').checked = false;
  questionDialog.showModal();
  getElement('question').focus();
}

function readSecret(errorPrefix = '') {
  const parsed = parseSecret(getElement('secret').value);
  if (parsed.error) showOutcome(getElement('author-outcome'), errorPrefix + parsed.error);
  return parsed;
}

// Resolves to what the node knows of the tip with secret, or to undefined if the lookup fails.
async function lookUpTip(secret, kind) {
  const options = { timeoutMs: tipCheckTimeoutMsByKind[kind] };
  return fetchJSON('GET', '/v1/status', options)
    .then((status) => fetchJSON('GET', '/v1/replies', { ...options, query: { after: status.end_cursor }, headers: { 'Treecast-Secret': secret } }))
    .then((page) => ({ isUnknown: Boolean(page.is_tip_unknown), payload: page.tip_payload }), () => undefined);
}

// Quotes the tip of the entered secret above its replies and in the confirmation of a retraction. tip is undefined until it is known.
function showAuthorTip(tip) {
  const absence = tip ? 'This computer does not have the text of a tip with this secret.' : 'The tip is not identified yet.';
  getElement('author-tip').replaceChildren(...(tip?.payload ? createPayloadNodes(tip) : []));
  getElement('retraction-tip').replaceChildren(...(tip?.payload ? createPayloadNodes(tip) : [absence]));
}

async function identifyTip() {
  const { secret } = parseSecret(getElement('secret').value);
  const tip = secret && await lookUpTip(secret, 'correction');
  if (tip && parseSecret(getElement('secret').value).secret === secret) showAuthorTip(tip);
}

// Resolves to false, once for each typed secret, if that may be mistyped or its tip cancelled.
// A failed lookup delays no retraction, unless mayBeCancelled.
async function checkSecret(secret, kind, mayBeCancelled) {
  const field = getElement('secret');
  if (field.dataset.isWarned) return true;
  if (!((await lookUpTip(secret, kind))?.isUnknown ?? mayBeCancelled)) return true;
  if (parseSecret(field.value).secret === secret) field.dataset.isWarned = 'true';
  return false;
}

function sendAsAuthor(kind, to) {
  const { secret, isRetracted, ...counts } = readSecret('Not sent. ');
  if (isRetracted && !to) showOutcome(getElement('author-outcome'), 'Not sent. The tip is retracted already.');
  else if (secret) sendText(authorDialog, to ? `answer-${to}` : 'author-text', { secret, counts, query: { kind, to }, mustCheckSecret: !to });
}

export function createReplyElement(reply) {
  const origin = reply.kind === 'answer' ? 'Answer from the sender of this tip'
    : reply.desk_name ? `Question from ${isolateText(reply.desk_name)}, whose name the operator has certified` : 'Question from an unknown member';
  const element = createElement('li', {}, createElement('strong', {}, origin),
    createElement('blockquote', { className: 'tip-text' }, ...createPayloadNodes(reply)));
  element.dataset.kind = reply.kind;
  if (reply.kind === 'answer') {
    const quotation = createElement('blockquote', { className: 'tip-text quotation' }, `ID ${reply.tip_id}`);
    element.firstChild.after(quotation);
    fetchJSON('GET', `/v1/messages/${reply.tip_id}`).then((tip) => quotation.replaceChildren(...createQuotationNodes(tip)), () => {});
  }
  if (reply.accepts_answers) { // An answer has its own field, so that no button can publish it.
    const id = `answer-${reply.id}`;
    element.append(
      createElement('textarea', { id, value: getElement(id)?.value ?? '', rows: 2, dir: 'auto', autocomplete: 'off', ariaLabel: 'Private answer', placeholder: 'A private answer' }),
      createElement('button', { onclick: () => sendAsAuthor('answer', reply.id) }, 'Send the private answer'));
  }
  return element;
}

// The secret whose replies the open dialog lists.
let searchedSecret;

async function findReplies(firstCursor) {
  const [field, { secret }, outcome, replies] = [getElement('secret'), readSecret(), getElement('author-outcome'), []];
  if (!secret) return;
  showText(outcome, 'Searching…');
  const searchText = outcome.firstChild; // Its result must not replace the outcome of a later submission.
  try {
    const { catching_up: isCatchingUp } = await fetchJSON('GET', '/v1/status');
    let [missingUntil, hasTip] = ['', false];
    for (let page = { has_more: true, next_cursor: firstCursor }; page.has_more; replies.push(...page.replies)) {
      page = await fetchJSON('GET', '/v1/replies', { query: { after: page.next_cursor }, headers: { 'Treecast-Secret': secret } });
      if (parseSecret(field.value).secret !== secret) return; // The user has closed the dialog or entered another secret.
      if (page.missing_until > missingUntil) missingUntil = page.missing_until;
      hasTip = !page.is_tip_unknown;
    }
    searchedSecret = secret;
    getElement('replies').replaceChildren(...replies.map(createReplyElement));
    searchText.data = [
      !replies.length && 'This computer stores no reply for it.',
      !replies.length && !hasTip && 'It stores no tip with it either, so check it for a typing error unless it is that of a question.',
      isCatchingUp && 'Treecast is still fetching what it missed, so search again later.',
      missingUntil && `Replies from before ${new Date(missingUntil).toLocaleString()} may be missing here. Another desk may have them.`,
    ].filter(Boolean).join(' ');
    if (searchText.isConnected) showOutcome(outcome, searchText.data);
  } catch (error) {
    searchText.data = describeError(error);
  }
}

// Opens the dialog for the tip of a keyring.
export function openAuthorDialog(entry) {
  getElement('secret').value = formatSecret(entry);
  // The keyring's counts are those of its first scan, and this page may have sent more since.
  getElement('secret-export').ontoggle = async () => {
    const { linkedCount, lastRevision } = await mergeCounts(entry.secret, { linkedCount: entry.linked_count, lastRevision: entry.last_revision });
    const text = formatSecret({ ...entry, linked_count: linkedCount, last_revision: lastRevision });
    getElement('secret-export').querySelector('code').textContent = getElement('secret-export').open ? text : '';
  };
  authorDialog.classList.add('has-keyring-entry');
  showAuthorTip(entry);
  authorDialog.showModal();
  findReplies(entry.replies_cursor);
}

export function startConversations() {
  const showConfirmation = (isShown) => { [getElement('retract').hidden, getElement('retraction-confirmation').hidden] = [isShown, !isShown]; };
  getElement('use-secret').onclick = () => authorDialog.showModal();
  getElement('secret-form').onsubmit = (event) => {
    event.preventDefault();
    findReplies();
  };
  getElement('correct').onclick = () => sendAsAuthor('correction');
  getElement('retract').onclick = () => {
    showConfirmation(true);
    if (!getElement('author-tip').hasChildNodes()) identifyTip();
    getElement('retraction-confirmation').scrollIntoView({ block: 'nearest' });
  };
  getElement('confirm-retraction').onclick = (event) => {
    if (!isAimedClick(event)) return;
    showConfirmation(false);
    sendAsAuthor('retraction');
  };
  const hasDraft = (dialog) => [...dialog.querySelectorAll('textarea:enabled')].some((field) => field.value);
  for (const dialog of [questionDialog, authorDialog]) {
    dialog.oninput = ({ target }) => {
      if (target.matches('textarea')) renderTextNote(target);
      if (target.id !== 'secret') return;
      delete target.dataset.isWarned;
      const { secret, isForQuestion } = parseSecret(target.value);
      if (secret !== searchedSecret) getElement('replies').replaceChildren();
      dialog.classList.toggle('is-for-question', Boolean(isForQuestion));
      showAuthorTip(undefined);
      identifyTip();
      showConfirmation(false);
    };
    dialog.onkeydown = (event) => {
      if (event.key !== 'Escape' || event.isComposing || !hasDraft(dialog)) return;
      event.preventDefault();
      showOutcome(dialog.querySelector('[role=status]'), 'The form has a text. “Close” discards it.');
    };
    // The close event comes a frame later, when the user may be aiming at the sidebar or have opened the dialog again.
    dialog.onclose = () => { if (!dialog.open) closeDialog(); };
    const closeDialog = dialog.oncancel = dialog.querySelector('.close-dialog').onclick = () => {
      dialog.close();
      const isSaving = dialog.querySelector('fieldset').disabled;
      submissionsByDialog.get(dialog).forEach((detach) => detach());
      submissionsByDialog.get(dialog).clear();
      dialog.querySelector('fieldset').disabled = false;
      dialog.querySelectorAll('textarea, #secret').forEach((field) => clearField(field.id));
      showText(dialog.querySelector('[role=status]'), '');
      showConfirmation(false);
      getElement('replies').replaceChildren();
      searchedSecret = undefined;
      dialog.classList.remove('has-keyring-entry', 'is-for-question');
      Object.assign(getElement('secret-export'), { open: false, ontoggle: null });
      getElement('secret-export').querySelector('code').textContent = '';
      showAuthorTip(undefined);
      const unsaved = dialog.querySelectorAll('.secret-counts');
      getElement('secrets').prepend(...unsaved);
      if (unsaved.length || isSaving || document.querySelector('.successor')) showPane('sidebar');
      unsaved[0]?.scrollIntoView({ block: 'center' });
    };
  }
  addEventListener('beforeunload', (event) => {
    const hasUnsaved = document.querySelector('.successor, .secret-counts, fieldset:disabled, #outcomes [data-state=saving]');
    if (hasUnsaved || hasDraft(questionDialog) || hasDraft(authorDialog)) event.preventDefault();
  });
}
