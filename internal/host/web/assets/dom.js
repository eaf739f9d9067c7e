export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

// Hides element if text is empty. An unchanged text is not announced again.
export function showText(element, text) {
  element.hidden = !text;
  if (element.textContent !== text) element.textContent = text;
}

// Replaces a text field by one that holds value. Assigning the value would leave the old text in the undo history.
export function resetField(id, value = '') {
  const previous = getElement(id);
  const [field, hadFocus] = [createElement(previous.localName), previous === document.activeElement];
  for (const attribute of previous.attributes) field.setAttribute(attribute.name, attribute.value);
  [field.value, previous.value] = [value, ''];
  previous.replaceWith(field);
  if (hadFocus) field.focus();
}

// Returns the result of access, which uses localStorage, or undefined if the browser blocks site data.
export function accessStorage(access) {
  try {
    return access();
  } catch {
    return undefined;
  }
}

// Keeps the direction of a user's text apart from that of the sentence around it.
export const isolateText = (text) => `\u2068${text}\u2069`;

export const formatCount = (count, noun) => `${count.toLocaleString('en')} ${noun}${count === 1 ? '' : 's'}`;

// Reports the result of an action on a tip or a watch, above the list.
export const showNotice = (text) => showText(getElement('action-notice'), text);

// Selects "feed" or "sidebar". A narrow window shows only one of them.
export function showPane(name) {
  document.body.dataset.pane = name;
  getElement('switch-pane').textContent = name === 'feed' ? document.body.dataset.sidebarLabel ?? 'Send a tip' : 'Read tips';
}
