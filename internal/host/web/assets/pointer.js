// Tells a click on what the user aimed at from one on what has moved under the pointer.

const SCROLL_KEYS = ['ArrowUp', 'ArrowDown', 'PageUp', 'PageDown', 'Home', 'End', ' '];

let position = '';
let aimedElement;
// Scrolling aims without moving the pointer.
let hasScrolled = false;

function recordAim(event) {
  const latest = `${event.screenX} ${event.screenY}`;
  if (latest !== position || (hasScrolled && event.type === 'pointerdown')) [position, aimedElement, hasScrolled] = [latest, event.target, false];
}

addEventListener('pointermove', recordAim, true);
addEventListener('pointerdown', recordAim, true);
addEventListener('wheel', () => { hasScrolled = true; }, { capture: true, passive: true });
addEventListener('keydown', (event) => { hasScrolled ||= SCROLL_KEYS.includes(event.key) && !event.target.matches('input, textarea, select'); }, true);

// The second click of a double click would repeat an action, or hit a control that the first has put under the pointer.
let clickedElement;
addEventListener('click', (event) => {
  if (event.detail === 1) clickedElement = event.target;
  if (event.detail > 1 && (event.target.closest('button, a') || !(clickedElement?.closest('label') ?? clickedElement)?.contains(event.target))) {
    event.preventDefault();
    event.stopPropagation();
  }
}, true);

// A click by keyboard has detail 0. After a click that does not count, a further one does.
export function isAimedClick(event) {
  const isAimed = event.detail === 0 || (event.detail === 1 && event.target === aimedElement);
  aimedElement = event.target;
  return isAimed;
}
