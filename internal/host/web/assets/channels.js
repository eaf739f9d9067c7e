// The composer's choice of a channel. Names and counts always come from the node.

import { fetchJSON } from './api.js';
import { formatCount, getElement, isolateText, showText } from './dom.js';
import { revealText } from './text.js';

// The value of an existing channel's option is EXISTING_PREFIX and its name.
const [NO_CHANNEL, NEW_CHANNEL, EXISTING_PREFIX] = ['none', 'new', ':'];

const [picker, nameInput, hint, closeButton, dialog] = ['channel', 'channel-name', 'channel-hint', 'close-channel', 'close-dialog'].map(getElement);

let channels = [];
let refreshCount = 0;
let handleChange;

const findChannel = (name) => channels.find((channel) => channel.name === name);

// Returns the name to send with, and the node's state of the channel unless it is to be a new one.
export function getChannelChoice() {
  if (picker.value === NO_CHANNEL) return { name: '' };
  if (picker.value === NEW_CHANNEL) {
    const name = nameInput.value.trim();
    return { name, isNew: true, isNameInUse: Boolean(findChannel(name)) };
  }
  const name = picker.value.slice(EXISTING_PREFIX.length);
  return { name, channel: findChannel(name) };
}

function describeChoice({ channel, isNameInUse }) {
  if (picker.value === NO_CHANNEL) return 'Readers cannot tell that this tip and any other come from one desk.';
  if (isNameInUse) return 'This name is in use. Choose another, or select that channel above to link this tip to its earlier ones.';
  if (!channel) return 'Readers see that a channel’s tips come from one desk, and get them in order. Each tip makes that desk easier to find, so a channel has a limit.';
  if (channel.remaining === null) return 'This channel has no limit, so it does not hide your desk.';
  if (channel.remaining === 0) return 'This channel is used up: more tips could reveal your desk. Close it, and do not refer to it in later tips.';
  return `At most ${formatCount(channel.remaining, 'tip')} left. One that is hard to deliver can count as several.`;
}

function renderChoice() {
  const choice = getChannelChoice();
  nameInput.hidden = picker.value !== NEW_CHANNEL;
  closeButton.hidden = !choice.channel;
  showText(hint, describeChoice(choice));
  hint.classList.toggle('is-error', choice.isNameInUse || choice.channel?.remaining === 0 || choice.channel?.remaining === null);
  handleChange();
}

function renderOptions(selectedValue) {
  const describeRemaining = ({ remaining }) => (remaining === null ? 'not anonymous' : `${remaining} left`);
  picker.replaceChildren(
    new Option('No channel (safest)', NO_CHANNEL),
    ...channels.map((channel) => new Option(`${isolateText(revealText(channel.name))} (${describeRemaining(channel)})`, EXISTING_PREFIX + channel.name)),
    new Option('New channel…', NEW_CHANNEL));
  picker.value = selectedValue;
  if (picker.selectedIndex < 0) picker.value = NO_CHANNEL;
  renderChoice();
}

// After a failure the list stays as it is, and the next call updates it.
export async function refreshChannels() {
  const refreshIndex = ++refreshCount;
  const latest = (await fetchJSON('GET', '/v1/channels').catch(() => ({ channels }))).channels;
  if (refreshIndex !== refreshCount || JSON.stringify(latest) === JSON.stringify(channels)) return;
  channels = latest;
  renderOptions(picker.value);
}

// Continues the channel that this page has just opened, unless the choice has changed meanwhile.
export function selectOpenedChannel(name, remaining) {
  if (getChannelChoice().name !== name) return;
  if (!findChannel(name)) channels.push({ name, remaining });
  nameInput.value = '';
  renderOptions(EXISTING_PREFIX + name);
}

export function startChannels(onChange, reportClosure) {
  handleChange = onChange;
  picker.onchange = nameInput.oninput = renderChoice;
  closeButton.onclick = () => {
    const { name } = getChannelChoice();
    getElement('confirm-close').onclick = async () => {
      dialog.close();
      picker.focus();
      await fetchJSON('DELETE', `/v1/channels/${encodeURIComponent(name)}`).then(() => reportClosure(), reportClosure);
      await refreshChannels();
    };
    dialog.showModal();
  };
  getElement('keep-channel').onclick = () => dialog.close();
  renderOptions(NO_CHANNEL);
}
