// Tells a click on what the user aimed at from one on what has moved under the pointer.

let position = '';
let aimedElement;

function recordAim(event) {
  const latest = `${event.screenX} ${event.screenY}`;
  if (latest !== position) [position, aimedElement] = [latest, event.target];
}

addEventListener('pointermove', recordAim, true);
addEventListener('pointerdown', recordAim, true);

// A click by keyboard has detail 0. After a click that does not count, a further one does.
export function isAimedClick(event) {
  const isAimed = event.detail === 0 || (event.detail === 1 && event.target === aimedElement);
  aimedElement = event.target;
  return isAimed;
}
