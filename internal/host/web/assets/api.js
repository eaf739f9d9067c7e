// Calls the node's HTTP API. A cookie would also reach other ports of this host, so
// the session token is sent as a header.

const SESSION_KEY = 'session';
const REQUEST_TIMEOUT_MS = 10_000;
// A login cannot be repeated.
const LOGIN_TIMEOUT_MS = 120_000;
const RETRY_INTERVAL_MS = 1000;
const POLL_INTERVAL_MS = 500;
const POLL_LIMIT = 500;
// A node that waits for its key answers every read with one of these, until it has joined.
const WAITING_CODES = ['busy', 'revoked'];

// The browser would list each request's address, with the IDs of sent tips and the names of channels.
performance.setResourceTimingBufferSize(0);

// APIError is the node's decision about a request. Any other error means that the
// node did not answer.
export class APIError extends Error {
  constructor(body, response) {
    super(body.message);
    this.code = body.error;
    this.retryAfterSeconds = Number(response.headers.get('Retry-After'));
  }
}

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// Once another program has answered, the browser may reuse its connections, on which it can forward the node's proofs.
let impostorError;

// Any program can bind the node's port while the node is down. This throws unless the listener can derive the session's token.
async function verifyNode(token, signal) {
  const [nonce, encoder] = [crypto.randomUUID(), new TextEncoder()];
  const headers = { 'Treecast-Challenge': `${nonce} ${token.split('.', 2).join('.')}` };
  const response = await fetch('/assets/icon.svg', { headers, signal, cache: 'no-store' });
  const [, uptime, mac] = response.headers.get('Treecast-Proof')?.match(/^(\d+)\.([0-9a-f]{64})$/) ?? [];
  if (!mac) {
    const message = 'another program has answered at Treecast’s address; quit the browser before you open the inbox again';
    impostorError = Object.assign(new APIError({ error: 'unauthorized', message }, response), { isImpostor: true });
  }
  const key = await crypto.subtle.importKey('raw', encoder.encode(token), { name: 'HMAC', hash: 'SHA-256' }, false, ['verify']);
  const macBytes = Uint8Array.from(mac?.match(/../g) ?? [], (digits) => parseInt(digits, 16));
  if (!await crypto.subtle.verify('HMAC', key, macBytes, encoder.encode(`treecast node proof ${uptime} ${nonce}`))) {
    impostorError ??= new APIError({ error: 'unauthorized', message: 'the listener does not know its login' }, response);
  }
  if (impostorError) {
    sessionStorage.removeItem(SESSION_KEY);
    throw impostorError;
  }
  await response.arrayBuffer();
  if (uptime === '0') throw new Error('the node is stopping');
}

// Every request is short and has a timeout, because a browser allows six connections per host across all tabs.
export async function fetchJSON(method, path, { query = {}, headers, body, loginCode, timeoutMs = REQUEST_TIMEOUT_MS, signal: callerSignal } = {}) {
  const controller = new AbortController();
  const { signal } = controller;
  callerSignal?.throwIfAborted();
  callerSignal?.addEventListener('abort', () => controller.abort(), { signal });
  const timer = setTimeout(() => controller.abort(new Error('Treecast did not answer')), timeoutMs);
  try {
    const token = loginCode ?? sessionStorage.getItem(SESSION_KEY) ?? 'none';
    if (!loginCode) await verifyNode(token, signal);
    if (impostorError) throw impostorError;
    const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
    const response = await fetch(`${path}?${parameters}`, {
      method, body, signal, cache: 'no-store', headers: { ...headers, Authorization: `Bearer ${token}` },
    });
    const result = await response.json();
    if (response.ok) return result;
    throw result.error === 'unavailable' || !result.error ? new Error(result.message) : new APIError(result, response);
  } finally {
    clearTimeout(timer);
    controller.abort(); // This removes the listener.
  }
}

// Repeats a GET until the node has a result or a lasting refusal, or signal is aborted.
export async function fetchUntilAnswered(path, query, signal) {
  for (let timeoutMs = REQUEST_TIMEOUT_MS; ; await sleep(RETRY_INTERVAL_MS)) {
    const startTime = performance.now();
    try {
      const result = await fetchJSON('GET', path, { query, signal, timeoutMs });
      signal?.throwIfAborted();
      return result;
    } catch (error) {
      if ((error instanceof APIError && !WAITING_CODES.includes(error.code)) || signal?.aborted) throw error;
    }
    timeoutMs += performance.now() - startTime > timeoutMs / 2 ? timeoutMs : 0; // A slow disk or tunnel needs longer.
  }
}

// A node that waits for its new key has a status, but no log yet.
export async function fetchEndCursor(signal) {
  for (; ; await sleep(RETRY_INTERVAL_MS)) {
    const cursor = (await fetchUntilAnswered('/v1/status', {}, signal)).end_cursor;
    if (cursor) return cursor;
  }
}

// Calls handleEntry for each entry after the cursor, for as long as shouldContinue resolves to true.
export async function pollEntries(cursor, { query, signal, shouldContinue = () => true }, handleEntry) {
  while (await shouldContinue()) {
    const page = await fetchUntilAnswered('/v1/messages', { limit: POLL_LIMIT, ...query, after: cursor }, signal);
    cursor = page.next_cursor;
    page.messages.forEach(handleEntry);
    if (page.messages.length < POLL_LIMIT) await sleep(POLL_INTERVAL_MS);
  }
}

// Exchanges the login code in the address, if there is one, for a session token.
export async function logIn() {
  const loginCode = new URLSearchParams(location.hash.slice(1)).get('login');
  if (!loginCode) return;
  history.replaceState(null, '', '/');
  sessionStorage.setItem(SESSION_KEY, (await fetchJSON('POST', '/v1/sessions', { loginCode, timeoutMs: LOGIN_TIMEOUT_MS })).token);
}
