package test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"treecast/internal/host/devnet"
)

// interceptor answers a request in place of node, or passes it on.
type interceptor func(writer http.ResponseWriter, request *http.Request, node http.Handler)

// apiProxy is a tunnel to a node's API whose faults a test controls.
type apiProxy struct {
	url       string
	intercept atomic.Pointer[interceptor]
}

func startAPIProxy(t *testing.T, node devnet.Node) *apiProxy {
	target, err := url.Parse(node.Config.APIURL())
	checkNoError(t, err)
	proxy, forwarder := &apiProxy{}, httputil.NewSingleHostReverseProxy(target)
	forwarder.Transport = &http.Transport{DisableKeepAlives: true}
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy.removeInterceptor()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithCancel(request.Context())
		defer cancel()
		defer context.AfterFunc(t.Context(), cancel)()
		(*proxy.intercept.Load())(writer, request.WithContext(ctx), forwarder)
	}))
	t.Cleanup(server.Close)
	proxy.url = server.URL
	return proxy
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
	link, err := node.Client.CreateInboxURL(tab.ctx)
	checkNoError(tab.t, err)
	runAction(tab, chromedp.Navigate(strings.Replace(link, node.Config.APIURL(), proxy.url, 1)))
	tab.waitForText("#feed-title", "All tips")
}
