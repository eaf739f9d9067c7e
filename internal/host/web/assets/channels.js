// The composer's choice of a channel. Names and counts always come from the node.

import { APIError, fetchJSON, sleep } from './api.js';
import { formatCount, getElement, isolateText, resetField, showText } from './dom.js';
import { revealText } from './text.js';

// The value of an existing channel's option is EXISTING_PREFIX and its name.
const [NO_CHANNEL, NEW_CHANNEL, CLOSED_CHANNEL, UNDECIDED_CHANNEL, EXISTING_PREFIX] = ['none', 'new', 'closed', 'undecided', ':'];
// These options block sending, and only the page selects them.
const labelByBlockingValue = { [CLOSED_CHANNEL]: 'Closed channel', [UNDECIDED_CHANNEL]: 'Choose a channel' };
const RETRY_INTERVAL_MS = 1000;

const [picker, hint, closeButton, dialog] = ['channel', 'channel-hint', 'close-channel', 'close-dialog'].map(getElement);
const getNameInput = () => getElement('channel-name');

let channels = [];
let refreshCount = 0;
let handleChange;

const findChannel = (name) => channels.find((channel) => channel.name === name);

// A name can be reused for another channel. An exhausted channel loses its tag.
const isSameChannel = (earlier, latest) => latest.name === earlier.name && (!latest.tag || latest.tag === earlier.tag);

// Returns the name to send with, and the node's state of the channel unless it is to be a new one.
export function getChannelChoice() {
  if (picker.value === NO_CHANNEL) return { name: '' };
  if (picker.value === CLOSED_CHANNEL) return { isClosed: true };
  if (picker.value === UNDECIDED_CHANNEL) return { isUndecided: true };
  if (picker.value === NEW_CHANNEL) {
    const name = getNameInput().value.trim();
    return { name, isNew: true, isNameInUse: Boolean(findChannel(name)) };
  }
  const name = picker.value.slice(EXISTING_PREFIX.length);
  return { name, channel: findChannel(name) };
}

function describeChoice({ channel, isNameInUse }) {
  if (picker.value === NO_CHANNEL) return 'Readers cannot tell that this tip and any other come from one desk.';
  if (picker.value === CLOSED_CHANNEL) return 'The selected channel is closed or used up. Choose another, or no channel.';
  if (picker.value === UNDECIDED_CHANNEL) return 'The form has texts for different channels. Sending them together links them.';
  if (isNameInUse) return 'This name is in use. Choose another, or select that channel above to link this tip to its earlier ones.';
  if (!channel) return 'Readers see that a channel’s tips come from one desk, and get them in order. Each tip makes that desk easier to find, so a channel has a limit.';
  if (channel.remaining === null) return 'This channel has no limit, so it does not hide your desk.';
  if (channel.remaining === 0) return 'This channel is used up, or has ended with a cancelled tip. Close it, and do not refer to it in later tips: that could reveal your desk.';
  return `At most ${formatCount(channel.remaining, 'tip')} left. One that is hard to deliver can count as several.`;
}

function renderChoice() {
  const choice = getChannelChoice();
  if (picker.value !== NEW_CHANNEL && !getNameInput().hidden) resetField('channel-name');
  getNameInput().hidden = picker.value !== NEW_CHANNEL;
  closeButton.hidden = !choice.channel;
  showText(hint, describeChoice(choice));
  hint.classList.toggle('is-error', choice.isClosed || choice.isUndecided || choice.isNameInUse || choice.channel?.remaining === 0 || choice.channel?.remaining === null);
  handleChange();
}

function renderOptions(selectedValue) {
  const describeRemaining = ({ remaining }) => (remaining === null ? 'not anonymous' : `${remaining} left`);
  picker.replaceChildren(
    new Option('No channel (safest)', NO_CHANNEL),
    ...channels.map((channel) => new Option(`${isolateText(revealText(channel.name))} (${describeRemaining(channel)})`, EXISTING_PREFIX + channel.name)),
    new Option('New channel…', NEW_CHANNEL));
  const blockingLabel = labelByBlockingValue[selectedValue];
  if (blockingLabel) picker.add(Object.assign(new Option(blockingLabel, selectedValue), { disabled: true }), 0);
  picker.value = selectedValue;
  renderChoice();
}

// After a failure the list stays as it is, and the next call updates it.
export async function refreshChannels() {
  const refreshIndex = ++refreshCount;
  const latest = (await fetchJSON('GET', '/v1/channels').catch(() => ({ channels }))).channels;
  if (refreshIndex !== refreshCount || JSON.stringify(latest) === JSON.stringify(channels)) return;
  const selected = getChannelChoice().channel;
  channels = latest;
  renderOptions(selected && !channels.some((channel) => isSameChannel(selected, channel)) ? CLOSED_CHANNEL : picker.value);
}

// Continues the channel that this page has just opened, unless the choice has changed meanwhile.
export function selectOpenedChannel(name, { tag, remaining }) {
  const choice = getChannelChoice();
  if (!choice.isNew || choice.name !== name) return;
  refreshCount++; // A list that was requested earlier lacks the channel.
  channels = [...channels.filter((channel) => channel.name !== name), { name, tag, remaining }];
  renderOptions(EXISTING_PREFIX + name);
}

// Selects the channel with tag, a new one if the node has reported no tag for it, or no channel if name is empty.
export function restoreChannelChoice({ name, isNew, tag }) {
  if (!name) return renderOptions(NO_CHANNEL);
  if (isNew && !tag) {
    resetField('channel-name', name);
    return renderOptions(NEW_CHANNEL);
  }
  renderOptions(tag && findChannel(name)?.tag === tag ? EXISTING_PREFIX + name : CLOSED_CHANNEL);
}

// Blocks sending until the user has chosen again, unless the choice has this name and tag.
export function requireChannelChoice({ name, tag }) {
  const choice = getChannelChoice();
  if (choice.name !== name || choice.channel?.tag !== tag) renderOptions(UNDECIDED_CHANNEL);
}

// Repeats the request until the node has closed the channel or refuses to.
async function closeChannel(closing) {
  for (let isRepeat = false; ; isRepeat = true) {
    try {
      const namesake = (await fetchJSON('GET', '/v1/channels')).channels.find((channel) => channel.name === closing.name);
      if (!namesake || isSameChannel(closing, namesake)) await fetchJSON('DELETE', `/v1/channels/${encodeURIComponent(closing.name)}`);
      return;
    } catch (error) {
      if (error.code === 'not_found') return;
      if (error instanceof APIError) throw Object.assign(error, { state: (isRepeat || error.isUnverified) && error.code !== 'storage_failed' ? 'unknown' : 'open' });
    }
    await sleep(RETRY_INTERVAL_MS);
  }
}

// reportClosure gets a promise, whose error has the state open or unknown.
export function startChannels(onChange, reportClosure) {
  handleChange = onChange;
  picker.onchange = renderChoice;
  picker.form.addEventListener('input', (event) => event.target === getNameInput() && renderChoice());
  closeButton.onclick = () => {
    const { channel } = getChannelChoice();
    getElement('confirm-close').onclick = (event) => {
      event.currentTarget.onclick = null; // The handler holds the channel's name and tag.
      dialog.close();
      picker.focus();
      reportClosure(closeChannel(channel).finally(refreshChannels));
    };
    dialog.showModal();
  };
  getElement('keep-channel').onclick = () => dialog.close();
  renderOptions(NO_CHANNEL);
}
