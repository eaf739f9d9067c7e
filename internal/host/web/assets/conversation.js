// Questions, answers, corrections and retractions. A secret exists only in this page's memory, until its user dismisses it.

import { fetchJSON } from './api.js';
import { createElement, formatCount, getElement, isolateText, resetField, showPane, showText } from './dom.js';
import { describeError, describeInputError } from './errors.js';
import { Submission } from './submission.js';
import { SECRET_PATTERN, SECRET_PREFIX, countInvisibleCharacters, createTextNodes, decodePayload, findDisclosure } from './text.js';

const [questionDialog, authorDialog] = ['question-dialog', 'author-dialog'].map(getElement);

// Shows a new secret in container, and returns it with a function that erases it.
export function showNewSecret(container, description) {
  const secret = SECRET_PREFIX + [...crypto.getRandomValues(new Uint8Array(32))].map((byte) => byte.toString(16).padStart(2, '0')).join('');
  const copySecret = ({ target }) => navigator.clipboard.writeText(secret).then(() => showText(target, 'Copied'), () => showText(target, 'Not copied: select it'));
  const element = createElement('div', { className: 'secret notice' },
    createElement('p', {}, createElement('strong', {}, 'Save this secret. '), `It is the only copy. ${description}`),
    createElement('code', {}, secret),
    createElement('div', { className: 'row' },
      createElement('button', { type: 'button', onclick: copySecret }, 'Copy'),
      createElement('button', { type: 'button', onclick: () => element.remove() }, 'I have saved it')));
  container.prepend(element);
  element.scrollIntoView({ block: 'center' });
  return { secret, eraseSecret: () => element.remove() };
}

const textByState = {
  accepted: 'Accepted. The network has it.',
  cancelled: 'It was cancelled.',
  failed: 'Treecast could not confirm delivery.',
  unknown: 'It may or may not have been sent.',
};

function showOutcome(element, text) {
  showText(element, text);
  element.scrollIntoView({ block: 'nearest' });
}

const createPayloadNodes = ({ payload }) => createTextNodes(decodePayload(payload).text);

const createQuotationNodes = (tip) => [createElement('strong', {}, tip.status ? `Later ${tip.status}: ` : ''), ...createPayloadNodes(tip)];

// Sends the text of the field with id, and returns false if nothing was or will be stored.
async function sendText(dialog, id, options) {
  const [{ value: text }, outcome, controls] = [`#${id}`, '[role=status]', 'fieldset'].map((selector) => dialog.querySelector(selector));
  const refuseText = (reason) => { showOutcome(outcome, `Not sent. ${reason}`); return false; };
  if (!text.trim() && options.query.kind !== 'retraction') return refuseText('The text is empty.');
  const disclosure = findDisclosure(text);
  if (disclosure) return refuseText(disclosure);
  if (countInvisibleCharacters(text)) return refuseText('The text has invisible characters, which can identify the copy of a document. Retype pasted text.');
  controls.disabled = true;
  showOutcome(outcome, 'Saving. Keep this page open.');
  try {
    const submission = new Submission(text, {}, options);
    const receipt = await submission.storeTip(() => {});
    if (receipt.id) resetField(id);
    const pendingText = document.createTextNode('Pending. Treecast keeps sending it, even if you close this page.');
    outcome.replaceChildren(pendingText);
    dialog.querySelector('.close-dialog').scrollIntoView({ block: 'nearest' });
    const budgetNote = receipt.linked_count && receipt.remaining !== null
      ? ` Answers and corrections are limited to ${formatCount(receipt.remaining, 'further message')}.` : '';
    submission.waitUntilFinal(receipt, () => {}).then((state) => { pendingText.data = textByState[state] + budgetNote; });
    return true;
  } catch (error) {
    return refuseText(describeInputError(error, { not_found: 'This computer does not store the tip or the question.' }));
  } finally {
    controls.disabled = false;
  }
}

export function openQuestion(tip) {
  getElement('question-tip').replaceChildren(...createQuotationNodes(tip));
  getElement('send-question').onclick = async () => {
    const created = getElement('accepts-answer').checked
      ? showNewSecret(getElement('question-secrets'), 'Enter it under “Use a secret” to read the answer.') : undefined;
    const query = { kind: 'question', to: tip.id, signed: getElement('is-signed').checked };
    if (!await sendText(questionDialog, 'question', { query, secret: created?.secret })) created?.eraseSecret();
  };
  questionDialog.showModal();
  getElement('question').focus();
}

// The field may have the whole content of a secret file.
function readSecret() {
  const { value } = getElement('secret');
  const secret = value.match(SECRET_PATTERN)?.[0];
  if (!secret) showOutcome(getElement('author-outcome'), `Enter a secret. It starts with “${SECRET_PREFIX}”.`);
  const readMaximum = (pattern) => Math.max(0, ...[...value.matchAll(pattern)].map((match) => match[1]));
  return { secret, linkedCount: readMaximum(/linked_count (\d+)/g), lastRevision: readMaximum(/last_revision (\d+)/g) };
}

function sendAsAuthor(kind, to) {
  const { secret, linkedCount, lastRevision } = readSecret();
  if (secret) sendText(authorDialog, to ? `answer-${to}` : 'author-text', { secret, query: { kind, to, linked_count: linkedCount, last_revision: lastRevision } });
}

function createReplyElement(reply) {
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

async function findReplies() {
  const [field, { secret }, outcome, replies] = [getElement('secret'), readSecret(), getElement('author-outcome'), []];
  if (!secret) return;
  showText(outcome, 'Searching…');
  const searchText = outcome.firstChild; // Its result must not replace the outcome of a later submission.
  try {
    const { catching_up: isCatchingUp } = await fetchJSON('GET', '/v1/status');
    let missingUntil = '';
    for (let page = { has_more: true }; page.has_more; replies.push(...page.replies)) {
      page = await fetchJSON('GET', '/v1/replies', { query: { after: page.next_cursor }, headers: { 'Treecast-Secret': secret } });
      if (!field.value.includes(secret)) return; // The user has closed the dialog or entered another secret.
      if (page.missing_until > missingUntil) missingUntil = page.missing_until;
    }
    getElement('replies').replaceChildren(...replies.map(createReplyElement));
    searchText.data = [
      !replies.length && 'This computer stores no reply for this secret.',
      isCatchingUp && 'Treecast is still fetching what it missed, so search again later.',
      missingUntil && `Replies from before ${new Date(missingUntil).toLocaleString()} may be missing here. Another desk may have them.`,
    ].filter(Boolean).join(' ');
    showOutcome(outcome, outcome.textContent);
  } catch (error) {
    searchText.data = describeError(error);
  }
}

export function startConversations() {
  const showConfirmation = (isShown) => { [getElement('retract').hidden, getElement('retraction-confirmation').hidden] = [isShown, !isShown]; };
  getElement('use-secret').onclick = getElement('show-replies').onclick = () => authorDialog.showModal();
  getElement('secret-form').onsubmit = (event) => {
    event.preventDefault();
    findReplies();
  };
  getElement('correct').onclick = () => sendAsAuthor('correction');
  getElement('retract').onclick = () => {
    showConfirmation(true);
    getElement('retraction-confirmation').scrollIntoView({ block: 'nearest' });
  };
  getElement('confirm-retraction').onclick = () => {
    showConfirmation(false);
    sendAsAuthor('retraction');
  };
  authorDialog.oninput = (event) => { if (event.target.id === 'secret') getElement('replies').replaceChildren(); };
  for (const dialog of [questionDialog, authorDialog]) {
    dialog.querySelector('.close-dialog').onclick = () => dialog.close();
    dialog.onclose = () => {
      dialog.querySelectorAll('textarea, #secret').forEach((field) => resetField(field.id));
      showText(dialog.querySelector('[role=status]'), '');
      showConfirmation(false);
      getElement('replies').replaceChildren();
      const unsaved = dialog.querySelectorAll('.secret');
      getElement('secrets').prepend(...unsaved);
      if (unsaved.length) showPane('sidebar');
      unsaved[0]?.scrollIntoView({ block: 'center' });
    };
  }
  addEventListener('beforeunload', (event) => document.querySelector('.secret') && event.preventDefault());
}
