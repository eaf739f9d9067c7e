// Turns untrusted bytes into text that shows what it contains.

import { createElement } from './dom.js';
import { INVISIBLE_PATTERN } from './invisible.js';

// Group 1 is a character that draws nothing or reorders its neighbors.
const INVISIBLE_CHARACTER = new RegExp(INVISIBLE_PATTERN, 'gu');
// These stay in effect after their label. They reorder no more than a letter would.
const DIRECTION_MARK = /[\u061c\u200e\u200f]/;
const LABEL = /(\[(?:U\+[0-9A-F]+|\d+ more marks)\])/;
// Longer runs of combining marks occur in no language, and are slow to lay out.
const EXCESS_MARKS = /([\p{M}\u200c\u200d]{8})([\p{M}\u200c\u200d]+)/gu;

const decoder = new TextDecoder('utf-8', { ignoreBOM: true });
const encoder = new TextEncoder();

export const encodeText = (text) => encoder.encode(text);

export const countInvisibleCharacters = (text) => [...text.matchAll(INVISIBLE_CHARACTER)].filter((match) => match[1]).length;

function labelCharacter(character) {
  const label = `[U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}]`;
  return DIRECTION_MARK.test(character) ? label + character : label;
}

export const revealText = (text) => text
  .replaceAll('\r\n', '\n')
  .replace(INVISIBLE_CHARACTER, (match, character) => (character ? labelCharacter(character) : match))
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
