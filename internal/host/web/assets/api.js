// Calls the node's HTTP API. A cookie would also reach other ports of this host, so
// the session token is sent as a header.

const SESSION_KEY = 'session';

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

async function sendRequest(method, path, { query = {}, headers, token = sessionStorage.getItem(SESSION_KEY), ...options }) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const response = await fetch(`${path}?${parameters}`, {
    ...options, method, cache: 'no-store', headers: { ...headers, Authorization: `Bearer ${token}` },
  });
  if (response.ok) return response;
  const body = await response.json();
  throw body.error === 'unavailable' ? new Error(body.message) : new APIError(body, response);
}

export const fetchJSON = async (method, path, options = {}) => (await sendRequest(method, path, options)).json();

// Exchanges the login code in the address, if there is one, for a session token.
export async function logIn() {
  const code = new URLSearchParams(location.hash.slice(1)).get('login');
  if (!code) return;
  history.replaceState(null, '', '/');
  sessionStorage.setItem(SESSION_KEY, (await fetchJSON('POST', '/v1/sessions', { token: code })).token);
}

// Calls handleEntry for each entry after the cursor, until the stream ends.
// EventSource cannot send the Authorization header.
export async function readStream(after, signal, handleEntry) {
  const response = await sendRequest('GET', '/v1/messages/stream', { query: { after }, signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let incompleteLine = '', chunk; !(chunk = await reader.read()).done && !signal.aborted;) {
    const lines = (incompleteLine + chunk.value).split('\n');
    incompleteLine = lines.pop();
    for (const line of lines) {
      if (line.startsWith('data: ')) handleEntry(JSON.parse(line.slice('data: '.length)));
    }
  }
}
