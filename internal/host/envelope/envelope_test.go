package envelope

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func openPlaintext(plaintext, sealingToken string) (*Exchange, error) {
	sealed := newCipher(sealingToken).Seal(nil, nil, []byte(plaintext), nil)
	return OpenRequest(httptest.NewRequest(http.MethodPost, Path, bytes.NewReader(sealed)), "token")
}

func FuzzOpenRequest(f *testing.F) {
	f.Add(`{"method":"POST","target":"/v1/broadcasts?channel=a","headers":{"Authorization":"x"},"body_size":3}` + "\ntip  ")
	f.Add(`{"body_size":-1}`)
	f.Add(`{"body_size":9}` + "\n")
	f.Add(`{"target":"%"}`)
	f.Fuzz(func(t *testing.T, plaintext string) {
		if _, err := openPlaintext(plaintext, "other"); !errors.Is(err, ErrWrongKey) {
			t.Errorf("the error for another token is %v", err)
		}
		if exchange, err := openPlaintext(plaintext, "token"); err == nil && exchange.Request.Header.Get("Authorization") != "Bearer token" {
			t.Errorf("the request has the headers %v", exchange.Request.Header)
		}
	})
}

func TestResponseIsPaddedBoundedAndValidOnlyForItsRequest(t *testing.T) {
	exchange, err := openPlaintext("{}", "token")
	if err != nil {
		t.Fatal(err)
	}
	sealed, _ := exchange.SealResponse("epoch")
	if plaintext, err := exchange.aead.Open(nil, nil, sealed, exchange.Nonce[:]); len(plaintext) != responseBlockSize {
		t.Errorf("the response has %d bytes, with error %v; expected %d", len(plaintext), err, responseBlockSize)
	}
	if _, err := OpenRequest(httptest.NewRequest(http.MethodPost, Path, bytes.NewReader(sealed)), "token"); !errors.Is(err, ErrWrongKey) {
		t.Errorf("the error for a reflected response is %v", err)
	}
	_, writeErr := exchange.Write(make([]byte, maxResponseSize+1))
	if _, err := exchange.SealResponse("epoch"); writeErr == nil || err == nil {
		t.Errorf("the errors for an oversize response are %v and %v", writeErr, err)
	}
}

func TestChangeIsAdmittedOnce(t *testing.T) {
	var filter ReplayFilter
	read := &Exchange{Request: httptest.NewRequest(http.MethodGet, "/v1/status", nil)}
	epoch, isReadAdmitted := filter.AdmitRequest(read)
	change := &Exchange{Request: &http.Request{Method: http.MethodDelete}, Nonce: Nonce{1}, Epoch: epoch}
	if _, isAdmitted := filter.AdmitRequest(change); !isAdmitted || !isReadAdmitted {
		t.Errorf("the first read is admitted: %t; the first change: %t", isReadAdmitted, isAdmitted)
	}
	checkIsRefused := func(filter *ReplayFilter, description string) {
		if _, isAdmitted := filter.AdmitRequest(change); isAdmitted || len(filter.nonces) > maxNonceCount {
			t.Errorf("a replay %s is admitted: %t; the filter has %d nonces", description, isAdmitted, len(filter.nonces))
		}
	}
	checkIsRefused(&filter, "in its epoch")
	for index := range maxNonceCount {
		read.Nonce = Nonce{2, byte(index), byte(index >> 8)}
		filter.AdmitRequest(read)
	}
	checkIsRefused(&filter, "in the next epoch")
	checkIsRefused(new(ReplayFilter), "after a restart")
}

func TestReadIsNotReplayedAfterARestart(t *testing.T) {
	var filter ReplayFilter
	epoch, _ := filter.AdmitRequest(&Exchange{Request: httptest.NewRequest(http.MethodGet, "/v1/status", nil)})
	search := &Exchange{Request: httptest.NewRequest(http.MethodGet, "/v1/messages/search?text=word", nil), Nonce: Nonce{1}, Epoch: epoch}
	_, isAdmitted := filter.AdmitRequest(search)
	if _, isReplayed := new(ReplayFilter).AdmitRequest(search); !isAdmitted || isReplayed {
		t.Errorf("the search is admitted: %t; its replay: %t", isAdmitted, isReplayed)
	}
}

func TestResponseHoldsAFullListOfPins(t *testing.T) {
	// A pin has a payload and an amendment of 3,840 bytes each in base64, and its other fields.
	const pinCount, pinSize = 1000, 2*5120 + 700
	exchange, err := openPlaintext("{}", "token")
	if err == nil {
		_, err = exchange.Write(make([]byte, pinCount*pinSize))
	}
	if err != nil {
		t.Error(err)
	}
}
