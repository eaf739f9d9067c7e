package api

import (
	"net/http"
	"testing"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/conversation"
	"treecast/internal/testutil/rostertest"
)

type conversationBackend struct {
	*fakeBackend
	log *conversation.Log
}

func (backend *conversationBackend) GetConversationLog() *conversation.Log { return backend.log }

func TestCancellationOfATipThatIsBeingStoredIsBusy(t *testing.T) {
	backend := &conversationBackend{fakeBackend: &fakeBackend{receipt: outbox.Receipt{ID: message.ID{1}, State: outbox.StateStoring}}}
	fixture, network, secretText := newFixture(t, backend), rostertest.NewNetwork(t, 8, func(*roster.Parameters, []roster.Member) {}), client.NewSecret()
	backend.log = conversation.NewLog(fixture.store, conversation.Desk{GetRoster: func() *roster.Roster { return network.Roster }})
	secret, _ := conversation.ParseSecret(secretText)
	var submission outbox.Submission
	_, err := backend.log.NewDraft(t.Context(), conversation.Request{Kind: client.KindTip, Text: []byte("tip"), Secret: &secret}, &submission)
	requireNoError(t, err)
	_, err = submission.EncodePayload(outbox.Channel{Key: message.ChannelKey{1}})
	requireNoError(t, err)
	checkStatusCode := func(step string, expected int) {
		if response := fixture.sendRequest("DELETE", "/v1/broadcasts", "", client.SecretHeader, string(secretText)); response.Code != expected {
			t.Errorf("%s, the response is %d %s; expected %d", step, response.Code, response.Body, expected)
		}
	}
	checkStatusCode("before the tip has an ID", http.StatusTooManyRequests)
	backend.log.HandleSubmission(backend.receipt, nil)
	checkStatusCode("during its write", http.StatusTooManyRequests)
	backend.receipt.State = outbox.StatePending
	checkStatusCode("after its write", http.StatusOK)

	backend.log.HandleReceipt(outbox.Receipt{ID: message.ID{1}, State: outbox.StateCancelled})
	backend.receipt, backend.err = outbox.Receipt{}, outbox.ErrNotCancellable
	checkStatusCode("after the erasure of its receipt", http.StatusOK)
}
