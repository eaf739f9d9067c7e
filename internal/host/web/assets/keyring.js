// Opens and locks the keyring. Its passphrase exists only in this page's memory.

import { fetchJSON } from './api.js';
import { getElement, resetField, showText } from './dom.js';
import { describeError, describeInputError } from './errors.js';

// The node's scan at a start delays the first page.
export const SCAN_TIMEOUT_MS = 60_000;

const [dialog, outcome] = ['unlock-dialog', 'unlock-outcome'].map(getElement);
const listeners = [];
let passphrase;
// It ends the wait of requirePassphrase.
let resolveRequest;

const normalizeWords = (text) => text.toLowerCase().replace(/\P{L}+/gu, ' ').trim();

export const getPassphrase = () => passphrase;

export const containsPassphrase = (text) => Boolean(passphrase) && normalizeWords(text).includes(passphrase);

// listener is called when the keyring is opened or locked.
export const addKeyringListener = (listener) => listeners.push(listener);

export function setPassphrase(latest) {
  passphrase = latest;
  listeners.forEach((listener) => listener());
}

// Resolves to the passphrase, or to undefined if the user does not enter one.
export async function requirePassphrase() {
  if (passphrase || dialog.open) return passphrase;
  dialog.showModal();
  getElement('passphrase').focus();
  await new Promise((resolve) => { resolveRequest = resolve; });
  return passphrase;
}

function closeDialog() {
  dialog.close();
  resetField('passphrase');
  showText(getElement('new-passphrase'), '');
  showText(outcome, '');
  resolveRequest();
}

async function unlockKeyring() {
  const typed = normalizeWords(getElement('passphrase').value);
  if (/[^a-z ]/.test(typed)) return showText(outcome, 'The passphrase has only the letters a to z.');
  showText(outcome, 'Opening…');
  try {
    const { end_cursor: after } = await fetchJSON('GET', '/v1/status');
    await fetchJSON('GET', '/v1/keyring', { query: { after }, headers: { 'Treecast-Passphrase': typed }, timeoutMs: SCAN_TIMEOUT_MS });
    if (!dialog.open) return;
    setPassphrase(typed);
    closeDialog();
  } catch (error) {
    showText(outcome, describeInputError(error));
  }
}

async function createKeyring() {
  try {
    const created = await fetchJSON('POST', '/v1/passphrases');
    if (!dialog.open || getElement('new-passphrase').textContent) return; // The user may be writing the first one down.
    showText(getElement('new-passphrase'), created.passphrase);
    getElement('passphrase').focus();
  } catch (error) {
    showText(outcome, describeError(error));
  }
}

export function startKeyring() {
  dialog.querySelector('form').onsubmit = (event) => {
    event.preventDefault();
    unlockKeyring();
  };
  getElement('create-keyring').onclick = createKeyring;
  getElement('cancel-unlock').onclick = dialog.oncancel = closeDialog;
  // The close event comes a frame later, when the dialog may be open again.
  dialog.onclose = () => { if (!dialog.open) closeDialog(); };
}
