// Asks the sender before a desk that cannot hide them stores a message. An answer applies to one message.

import { APIError } from './api.js';
import { createElement, getElement } from './dom.js';
import { listExposureTexts } from './health.js';
import { isAimedClick } from './pointer.js';

const dialog = getElement('consent-dialog');

// Resolves once the sender has accepted the exposure that status warns of. Otherwise it rejects as the node would.
export function requireConsent(status) {
  return new Promise((resolve, reject) => {
    const refuse = () => reject(new APIError({ error: 'consent_required', message: 'the sender has not consented' }));
    if (dialog.open) return refuse(); // It asks about another message.
    const close = (settle) => {
      dialog.close();
      settle();
    };
    getElement('consent-causes').replaceChildren(...listExposureTexts(status).map((text) => createElement('p', { className: 'notice' }, text)));
    getElement('give-consent').onclick = (event) => isAimedClick(event) && close(resolve);
    getElement('refuse-consent').onclick = () => close(refuse);
    dialog.onclose = () => dialog.open || refuse();
    dialog.showModal();
  });
}
