// Shows the node's status in words that need no knowledge of the protocol.

import { createElement, formatCount, getElement, showText } from './dom.js';
import { isServed } from './served.js';

// An empty text hides a warning that only the operator can act on. A code that is
// not listed shows the node's own message.
const textByWarningCode = {
  stopped: `${isServed ? 'The desk' : 'Treecast is not running on this computer, or'} does not answer. This page reconnects by itself.`,
  stopping: 'Treecast is stopping. It takes no new tips, and still sends the pending ones.',
  revoked: 'The operator has removed this desk from the network. You cannot send, and no new tips arrive. Pending tips are sent only if this desk joins again before they expire. Ask for a new invitation.',
  clock_unsynchronized: 'Treecast is looking for the other members. Your tips wait until it has found them.',
  no_majority: 'This computer cannot reach most of the network, so your tips wait. Check its internet connection.',
  roster_stale: 'Treecast is fetching the new list of members. Your tips wait until it has.',
  catching_up: 'Treecast is fetching the tips that it missed. Your tips wait until it has.',
  checking_channels: 'Treecast is checking that your channels are up to date. You can continue them in a moment.',
  broadcast_withheld: 'A tip was not sent any further, because that would have revealed its sender. If it is not in the list, send it again later.',
  majority_unproven: 'This computer reaches too little of the network. Your tips stay pending until it reaches more.',
  backlogged: 'This computer is behind the network. Your tips stay pending until it catches up.',
  neighbors_unresponsive: 'Other members are slow to answer. Your tips may stay pending for longer.',
  network_overloaded: 'The network is very busy, and may ask you to try again.',
  tokens_required: 'The network is flooded, so each desk may send only its share of tips for now.',
  fault_bound_exceeded: 'Much of the network is failing or under attack. Tips may be late, and senders are less well hidden.',
  network_too_small: 'This network has too few members to hide which desk sent a tip.',
  too_few_relays: 'Too few desks of this network relay tips to hide which desk sent one. Tell the operator.',
  uptime_too_low: 'This desk is new or usually off, so the times at which it runs can reveal that it sent a tip. Keep Treecast running day and night.',
  udp_blocked: 'This computer’s network blocks UDP. New tips still arrive, but yours cannot leave anonymously. Use another network, or have its firewall allow outbound UDP.',
  delay_too_high: 'This computer’s connection has too much delay for anonymous tips. Use another connection, or tell the operator.',
  log_unreadable: 'Treecast cannot read its stored tips, so new tips may not appear, and yours may stay pending. Run “treecast status” for the cause.',
  key_file_not_written: 'Treecast cannot write its key file, so it cannot erase old keys. Run “treecast status” for the cause.',
  onion_key_missing: 'This computer has lost a key, and cannot pass on other desks’ tips. Run “treecast status” for the cause.',
  onion_key_overdue: '',
  clock_offset: '',
  roster_refused: '',
};

const EXPOSURE_CODES = ['network_too_small', 'too_few_relays', 'uptime_too_low'];

const describeWarning = ({ code, message }) => textByWarningCode[code] ?? message;

// Returns why this desk cannot hide a sender.
export const listExposureTexts = ({ warnings }) => warnings.filter(({ code }) => EXPOSURE_CODES.includes(code)).map(describeWarning);

// status is undefined if the node does not answer.
export function renderHealth(status) {
  const health = getElement('health');
  showText(health, !status ? 'Not connected' : status.ready ? `Connected to a network of ${formatCount(status.member_count, 'member')}` : 'Not ready to send');
  health.classList.toggle('is-ready', Boolean(status?.ready));
  const list = getElement('warnings');
  const texts = (status?.warnings ?? [{ code: 'stopped' }]).map(describeWarning).filter(Boolean);
  if (status?.download) texts.push(`This desk downloads at most ${status.download.mbit_s} Mbit/s, so it skips the longest tips when the network is busy. A search says how many it lacks.`);
  if (list.textContent !== texts.join('')) list.replaceChildren(...texts.map((text) => createElement('li', { className: 'notice' }, text)));
}
