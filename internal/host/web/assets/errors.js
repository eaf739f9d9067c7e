// Explains a failed request without the API's codes, parameter names and file paths.

import { APIError } from './api.js';

const textByErrorCode = {
  unauthorized: 'This tab is signed out. Open the inbox again.',
  forbidden: 'Treecast does not accept requests from this page. Open the inbox again.',
  missing_scope: 'The token with which this inbox was opened does not allow that.',
  revoked: 'The operator has removed this desk from the network.',
  busy: 'Treecast is not ready. Try again in a moment.',
  channel_exhausted: 'The channel is used up. Choose another, or no channel.',
  channel_exists: 'The channel’s name is in use. Choose another.',
  channel_changed: 'The channel has been closed. Choose another, or no channel.',
  budget_exhausted: 'Another message about this tip could reveal your desk. You can still retract the tip.',
  tip_retracted: 'The tip is retracted already, or cancelled.',
  tip_unknown: 'This computer has no tip with this secret. The tip may be cancelled, or still wait at another desk.',
  consent_required: 'Your desk could be identified as the sender, and you have not accepted that risk.',
  payload_too_large: 'The text is too long.',
  submission_expired: 'Treecast did not answer in time.',
  storage_failed: 'Treecast cannot write to this computer’s disk, which may be full.',
};

// ownTextByErrorCode has the codes whose meaning depends on the request.
export function describeError(error, ownTextByErrorCode = {}) {
  if (!(error instanceof APIError) && !error.isUnavailable) return 'Treecast did not answer in time.';
  return ownTextByErrorCode[error.code] ?? textByErrorCode[error.code] ?? 'Treecast cannot do this now. Run “treecast status” to check it.';
}

// The node words its refusals of a query, a watch or a pin for users.
export const describeInputError = (error, ownTextByErrorCode) => describeError(error, {
  invalid_request: `${error.message.charAt(0).toUpperCase()}${error.message.slice(1)}.`, ...ownTextByErrorCode,
});
