// Package client calls the HTTP API of a Treecast node.
package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// retryInterval is the delay before a reconnection, and between polls.
const retryInterval = 200 * time.Millisecond

// Client calls one node. It is safe for concurrent use.
type Client struct {
	// HandleStreamFailure, unless it is nil, gets each new reason for which the node cannot continue a stream, such as
	// a damaged file. The stream reconnects regardless. Set it before the first call.
	HandleStreamFailure func(message string)

	baseURL    string
	token      string
	httpClient *http.Client
}

// New returns a client for the API at baseURL, such as "http://127.0.0.1:7401".
// A third party that saw a submission would know its sender. So the client ignores proxy
// settings and redirects, and always uses TLS. For an http URL, the other end must be the node
// whose api_token or named token is token. For an https URL, it needs a valid certificate.
func New(baseURL, token string) *Client {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 30 * time.Second, DisableCompression: true}
	// A request's timeout leaves a dead HTTP/2 connection in use, and only a ping closes it.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 15 * time.Second}
	client := &Client{
		baseURL: strings.TrimSuffix(baseURL, "/"),
		token:   token,
		httpClient: &http.Client{
			Transport:     transport,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	if !strings.HasPrefix(strings.ToLower(baseURL), "https:") {
		transport.DialContext = client.dialNode
	}
	return client
}

// CloseIdleConnections releases the connections that no request is using.
func (client *Client) CloseIdleConnections() { client.httpClient.CloseIdleConnections() }

func (client *Client) newRequest(ctx context.Context, method, path string, query url.Values, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(context.WithValue(ctx, requestContextKey{}, ctx), method, client.baseURL+path, body)
	if err != nil {
		return nil, permanentError{err}
	}
	request.URL.RawQuery = query.Encode()
	request.Header.Set("Authorization", "Bearer "+client.token)
	return request, nil
}

// newQuery takes pairs of name and value, and omits those with an empty value.
func newQuery(pairs ...string) url.Values {
	query := url.Values{}
	for index := 0; index < len(pairs); index += 2 {
		if pairs[index+1] != "" {
			query.Set(pairs[index], pairs[index+1])
		}
	}
	return query
}

// sendRequest returns the body of a response that carries a result, and an
// *Error for any other response.
func (client *Client) sendRequest(request *http.Request) (io.ReadCloser, error) {
	// net/http asks for a connection only once it has validated the URL and the headers.
	var isValid atomic.Bool
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GetConn: func(string) { isValid.Store(true) }})
	response, err := client.httpClient.Do(request.WithContext(ctx))
	if _, isBadAddress := errors.AsType[*net.AddrError](err); isBadAddress || err != nil && !isValid.Load() && ctx.Err() == nil {
		return nil, permanentError{err}
	}
	if err != nil {
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusCreated, http.StatusAccepted:
		return response.Body, nil
	}
	defer response.Body.Close()
	apiErr := &Error{StatusCode: response.StatusCode}
	if err := json.NewDecoder(response.Body).Decode(apiErr); err != nil || apiErr.Code == "" {
		return nil, classifyForeignResponse(response, fmt.Errorf("%s answered %s without a Treecast error body", client.baseURL, response.Status))
	}
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		apiErr.RetryAfter = time.Duration(seconds) * time.Second
	}
	return nil, apiErr
}

// classifyForeignResponse makes err, which describes a response that is not the node's, permanent
// unless the response can be that of a proxy whose node is down.
func classifyForeignResponse(response *http.Response, err error) error {
	if response.StatusCode >= http.StatusInternalServerError {
		return err
	}
	return permanentError{err}
}

func fetchJSON[Result any](client *Client, request *http.Request) (result Result, err error) {
	body, err := client.sendRequest(request)
	if err != nil {
		return result, err
	}
	defer body.Close()
	encoded, err := io.ReadAll(body)
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err != nil {
		return result, fmt.Errorf("read the response to %s %s: %w", request.Method, request.URL.Path, err)
	}
	return result, nil
}

func getJSON[Result any](ctx context.Context, client *Client, path string, query url.Values) (Result, error) {
	return requestJSON[Result](ctx, client, http.MethodGet, path, query)
}

// requestJSON sends a request without a body.
func requestJSON[Result any](ctx context.Context, client *Client, method, path string, query url.Values) (result Result, err error) {
	request, err := client.newRequest(ctx, method, path, query, nil)
	if err != nil {
		return result, err
	}
	return fetchJSON[Result](client, request)
}

// waitForRetry sleeps for retryInterval, or returns the error of ctx.
func waitForRetry(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(retryInterval):
		return nil
	}
}
