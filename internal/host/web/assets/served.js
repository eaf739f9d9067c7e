// What differs if the page comes from the HTTPS listener instead of a file: TLS replaces the envelopes, and the browser stores a device's token.

import { accessStorage } from './dom.js';

const TOKEN_KEY = 'device-token';

export const isServed = !document.getElementById('standalone');

// An open tab keeps its token, so that it never gets the rights of a later pairing.
let deviceToken = isServed ? accessStorage(() => localStorage.getItem(TOKEN_KEY)) : undefined;
let registration;
let lastNotification;

export const hasDeviceToken = () => Boolean(deviceToken);

export function storeDeviceToken(token) {
  deviceToken = token;
  accessStorage(() => localStorage.setItem(TOKEN_KEY, token));
}

// Erases all that the browser stores, unless another tab has paired again.
export function eraseDeviceData() {
  accessStorage(() => localStorage.getItem(TOKEN_KEY) === deviceToken && localStorage.clear());
  registration?.unregister();
}

// Resolves to the node's response, and rejects for any other, such as a proxy's.
export async function fetchDirectly({ method, target, headers, body, token = deviceToken }, signal) {
  const response = await fetch(target, { method, body, signal, headers: { ...headers, Authorization: `Bearer ${token}` }, cache: 'no-store', redirect: 'error' });
  const result = await response.json().catch(() => Promise.reject(new Error('Treecast did not answer')));
  return { status: response.status, retryAfter: response.headers.get('Retry-After'), body: result };
}

// It fails without effect in a browser that does not trust the certificate.
export async function startServiceWorker() {
  const createScriptURL = () => '/serviceworker.js';
  const scriptURL = (globalThis.trustedTypes?.createPolicy('service-worker', { createScriptURL }) ?? { createScriptURL }).createScriptURL('');
  try {
    await navigator.serviceWorker.register(scriptURL);
    navigator.serviceWorker.onmessage = () => lastNotification?.dispatchEvent(new Event('click'));
    registration = await navigator.serviceWorker.ready;
  } catch {
    registration = undefined;
  }
}

// Returns an object with the click event and the method close of a Notification, or undefined without a service worker.
export function showWorkerNotification(title, options) {
  if (!registration) return undefined;
  const shown = registration.showNotification(title, options).catch(() => {});
  const close = () => shown.then(() => registration.getNotifications()).then((notifications) => notifications.forEach((notification) => notification.close()));
  lastNotification = Object.assign(new EventTarget(), { close });
  return lastNotification;
}
