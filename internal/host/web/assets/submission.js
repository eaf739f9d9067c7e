// Stores one tip at most once, and finds out what became of it.

import { APIError, fetchJSON, sleep } from './api.js';
import { requireConsent } from './consent.js';
import { encodeText } from './text.js';

const POLL_INTERVAL_MS = 1000;
// Later repeats are lookups, so that they are safe even if the node's clock was set back.
const MAX_REPEAT_AGE_MS = 110_000;
// How long a submission waits for a node that does not answer at all.
export const CONNECT_TIMEOUT_MS = 60_000;

// The node erases its own record of an accepted tip after the same time.
export const OUTCOME_LIFETIME_MS = 120_000;

// The refusals that say nothing about an earlier request with the same idempotency key.
const CODES_WITHOUT_LOOKUP = ['unauthorized', 'forbidden', 'missing_scope'];

// Throws if the node has not answered with an open data directory within CONNECT_TIMEOUT_MS.
async function fetchStatus() {
  for (const startTime = Date.now(); Date.now() - startTime < CONNECT_TIMEOUT_MS; await sleep(POLL_INTERVAL_MS)) {
    try {
      const status = await fetchJSON('GET', '/v1/status');
      if (status.end_cursor) return status;
    } catch (error) {
      if (error instanceof APIError) throw error;
    }
  }
  throw new Error('the node did not answer');
}

// Returns cancelled, which is a receipt, if the tip with secret has not left the node and is now cancelled.
// wasUnanswered: an earlier request may have cancelled it. It throws if the node does not decide.
export async function cancelUnsentTip(secret) {
  let wasUnanswered = false;
  for (const startTime = Date.now(); ; await sleep(POLL_INTERVAL_MS)) {
    try {
      return { cancelled: await fetchJSON('DELETE', '/v1/broadcasts', { headers: { 'Treecast-Secret': secret } }) };
    } catch (error) {
      if (['not_found', 'not_cancellable', 'method_not_allowed'].includes(error.code)) return { wasUnanswered };
      wasUnanswered ||= !(error instanceof APIError);
      if ((error instanceof APIError && error.code !== 'busy') || Date.now() - startTime > CONNECT_TIMEOUT_MS) throw error;
    }
  }
}

export class Submission {
  constructor(text, { name, isNew, channel }, { query, secret, passphrase } = {}) {
    this.body = encodeText(text);
    this.query = { channel: name, new_channel: isNew, expected_tag: channel?.tag, timeout: '0s', queue: true, ...query };
    this.headers = { 'Idempotency-Key': crypto.randomUUID(), ...(secret && { 'Treecast-Secret': secret }), ...(passphrase && { 'Treecast-Passphrase': passphrase }) };
  }

  // Returns a receipt, or only the state failed, cancelled or unknown.
  async sendRequest(isLookup) {
    try {
      return await fetchJSON('POST', '/v1/broadcasts', { body: this.body, headers: this.headers, query: { ...this.query, lookup: isLookup } });
    } catch (error) {
      if (error.code === 'broadcast_failed') return { state: 'failed' };
      if (error.code === 'broadcast_cancelled') return { state: 'cancelled' };
      if (error.code === 'outcome_unknown') return { state: 'unknown' };
      throw error;
    }
  }

  // Returns as sendRequest does, however long the node takes to say. It throws only if nothing is or
  // will be stored. The stamp keeps every repeat, the browser's own too, from being a second broadcast.
  async storeTip(onFirstRequest) {
    let status = await fetchStatus();
    if (status.needs_consent) {
      await requireConsent(status);
      this.query.accept_exposure = true;
      status = await fetchStatus(); // The stamp may have expired meanwhile.
    }
    this.headers['Idempotency-Stamp'] = status.idempotency_stamp;
    onFirstRequest();
    const startTime = performance.now();
    for (let isRepeat = false, refusal; ; isRepeat = true) {
      try {
        return await this.sendRequest(performance.now() - startTime > MAX_REPEAT_AGE_MS);
      } catch (error) {
        if (error.code === 'submission_expired') throw refusal ?? error;
        if (error instanceof APIError && !isRepeat && !error.isUnverified) throw error;
        if (CODES_WITHOUT_LOOKUP.includes(error.code)) return { state: 'unknown' };
        // Until the stamp has expired, an unanswered request can still arrive and be stored.
        if (error instanceof APIError) refusal = error;
      }
      await sleep(POLL_INTERVAL_MS);
    }
  }

  // Returns the state accepted, listed, failed, cancelled or unknown. After a restart, only the key finds a reported acceptance.
  async waitUntilFinal(receipt, reportPending) {
    let hasSpread = receipt.has_spread;
    while (receipt.state === 'pending') {
      if (receipt.has_spread !== hasSpread) reportPending(receipt);
      hasSpread = receipt.has_spread;
      await sleep(POLL_INTERVAL_MS);
      receipt = await fetchJSON('GET', `/v1/broadcasts/${receipt.id}`)
        .catch((error) => (error.code === 'not_found' ? this.sendRequest(true) : Promise.reject(error)))
        .catch((error) => (error instanceof APIError ? { state: 'unknown' } : receipt));
    }
    return receipt.state;
  }
}
