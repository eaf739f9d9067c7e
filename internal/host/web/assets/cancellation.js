// The button that cancels a pending broadcast.

import { APIError, fetchJSON } from './api.js';
import { createElement, showText } from './dom.js';
import { describeError } from './errors.js';
import { isAimedClick } from './pointer.js';

// The outcome changes when the submission next polls its receipt.
export function createCancelButton(id) {
  const lateText = 'It may have left this desk already.';
  const note = createElement('span');
  // The button stays, because most causes pass.
  const reportError = (error) => showText(note, ` ${error instanceof APIError ? 'Not cancelled.' : 'The cancellation is not confirmed.'} ${describeError(error, {
    not_found: lateText, not_cancellable: error.message.includes('later') ? error.message.includes('corrections') ? 'Cancel its corrections and its retraction first.' : 'Cancel the later tips of its channel first.' : lateText,
  })}`);
  const onclick = (event) => isAimedClick(event) && fetchJSON('DELETE', `/v1/broadcasts/${id}`).then(() => showText(note, ''), reportError);
  return createElement('div', {}, createElement('button', { type: 'button', className: 'cancel-tip', onclick }, 'Cancel'), note);
}
