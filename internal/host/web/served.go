package web

import (
	"bytes"
	"maps"
	"net/http"
	"path"
	"strings"
)

// servedHeaders allow one policy of Trusted Types, for the service worker's address.
var servedHeaders = http.Header{
	"Cache-Control": {"no-store"},
	"Content-Security-Policy": {"script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; manifest-src 'self'; frame-ancestors 'none'; " +
		strings.Replace(commonPolicy, "trusted-types 'none'", "trusted-types service-worker", 1)},
	"Cross-Origin-Opener-Policy":   {"same-origin"},
	"Cross-Origin-Resource-Policy": {"same-origin"},
	"Referrer-Policy":              {"same-origin"},
	"X-Content-Type-Options":       {"nosniff"},
}

// servedHead lets a phone add the page to its home screen, without which an iPhone shows no notification.
const servedHead = `<link rel="manifest" href="/assets/inbox.webmanifest">
  <title>`

// ServeFile writes the file of the inbox at urlPath for the HTTPS listener, and reports whether there is one.
func ServeFile(writer http.ResponseWriter, urlPath string) (exists bool) {
	var content []byte
	var contentType string
	switch {
	case urlPath == "/":
		content, contentType = readAsset("/assets/index.html")
		content = bytes.Replace(content, []byte("<title>"), []byte(servedHead), 1)
	case urlPath == "/serviceworker.js": // A worker's scope is at most its own directory.
		content, contentType = readAsset("/assets" + urlPath)
	case urlPath == "/assets/"+path.Base(urlPath):
		content, contentType = readAsset(urlPath)
	}
	if content == nil {
		return false
	}
	maps.Copy(writer.Header(), servedHeaders)
	writer.Header().Set("Content-Type", contentType)
	_, _ = writer.Write(content) // It fails only if the client has gone.
	return true
}
