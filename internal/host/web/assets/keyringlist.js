// Lists the tips and questions of the open keyring, and announces their new replies.

import { fetchJSON, sleep } from './api.js';
import { createPayloadNodes, createReplyElement, openAuthorDialog } from './conversation.js';
import { createElement, formatCount, getElement, showText } from './dom.js';
import { describeError } from './errors.js';
import { SCAN_TIMEOUT_MS, addKeyringListener, getPassphrase, requirePassphrase, setPassphrase } from './keyring.js';
import { notifyUser } from './notifications.js';
import { decodePayload, revealText } from './text.js';

const POLL_INTERVAL_MS = 3000;

const [dialog, list, note] = ['keyring-dialog', 'keyring-entries', 'keyring-note'].map(getElement);

// The open keyring: its cursor, and for each secret the entry, its replies by ID, and their cursor. Which replies are
// new is known only from the first complete scan on, because a stored count would show the keyring.
let keyring;

async function fetchEntries(scanned) {
  const pending = new Set([...scanned.threads.keys()].filter((secret) => scanned.threads.get(secret).entry.pending));
  for (let page = { has_more: true }; page.has_more; scanned.cursor = page.next_cursor) {
    page = await fetchJSON('GET', '/v1/keyring', { query: { after: scanned.cursor }, headers: { 'Treecast-Passphrase': scanned.passphrase }, ...scanned.options });
    for (const entry of page.entries) {
      const thread = scanned.threads.get(entry.secret) ?? { entry, replies: new Map(), newCount: 0 };
      if (entry.id && !entry.pending) thread.entry = entry;
      scanned.threads.set(entry.secret, thread);
      pending.delete(entry.secret);
    }
  }
  pending.forEach((secret) => scanned.threads.delete(secret)); // These are cancelled.
}

async function fetchReplies(scanned, thread) {
  const { secret, replies_cursor: firstCursor, author_key: authorKey, pending } = thread.entry;
  for (let page = { has_more: !pending }; page.has_more; thread.cursor = page.next_cursor) {
    page = await fetchJSON('GET', '/v1/replies', { query: { after: thread.cursor ?? firstCursor }, headers: { 'Treecast-Secret': secret }, ...scanned.options });
    if (page.missing_until > scanned.missingUntil) scanned.missingUntil = page.missing_until;
    for (const reply of page.replies.filter(({ id }) => !thread.replies.has(id))) {
      thread.replies.set(reply.id, reply);
      if (!scanned.isComplete) continue;
      thread.newCount++;
      notifyUser({ count: 1, title: `New ${reply.kind}`, text: revealText(decodePayload(reply.payload).text.slice(0, 200)), onclick: openKeyringList });
    }
  }
  if (authorKey && dialog.open) thread.entry.status = (await fetchJSON('GET', `/v1/authors/${authorKey}`, scanned.options)).status;
}

// The button outlasts every change, because its user may have focused or be pressing it.
function renderTip(thread) {
  const { entry, replies, newCount, element } = thread;
  const openTip = () => {
    thread.newCount = 0;
    renderList();
    openAuthorDialog(thread.entry);
  };
  if (!element.hasChildNodes()) {
    element.append(createElement('strong'), createElement('blockquote', { className: 'tip-text quotation' }),
      createElement('div', { className: 'row' }, createElement('button', { className: 'open-tip', onclick: openTip }, 'Answer, correct or retract…'), createElement('span')));
  }
  const [heading, quotation, row] = element.children;
  showText(heading, `Your tip${formatTime(entry)}${entry.pending ? ', not delivered yet' : entry.status ? `, ${entry.status}` : ''}`);
  quotation.replaceChildren(...(entry.id ? createPayloadNodes(entry) : ['This computer no longer has its text.']));
  showText(row.lastChild, `${formatCount(replies.size, 'question')}${newCount ? `, ${newCount} new` : ''}`);
}

const formatTime = (entry) => (entry.received_at ? ` of ${new Date(entry.received_at).toLocaleString()}` : '');

const renderQuestion = ({ entry, replies, newCount, element }) => element.replaceChildren(
  createElement('strong', {}, `Your question${formatTime(entry)}${!replies.size ? ', not answered yet' : newCount ? `, ${formatCount(newCount, 'new answer')}` : ''}`),
  createElement('ul', {}, ...[...replies.values()].map(createReplyElement)));

function renderList() {
  const threads = [...keyring?.threads.values() ?? []];
  const newCount = threads.reduce((sum, thread) => sum + thread.newCount, 0);
  showText(getElement('reply-count'), newCount ? ` ${newCount} new` : '');
  const elements = !dialog.open ? [] : threads.map((thread) => {
    const version = JSON.stringify([thread.entry, thread.replies.size, thread.newCount]);
    thread.element ??= createElement('li');
    if (thread.version !== version) (thread.entry.kind === 'tip' ? renderTip : renderQuestion)(thread);
    thread.version = version;
    return thread.element;
  });
  [...list.children].filter((element) => !elements.includes(element)).forEach((element) => element.remove());
  elements.filter((element) => !element.isConnected).forEach((element) => list.prepend(element));
}

async function followKeyring(scanned) {
  for (; keyring === scanned; await sleep(POLL_INTERVAL_MS)) {
    let text;
    try {
      await fetchEntries(scanned);
      if (keyring === scanned) renderList();
      for (const thread of scanned.threads.values()) await fetchReplies(scanned, thread);
      const { catching_up: isCatchingUp } = await fetchJSON('GET', '/v1/status', scanned.options);
      scanned.isComplete = true;
      text = [
        !scanned.threads.size && 'This computer stores no tip or question of this keyring.',
        isCatchingUp && 'Treecast is still fetching what it missed.',
        scanned.missingUntil && `Replies from before ${new Date(scanned.missingUntil).toLocaleString()} may be missing here.`,
      ].filter(Boolean).join(' ');
    } catch (error) {
      if (error.code === 'unknown_cursor') [scanned, ...scanned.threads.values()].forEach((reader) => delete reader.cursor); // The log is new.
      text = describeError(error);
    }
    if (keyring !== scanned) return;
    showText(note, text);
    renderList();
  }
}

function handleKeyringChange() {
  keyring?.controller.abort();
  const [passphrase, controller] = [getPassphrase(), new AbortController()];
  keyring = passphrase && { passphrase, controller, options: { signal: controller.signal, timeoutMs: SCAN_TIMEOUT_MS }, threads: new Map(), missingUntil: '' };
  showText(note, 'Searching…');
  renderList();
  if (keyring) followKeyring(keyring);
}

async function openKeyringList() {
  if (!await requirePassphrase() || dialog.open) return;
  dialog.showModal();
  renderList();
}

export function startKeyringList() {
  addKeyringListener(handleKeyringChange);
  getElement('show-replies').onclick = getElement('show-keyring').onclick = openKeyringList;
  getElement('close-keyring').onclick = () => dialog.close();
  getElement('lock-keyring').onclick = () => {
    setPassphrase(undefined);
    dialog.close();
  };
  dialog.onclose = () => {
    for (const thread of keyring?.threads.values() ?? []) if (thread.entry.kind === 'question') thread.newCount = 0;
    renderList();
  };
}
