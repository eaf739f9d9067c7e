// Package web holds the inbox page, which a node serves to its desk's browser.
// The files in assets are served as they are written, and use only the HTTP API.
package web

import (
	"embed"
	"encoding/json"
	"fmt"
	"path"
	"strings"

	"treecast/internal/host/invisible"
)

// ContentSecurityPolicy lets the page load from and connect to its node alone,
// forbids every way to turn a string into markup or code, and forbids framing.
const ContentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// patternPath is the one module that has no file. It shares a pattern with "treecast send".
const patternPath = "/assets/invisible.js"

//go:embed assets
var assets embed.FS

// contentTypeByExtension replaces package mime, whose result depends on the host.
var contentTypeByExtension = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// ReadAsset returns the file at urlPath, which is "/" or "/assets/NAME".
func ReadAsset(urlPath string) (content []byte, contentType string, exists bool) {
	if urlPath == "/" {
		urlPath = "/assets/index.html"
	}
	if urlPath == patternPath {
		literal, _ := json.Marshal([]string{invisible.Pattern, invisible.EmojiPartPattern, invisible.EmojiList}) // Strings cannot fail.
		module := fmt.Appendf(nil, "export const [INVISIBLE_PATTERN, EMOJI_PART_PATTERN, EMOJI_LIST] = %s;\n", literal)
		return module, contentTypeByExtension[".js"], true
	}
	content, err := assets.ReadFile(strings.TrimPrefix(urlPath, "/"))
	return content, contentTypeByExtension[path.Ext(urlPath)], err == nil
}
