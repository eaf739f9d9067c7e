// A phone shows notifications only through a service worker. This one handles no request, stores nothing and has no token.

addEventListener('install', () => skipWaiting());

async function showInbox() {
  const [page] = await clients.matchAll({ type: 'window', includeUncontrolled: true });
  page?.postMessage('notificationclick');
  await (page ? page.focus() : clients.openWindow('/'));
}

addEventListener('notificationclick', (event) => {
  event.notification.close();
  event.waitUntil(showInbox());
});
