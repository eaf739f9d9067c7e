// Encrypts requests under the session token, which itself is never sent. Any program can bind the
// node's port while the node is down, and the browser may keep using its connections afterward.

const REQUEST_SIZE = 5120;
const NONCE_SIZE = 12;

const encoder = new TextEncoder();

// The node answers only a read of the status without its current epoch, because any request may be a replay.
let epoch = '';

async function deriveKey(token) {
  const secret = await crypto.subtle.importKey('raw', encoder.encode(token), 'HKDF', false, ['deriveKey']);
  const derivation = { name: 'HKDF', hash: 'SHA-256', salt: new Uint8Array(), info: encoder.encode('treecast envelope') };
  return crypto.subtle.deriveKey(derivation, secret, { name: 'AES-GCM', length: 256 }, false, ['encrypt', 'decrypt']);
}

// Returns the arguments of fetch, and a function that decrypts the response. The result is undefined if the request is too long.
export async function sealRequest(token, { method, target, headers, body = new Uint8Array() }) {
  const head = encoder.encode(`${JSON.stringify({ method, target, headers, body_size: body.length, epoch })}\n`);
  if (head.length + body.length > REQUEST_SIZE) return undefined;
  const plaintext = new Uint8Array(REQUEST_SIZE);
  plaintext.set(head);
  plaintext.set(body, head.length);
  const [key, nonce] = [await deriveKey(token), crypto.getRandomValues(new Uint8Array(NONCE_SIZE))];
  const ciphertext = new Uint8Array(await crypto.subtle.encrypt({ name: 'AES-GCM', iv: nonce }, key, plaintext));
  const sealed = new Uint8Array(NONCE_SIZE + ciphertext.length);
  sealed.set(nonce);
  sealed.set(ciphertext, NONCE_SIZE);
  return {
    url: `/v1/envelopes?session=${token.split('.', 2).join('.')}`,
    options: { method: 'POST', body: sealed },
    openResponse: (buffer) => openResponse(key, nonce, buffer),
  };
}

// Returns undefined unless buffer is the node's response to the request with requestNonce.
async function openResponse(key, requestNonce, buffer) {
  const algorithm = { name: 'AES-GCM', iv: buffer.slice(0, NONCE_SIZE), additionalData: requestNonce };
  const plaintext = await crypto.subtle.decrypt(algorithm, key, buffer.slice(NONCE_SIZE)).catch(() => undefined);
  if (!plaintext) return undefined;
  const text = new TextDecoder().decode(plaintext);
  const headSize = text.indexOf('\n');
  const head = JSON.parse(text.slice(0, headSize));
  epoch = head.epoch;
  return { status: head.status, retryAfter: head.retry_after, body: JSON.parse(text.slice(headSize)) };
}
