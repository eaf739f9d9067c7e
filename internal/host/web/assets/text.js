// Turns untrusted bytes into text that shows what it contains.

import { createElement, formatCount } from './dom.js';
import { EMOJI_LIST, EMOJI_PART_PATTERN, INVISIBLE_PATTERN } from './invisible.js';
import { containsPassphrase } from './keyring.js';

// Package invisible describes these patterns and their groups.
const INVISIBLE_CHARACTER = new RegExp(INVISIBLE_PATTERN, 'gu');
const EMOJI_PART = new RegExp(EMOJI_PART_PATTERN, 'gu');
const STANDARD_EMOJI = new Set(EMOJI_LIST.split(/\r?\n/));
// These stay in effect after their label. They reorder no more than a letter would.
const DIRECTION_MARK = /[\u061c\u200e\u200f]/;
const LABEL = /(\[(?:U\+[0-9A-F]+|\d+ more marks)\])/;
// Longer runs of combining marks occur in no language, and are slow to lay out.
const EXCESS_MARKS = /([\p{M}\u200c\u200d]{8})([\p{M}\u200c\u200d]+)/gu;

const decoder = new TextDecoder('utf-8', { ignoreBOM: true });
const encoder = new TextEncoder();

export const encodeText = (text) => encoder.encode(text);

const formatCodePoint = (character) => character.codePointAt(0).toString(16).toUpperCase().padStart(4, '0');

const isStandardEmoji = (emoji) => STANDARD_EMOJI.has([...emoji].map(formatCodePoint).join(' ').replace(/1F3F[B-F]/g, 'tone'));

// Counts the joiners that a script's spelling may need too, because they can also be marks.
function countInvisibleCharacters(text) {
  let count = 0;
  for (const [, joiner, emoji, other] of text.matchAll(INVISIBLE_CHARACTER)) {
    if (joiner || other) count++;
    else if (emoji && !isStandardEmoji(emoji)) count += emoji.match(EMOJI_PART)?.length ?? 0;
  }
  return count;
}

export function describeInvisibleCharacters(text) {
  const count = countInvisibleCharacters(text);
  return count ? `The text has ${formatCount(count, 'invisible character')}, which can identify the copy of a document. Retype pasted text.` : '';
}

// The limit of a tip with a secret, and of an amendment.
export const MAX_FRAMED_SIZE = 3840;

export function describeSize(text, maxSize) {
  const size = encodeText(text).length;
  return `${size.toLocaleString('en')} of ${formatCount(maxSize, 'byte')}${size > maxSize ? `: ${formatCount(size - maxSize, 'byte')} too long` : ''}`;
}

function labelCharacter(character) {
  const label = `[U+${formatCodePoint(character)}]`;
  return DIRECTION_MARK.test(character) ? label + character : label;
}

function labelMatch(match, _joiner, emoji, other) {
  if (emoji && !isStandardEmoji(emoji)) return emoji.replace(EMOJI_PART, labelCharacter);
  return other ? labelCharacter(other) : match;
}

export const revealText = (text) => text
  .replaceAll('\r\n', '\n')
  .replace(INVISIBLE_CHARACTER, labelMatch)
  .replace(EXCESS_MARKS, (_, kept, excess) => `${kept}[${[...excess].length} more marks]`);

// Returns the nodes of a revealed text. Labels are isolated, or their Latin letters
// would set the direction of a line.
export const createTextNodes = (revealed) => revealed.split(LABEL)
  .map((part, index) => (index % 2 ? createElement('bdi', {}, part) : part));

// Returns the revealed text of a base64 payload, and a note if it was changed.
export function decodePayload(payload) {
  const binary = atob(payload);
  const bytes = new Uint8Array(binary.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = binary.charCodeAt(index);
  const decoded = decoder.decode(bytes);
  const text = revealText(decoded);
  const notes = [];
  if (decoded.includes('\ufffd')) notes.push('Bytes that are not text are shown as \ufffd.');
  if (text !== decoded.replaceAll('\r\n', '\n')) notes.push('Hidden characters are shown in [brackets].');
  return { text, note: notes.join(' ') };
}

// The address of this page has the user's home directory or the node's port.
const INBOX_LINK = /\S#tip=[0-9a-f]{64}/;

export const SECRET_PREFIX = 'treecast-secret-';
export const SECRET_PATTERN = new RegExp(`${SECRET_PREFIX}[0-9a-fA-F]{64}`);

// Returns why text would expose its sender, or an empty string.
export function findDisclosure(text) {
  if (INBOX_LINK.test(text)) return 'The text has a link to this inbox, which can identify your computer. Keep only the ID after “#tip=”.';
  if (containsPassphrase(text)) return 'The text contains your keyring’s passphrase, with which any reader could link and retract your tips.';
  return SECRET_PATTERN.test(text) ? 'The text contains a secret, with which any reader could read its replies and retract its tip.' : '';
}
