// Calls the node's HTTP API.

import { sealRequest } from './envelope.js';
import { fetchDirectly, isServed } from './served.js';

const REQUEST_TIMEOUT_MS = 10_000;
const RETRY_INTERVAL_MS = 1000;
const POLL_INTERVAL_MS = 500;
const POLL_LIMIT = 500;
// A node that waits for its key answers every read with one of these, until it has joined.
const WAITING_CODES = ['busy', 'revoked'];

// "treecast inbox" has written apiUrl and session into the page's file.
const standalone = { ...document.getElementById('standalone')?.dataset };
document.getElementById('standalone')?.remove();

// The browser would list each request's address, with the IDs of sent tips and the names of channels.
performance.setResourceTimingBufferSize(0);

// APIError is the node's decision about a request. Any other error means that the
// node did not answer.
export class APIError extends Error {
  constructor(body, retryAfter) {
    super(body.message);
    this.code = body.error;
    this.retryAfterSeconds = Number(retryAfter);
  }
}

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// The reason why this tab has signed out. It says nothing about a request, which the listener may have forwarded.
let signOutError;

function signOut(isImpostor) {
  const message = isImpostor
    ? 'another program has answered at Treecast’s address; quit the browser before you open the inbox again' : 'the listener does not know its login';
  signOutError ??= Object.assign(new APIError({ error: 'unauthorized', message }), { isImpostor, isUnverified: true });
}

function getResult({ status, retryAfter, body }) {
  if (status < 300) return body;
  const isUnavailable = body.error === 'unavailable';
  throw isUnavailable || !body.error ? Object.assign(new Error(body.message), { isUnavailable }) : new APIError(body, retryAfter);
}

// Every request is short and has a timeout, because a browser allows six connections per host across all tabs.
export async function fetchJSON(method, path, { query = {}, headers, body, timeoutMs = REQUEST_TIMEOUT_MS, signal: callerSignal } = {}) {
  const controller = new AbortController();
  const { signal } = controller;
  callerSignal?.throwIfAborted();
  if (signOutError) throw signOutError;
  callerSignal?.addEventListener('abort', () => controller.abort(), { signal });
  const timer = setTimeout(() => controller.abort(new Error('Treecast did not answer')), timeoutMs);
  try {
    const target = `${path}?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`;
    if (isServed) return getResult(await fetchDirectly({ method, target, headers, body }, signal));
    const request = await sealRequest(standalone.session, { method, target, headers, body });
    if (!request) throw new APIError({ error: 'invalid_request', message: 'the name or the search is too long' });
    const response = await fetch(standalone.apiUrl + request.url, { ...request.options, signal, cache: 'no-store', redirect: 'manual' });
    const sealed = await response.arrayBuffer();
    if (response.status >= 500) throw new Error('Treecast did not answer'); // A proxy reports a node that is down in this way.
    const opened = await request.openResponse(sealed);
    if (opened) return getResult(opened);
    signOut(response.status !== 401);
    throw signOutError;
  } finally {
    clearTimeout(timer);
    controller.abort(); // This removes the listener.
  }
}

// Repeats a GET until the node has a result or a lasting refusal, or signal is aborted. It calls reportFailure before each repeat.
export async function fetchUntilAnswered(path, query, signal, reportFailure) {
  for (let timeoutMs = REQUEST_TIMEOUT_MS; ; await sleep(RETRY_INTERVAL_MS)) {
    const startTime = performance.now();
    try {
      const result = await fetchJSON('GET', path, { query, signal, timeoutMs });
      signal?.throwIfAborted();
      return result;
    } catch (error) {
      if ((error instanceof APIError && !WAITING_CODES.includes(error.code)) || signal?.aborted) throw error;
      reportFailure?.();
    }
    timeoutMs += performance.now() - startTime > timeoutMs / 2 ? timeoutMs : 0; // A slow disk or tunnel needs longer.
  }
}

// A node that waits for its new key has a status, but no log yet.
export async function fetchStatusWithLog(signal) {
  for (; ; await sleep(RETRY_INTERVAL_MS)) {
    const status = await fetchUntilAnswered('/v1/status', {}, signal);
    if (status.end_cursor) return status;
  }
}

// Calls handleEntry for each entry after the cursor and handlePage for each response, for as long as shouldContinue resolves to true.
export async function pollEntries(cursor, { query, signal, shouldContinue = () => true, handlePage }, handleEntry) {
  while (await shouldContinue()) {
    const page = await fetchUntilAnswered('/v1/messages', { limit: POLL_LIMIT, ...query, after: cursor }, signal);
    cursor = page.next_cursor;
    page.messages.forEach(handleEntry);
    handlePage?.(page);
    if (page.messages.length < POLL_LIMIT && !page.has_more) await sleep(POLL_INTERVAL_MS);
  }
}
