// Pairs and unpairs a browser that has the page from the HTTPS listener.

import { fetchJSON } from './api.js';
import { createElement, getElement, showPane, showText } from './dom.js';
import { describeInputError } from './errors.js';
import { eraseDeviceData, fetchDirectly, hasDeviceToken, isServed, startServiceWorker, storeDeviceToken } from './served.js';

const PAIRING_FRAGMENT = '#pair=';
const PAIRING_TIMEOUT_MS = 30_000;

async function redeemLink(link) {
  const code = link.trim().split(PAIRING_FRAGMENT).at(-1);
  if (!/^\w+$/.test(code)) throw new Error('this is not a pairing link');
  const { body } = await fetchDirectly({ method: 'POST', target: '/v1/devices', token: code }, AbortSignal.timeout(PAIRING_TIMEOUT_MS));
  if (!body.token) throw new Error(body.message);
  storeDeviceToken(body.token);
}

// The user must confirm, because a link's preview would otherwise use its code.
function showPairingForm(link) {
  const field = createElement('input', { id: 'pairing-link', ariaLabel: 'Pairing link', placeholder: 'Pairing link', autocomplete: 'off', value: link, hidden: Boolean(link) });
  const failure = createElement('p', { id: 'pairing-error', className: 'is-error', role: 'alert', hidden: true });
  const button = createElement('button', { id: 'pair', className: 'primary' }, 'Pair');
  const instruction = link ? 'This browser will stay signed in until it is unpaired or revoked.' : 'Run “treecast device pair NAME” at the desk. Scan its code, or paste its link here.';
  const form = createElement('form', { id: 'pairing', className: 'panel', autocomplete: 'off' },
    createElement('h2', {}, 'Pair this device'), createElement('p', {}, instruction), field, failure, createElement('p', {}, button));
  getElement('signed-out').after(form);
  showText(getElement('health'), 'Not paired');
  return new Promise((resolve) => {
    form.onsubmit = async (event) => {
      event.preventDefault();
      button.disabled = true; // A second use of the code would revoke the device.
      try {
        await redeemLink(field.value);
        form.remove();
        resolve();
      } catch (error) {
        showText(failure, `The device is not paired: ${error.message}.`);
        [field.value, field.hidden, button.disabled] = ['', false, false];
      }
    };
  });
}

function addDevicePanel() {
  const failure = createElement('p', { className: 'is-error', role: 'alert', hidden: true });
  const unpair = async () => {
    try {
      await fetchJSON('DELETE', '/v1/devices');
      eraseDeviceData();
      location.reload();
    } catch (error) {
      showText(failure, `The device may still be paired. ${describeInputError(error)}`);
    }
  };
  getElement('sidebar').append(createElement('details', { id: 'device', className: 'panel' }, createElement('summary', {}, 'This device'),
    createElement('p', { id: 'device-rights', className: 'hint' }), createElement('button', { id: 'unpair', onclick: unpair }, 'Unpair'), failure));
}

// Resolves once the page has a credential.
export async function waitForPairing() {
  if (!isServed) return;
  const link = location.hash.startsWith(PAIRING_FRAGMENT) ? location.hash : '';
  if (link) history.replaceState(null, '', '/');
  addEventListener('popstate', (event) => { // A link that opens in this tab does not load the page again.
    if (!location.hash.startsWith(PAIRING_FRAGMENT)) return;
    event.stopImmediatePropagation();
    location.reload();
  });
  if (link || !hasDeviceToken()) await showPairingForm(link);
  getElement('signed-out').lastElementChild.textContent = 'To pair this device again, run “treecast device pair NAME” at the desk.';
  addDevicePanel();
  startServiceWorker();
}

// Hides the controls that a device's scopes do not allow. status is undefined if the node does not answer.
export function renderScopes(status) {
  const { dataset } = document.body;
  if (!isServed || !status?.scopes || dataset.scopes) return;
  dataset.scopes = status.scopes.join(' ');
  const canSend = status.scopes.includes('send');
  if (!canSend) dataset.sidebarLabel = 'Settings';
  showPane(dataset.pane);
  showText(getElement('device-rights'), `It may: ${status.scopes.join(', ')}. The desk sees what you read and search for${canSend ? ', and knows that you have sent a tip' : ''}.`);
}
