// The queries whose matches the desk hides from its watches and from “All tips”. The node stores them.

import { fetchJSON } from './api.js';
import { createElement, getElement, showText } from './dom.js';
import { describeInputError } from './errors.js';
import { isAimedClick } from './pointer.js';
import { revealText } from './text.js';

let exclusions;

export const listExclusions = () => exclusions ?? [];

async function removeExclusion(name) {
  const error = await fetchJSON('DELETE', `/v1/exclusions/${encodeURIComponent(name)}`).then(() => undefined, (failure) => failure);
  showText(getElement('exclusion-error'), error && error.code !== 'not_found' ? `The removal is not confirmed. ${describeInputError(error)}` : '');
  getElement('exclusion-count').closest('summary').focus();
  await refreshExclusions();
}

function createItem({ name, query }) {
  const onclick = (event) => isAimedClick(event) && removeExclusion(name);
  return createElement('li', {}, createElement('span', {}, createElement('bdi', {}, revealText(name)), ': ', createElement('code', { dir: 'auto' }, revealText(query))),
    createElement('button', { onclick, ariaLabel: `Remove ${name}` }, 'Remove'));
}

// Dispatches exclusionchange at the feed if they differ from the last ones. After a failure the list stays as it is.
export async function refreshExclusions() {
  const latest = (await fetchJSON('GET', '/v1/exclusions').catch(() => ({}))).exclusions;
  if (!latest || JSON.stringify(latest) === JSON.stringify(exclusions)) return;
  const isChange = Boolean(exclusions);
  exclusions = latest;
  getElement('exclusion-count').textContent = exclusions.length;
  getElement('exclusions').replaceChildren(...exclusions.map(createItem));
  if (isChange) getElement('feed').dispatchEvent(new Event('exclusionchange'));
}
