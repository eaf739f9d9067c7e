// Package web holds the inbox page, which a desk's browser gets from a private file. The loopback API does not serve it, because a browser
// cannot tell the node from another program at that port. The HTTPS listener does. The files in assets need no build step, and use only the HTTP API.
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

	".webmanifest": "application/manifest+json",
}

// readAsset returns the file at urlPath, which is patternPath or "/assets/NAME" for a file in assets.
func readAsset(urlPath string) (content []byte, contentType string) {
	if urlPath == patternPath {
		literal, _ := json.Marshal([]string{invisible.Pattern, invisible.EmojiPartPattern, invisible.EmojiList}) // Strings cannot fail.
		module := fmt.Appendf(nil, "export const [INVISIBLE_PATTERN, EMOJI_PART_PATTERN, EMOJI_LIST] = %s;\n", literal)
		return module, contentTypeByExtension[".js"]
	}
	content, _ = assets.ReadFile(strings.TrimPrefix(urlPath, "/")) // It is nil if there is no such file.
	return content, contentTypeByExtension[path.Ext(urlPath)]
}
