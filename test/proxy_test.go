package test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"treecast/client"
	"treecast/internal/host/devnet"
	"treecast/internal/host/envelope"
	"treecast/internal/testutil/apitest"
)

// interceptor answers a request in place of node, or passes it on.
type interceptor func(writer http.ResponseWriter, request *http.Request, node http.Handler)

// outerWriterKey gives an interceptor the http.ResponseWriter outside the envelope.
type outerWriterKey struct{}

// apiProxy is a tunnel to a node's API whose faults a test controls. It knows the API's and the sessions' tokens,
// so that an interceptor gets the request inside TLS or an envelope.
type apiProxy struct {
	url       string
	intercept atomic.Pointer[interceptor]
	// isOpaque makes an interceptor get the envelope itself, as any other listener does.
	isOpaque atomic.Bool
	// tokenBySession has the values of envelope.SessionParameter as keys.
	tokenBySession sync.Map
}

func startAPIProxy(t *testing.T, node devnet.Node) *apiProxy {
	target, err := url.Parse(node.Config.APIURL())
	checkNoError(t, err)
	proxy, forwarder := &apiProxy{}, httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = &http.Transport{DisableKeepAlives: true}
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	forwarder.ModifyResponse = proxy.recordSession
	proxy.removeInterceptor()
	server := apitest.StartServer(t, node.Config.APIToken, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(t.Context(), cancel)()
		proxy.serveRequest(writer, request.WithContext(context.WithValue(ctx, outerWriterKey{}, writer)), forwarder)
	}))
	proxy.url = server.URL
	return proxy
}

func (proxy *apiProxy) recordSession(response *http.Response) error {
	if response.Request.URL.Path != "/v1/sessions" || response.StatusCode != http.StatusCreated {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	var session client.Credential
	if err := cmp.Or(err, json.Unmarshal(body, &session)); err != nil {
		return err
	}
	proxy.tokenBySession.Store(session.Token[:strings.LastIndex(session.Token, ".")], session.Token)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return nil
}

func (proxy *apiProxy) serveRequest(writer http.ResponseWriter, request *http.Request, node http.Handler) {
	intercept := *proxy.intercept.Load()
	token, isKnown := proxy.tokenBySession.Load(request.URL.Query().Get(envelope.SessionParameter))
	if !isKnown || proxy.isOpaque.Load() {
		intercept(writer, request, node)
		return
	}
	allowFileOrigin(writer)
	exchange, err := envelope.OpenRequest(request, token.(string))
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	intercept(exchange, exchange.Request, node)
	sealed, _ := exchange.SealResponse("")
	_, _ = writer.Write(sealed)
}

// allowFileOrigin lets the inbox read a response that is not from the node.
func allowFileOrigin(writer http.ResponseWriter) {
	writer.Header().Set("Access-Control-Allow-Origin", "null")
}

// setInterceptor passes the requests whose method and path start with prefix, such as "POST /v1", to intercept.
func (proxy *apiProxy) setInterceptor(prefix string, intercept interceptor) {
	selected := interceptor(func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if strings.HasPrefix(request.Method+" "+request.URL.Path, prefix) {
			intercept(writer, request, node)
		} else {
			node.ServeHTTP(writer, request)
		}
	})
	proxy.intercept.Store(&selected)
}

func (proxy *apiProxy) removeInterceptor() {
	proxy.setInterceptor("", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		node.ServeHTTP(writer, request)
	})
}

func dropResponse(writer http.ResponseWriter, request *http.Request, node http.Handler) {
	node.ServeHTTP(httptest.NewRecorder(), request)
	writer.WriteHeader(http.StatusBadGateway)
}

func dropRequest(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
	writer.WriteHeader(http.StatusBadGateway)
}

func stallRequest(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
	<-request.Context().Done()
}

// openInboxThrough is openInbox at the address of proxy.
func (tab *browser) openInboxThrough(proxy *apiProxy, node devnet.Node) {
	node.Config.APIAddress = netip.MustParseAddrPort(strings.TrimPrefix(proxy.url, "http://"))
	tab.openInbox(node)
}
