// Reads a secret with the lines of its file, and keeps the counts that must be sent with it.

import { SECRET_PATTERN, SECRET_PREFIX, encodeText } from './text.js';

const QUESTION_LABEL = 'secret_kind question';

// The node forgets these counts with the tip. The keys are digests, so that this page keeps no secret.
const countsByDigest = new Map();

const computeDigest = async (secret) => new Uint8Array(await crypto.subtle.digest('SHA-256', encodeText(secret))).join();

// Returns the CRC-32 (IEEE) of text.
function computeChecksum(text) {
  let checksum = ~0;
  for (const byte of encodeText(text)) {
    checksum ^= byte;
    for (let bit = 0; bit < 8; bit++) checksum = (checksum >>> 1) ^ (checksum & 1 ? 0xedb88320 : 0);
  }
  return ~checksum >>> 0;
}

const formatChecksum = (secret) => computeChecksum(secret).toString(16).padStart(8, '0');

// Returns the text of a secret file for the tip of a keyring.
export const formatSecret = ({ secret, id, pending, status, linked_count: linkedCount = 0, last_revision: lastRevision = 0 }) => [
  `${secret} secret_checksum ${formatChecksum(secret)} linked_count ${linkedCount} last_revision ${lastRevision}`,
  id && `tip_id ${id}`, !pending && 'tip_status published', status === 'retracted' && 'tip_status retracted',
].filter(Boolean).join(' ');

// Returns secret, linkedCount, lastRevision, tipIDs, mayHaveCopies, isPublished, isRetracted and isForQuestion, or only error. text may be the whole content of a secret file.
export function parseSecret(text) {
  const listMatches = (pattern) => [...text.matchAll(pattern)].map((match) => match[1]);
  const secret = text.match(new RegExp(`${SECRET_PATTERN.source}(?![0-9a-fA-F])`))?.[0].toLowerCase();
  if (!secret) return { error: `Enter a secret. It starts with “${SECRET_PREFIX}”, and has 64 further characters.` };
  if (text.toLowerCase().replaceAll(secret, '').includes(SECRET_PREFIX)) return { error: 'The field has several secrets. Clear it, and enter one.' };
  const checksums = listMatches(/secret_checksum ([0-9a-fA-F]{8})/g);
  if (checksums.some((checksum) => parseInt(checksum, 16) !== computeChecksum(secret))) {
    return { error: 'The secret does not match its secret_checksum. One of them is mistyped.' };
  }
  const readMaximum = (pattern) => Math.max(0, ...listMatches(pattern));
  return {
    secret, linkedCount: readMaximum(/linked_count (\d+)/g), lastRevision: readMaximum(/last_revision (\d+)/g),
    tipIDs: listMatches(/tip_id ([0-9a-f]{64})/g),
    mayHaveCopies: listMatches(/tip_attempt started/g).length > listMatches(/tip_attempt refused/g).length,
    isPublished: text.includes('tip_status published'),
    isForQuestion: text.includes(QUESTION_LABEL) && !text.includes('tip_id '),
    isRetracted: listMatches(/tip_status retracted(?: ([0-9a-f]{8})\b)?/g).some((checksum) => !checksum || checksum === formatChecksum(secret)),
  };
}

// Returns the highest counts that this page has had for secret, these included.
export async function mergeCounts(secret, { linkedCount = 0, lastRevision = 0 }) {
  const digest = await computeDigest(secret);
  const known = countsByDigest.get(digest) ?? { linkedCount, lastRevision };
  countsByDigest.set(digest, { linkedCount: Math.max(known.linkedCount, linkedCount), lastRevision: Math.max(known.lastRevision, lastRevision) });
  return countsByDigest.get(digest);
}
