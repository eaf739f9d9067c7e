// Turns untrusted bytes into text that shows what it contains.

// Characters that draw nothing or reorder their neighbors. Line breaks and tabs
// stay, and so do the joiners and the emoji selectors, which correct text needs.
const INVISIBLE_CHARACTER = /(?![\n\t\u200c\u200d\ufe0e\ufe0f])[\p{Cc}\p{Bidi_Control}\p{Default_Ignorable_Code_Point}\p{Zl}\p{Zp}\ufff9-\ufffb]/gu;
// Longer runs of combining marks occur in no language, and are slow to lay out.
const EXCESS_MARKS = /([\p{M}\u200c\u200d]{8})([\p{M}\u200c\u200d]+)/gu;

const decoder = new TextDecoder('utf-8', { ignoreBOM: true });
const encoder = new TextEncoder();

export const encodeText = (text) => encoder.encode(text);

export const countInvisibleCharacters = (text) => text.match(INVISIBLE_CHARACTER)?.length ?? 0;

export const revealText = (text) => text
  .replaceAll('\r\n', '\n')
  .replace(INVISIBLE_CHARACTER, (character) => `[U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, '0')}]`)
  .replace(EXCESS_MARKS, (_, kept, excess) => `${kept}[${[...excess].length} more marks]`);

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
