// Package web holds the inbox page, which a desk's browser gets from a file or from its node.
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

// commonPolicy forbids every source that is not listed, and every way to turn a string into markup or code.
const commonPolicy = "default-src 'none'; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// ContentSecurityPolicy lets the served page load from and connect to its node alone, and forbids framing.
const ContentSecurityPolicy = commonPolicy + "; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; frame-ancestors 'none'"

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
