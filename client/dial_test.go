package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"treecast/internal/host/nodeproof"
)

func TestListenerWithoutAValidProofGetsNoRequest(t *testing.T) {
	for name, getProof := range map[string]func(nonce string) string{
		"no proof":                          func(string) string { return "" },
		"another token":                     func(nonce string) string { return nodeproof.Sign("other", nonce, time.Hour) },
		"a recorded proof":                  func(string) string { return nodeproof.Sign("token", "earlier", time.Hour) },
		"relayed from a node started later": func(nonce string) string { return nodeproof.Sign("token", nonce, -time.Microsecond) },
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Get("Authorization") != "" || request.ContentLength != 0 {
					t.Errorf("the listener got %s %s with the token or a body", request.Method, request.URL)
				}
				writer.Header().Set(nodeproof.ProofHeader, getProof(request.Header.Get(nodeproof.ChallengeHeader)))
				fmt.Fprint(writer, acceptedResponse.body)
			}))
			defer server.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := New(server.URL, "token").Submit(ctx, Submission{Payload: []byte("tip")}, 0); err == nil || errors.Is(err, ErrOutcomeUnknown) {
				t.Errorf("Submit returned %v; expected an error that means not sent", err)
			}
		})
	}
}
