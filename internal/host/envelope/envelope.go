// Package envelope carries the web inbox's requests and responses, encrypted under its session
// token. A page cannot pin a TLS key, and its browser can reuse a connection to a program that had the node's port earlier.
//
// The page never sends that token. Both directions use AES-256-GCM under a key derived from it.
package envelope

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

const (
	// Path is the endpoint of every envelope.
	Path = "/v1/envelopes"
	// SessionParameter holds the session token without its MAC. A header would need a CORS preflight.
	SessionParameter = "session"

	// requestSize is the size of every request's plaintext, so that a submission looks like a poll.
	requestSize = 5120
	// A response's plaintext is padded to a multiple of responseBlockSize.
	responseBlockSize = 2048
	// maxResponseSize holds the longest list of pins, which has no pages.
	maxResponseSize = 12 << 20
)

// ErrWrongKey means that a request was not encrypted under the expected token, or was altered.
var ErrWrongKey = errors.New("the envelope is not encrypted under a session token of this node")

// Nonce identifies a request.
type Nonce [12]byte

// requestHead is the first line of a request's plaintext.
type requestHead struct {
	Method   string            `json:"method"`
	Target   string            `json:"target"`
	Headers  map[string]string `json:"headers"`
	BodySize int               `json:"body_size"`
	Epoch    string            `json:"epoch"`
}

// responseHead is the first line of a response's plaintext.
type responseHead struct {
	Status     int    `json:"status"`
	RetryAfter string `json:"retry_after"`
	Epoch      string `json:"epoch"`
}

// Exchange is a decrypted request, and the http.ResponseWriter for it.
type Exchange struct {
	// Request has the session token in its Authorization header.
	Request *http.Request
	Nonce   Nonce
	// Epoch is that of the latest response that the sender has seen.
	Epoch string

	aead       cipher.AEAD
	header     http.Header
	statusCode int
	body       []byte
	writeErr   error
}

func newCipher(token string) cipher.AEAD {
	// No call can fail, because all sizes are constants.
	key, _ := hkdf.Key(sha256.New, []byte(token), nil, "treecast envelope", 32)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// OpenRequest decrypts the body of outer with token.
func OpenRequest(outer *http.Request, token string) (*Exchange, error) {
	aead := newCipher(token)
	sealed, err := io.ReadAll(io.LimitReader(outer.Body, int64(requestSize+aead.Overhead())))
	if err != nil {
		return nil, fmt.Errorf("read the envelope: %w", err)
	}
	plaintext, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, ErrWrongKey
	}
	var head requestHead
	line, rest, _ := bytes.Cut(plaintext, []byte("\n"))
	if err := json.Unmarshal(line, &head); err != nil {
		return nil, fmt.Errorf("decode the envelope: %w", err)
	}
	if head.BodySize < 0 || head.BodySize > len(rest) {
		return nil, fmt.Errorf("the envelope's body_size is %d; expected 0 to %d", head.BodySize, len(rest))
	}
	request, err := http.NewRequestWithContext(outer.Context(), head.Method, head.Target, bytes.NewReader(rest[:head.BodySize]))
	if err != nil {
		return nil, errors.New("the envelope's method or target is malformed") // err would reveal them.
	}
	request.Host = outer.Host
	for name, value := range head.Headers {
		request.Header.Set(name, value)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	return &Exchange{Request: request, Nonce: Nonce(sealed), Epoch: head.Epoch, aead: aead, header: http.Header{}, statusCode: http.StatusOK}, nil
}

// Header implements http.ResponseWriter. Only Retry-After is sent.
func (exchange *Exchange) Header() http.Header { return exchange.header }

// WriteHeader implements http.ResponseWriter.
func (exchange *Exchange) WriteHeader(statusCode int) { exchange.statusCode = statusCode }

// Write implements http.ResponseWriter.
func (exchange *Exchange) Write(data []byte) (int, error) {
	if len(exchange.body)+len(data) > maxResponseSize {
		exchange.writeErr = fmt.Errorf("the response exceeds the %d bytes of an envelope", maxResponseSize)
		return 0, exchange.writeErr
	}
	exchange.body = append(exchange.body, data...)
	return len(data), nil
}

// SealResponse encrypts what has been written, so that it is valid only for this request.
func (exchange *Exchange) SealResponse(epoch string) ([]byte, error) {
	plaintext, _ := json.Marshal(responseHead{exchange.statusCode, exchange.header.Get("Retry-After"), epoch}) // These types cannot fail.
	plaintext = append(append(plaintext, '\n'), exchange.body...)
	plaintext = append(plaintext, bytes.Repeat([]byte(" "), responseBlockSize-len(plaintext)%responseBlockSize)...)
	return exchange.aead.Seal(nil, nil, plaintext, exchange.Nonce[:]), exchange.writeErr
}
