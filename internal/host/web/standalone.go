package web

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"html"
	"io/fs"
	"path"
	"strings"
)

// BuildStandalonePage returns the inbox as one document that loads nothing, and calls the node at apiURL with
// sessionToken. A browser that opens it from a private file runs no code from whoever has the node's port.
func BuildStandalonePage(apiURL, sessionToken string) []byte {
	paths, _ := fs.Glob(assets, "assets/*") // The pattern is a valid constant.
	urlByModule := map[string]string{}
	var replacements []string
	for _, assetPath := range append(paths, patternPath) {
		name := path.Base(assetPath)
		content, contentType := readAsset("/assets/" + name)
		// A data URL is no base for a relative import, so the import map resolves bare names.
		dataURL := fmt.Sprintf("data:%s;base64,%s", strings.ReplaceAll(contentType, " ", ""),
			base64.StdEncoding.EncodeToString([]byte(strings.ReplaceAll(string(content), " from './", " from '"))))
		if replacements = append(replacements, "/assets/"+name, dataURL); path.Ext(name) == ".js" {
			urlByModule[name] = dataURL
		}
	}
	importMap, _ := json.Marshal(map[string]any{"imports": urlByModule}) // Strings cannot fail.
	digest := sha256.Sum256(importMap)
	policy := fmt.Sprintf("script-src data: 'sha256-%s'; style-src data:; img-src data:; connect-src %s; %s",
		base64.StdEncoding.EncodeToString(digest[:]), formatPolicySource(apiURL), commonPolicy)
	head := fmt.Sprintf(`<meta http-equiv="Content-Security-Policy" content="%s">
  <meta id="standalone" data-api-url="%s" data-session="%s">
  <script type="importmap">%s</script>
  <title>`, html.EscapeString(policy), html.EscapeString(apiURL), html.EscapeString(sessionToken), importMap)
	page, _ := readAsset("/assets/index.html")
	return []byte(strings.NewReplacer(append(replacements, "<title>", head)...).Replace(string(page)))
}

// formatPolicySource replaces an IPv6 address, which a policy cannot name, by a wildcard.
func formatPolicySource(apiURL string) string {
	if _, port, isIPv6 := strings.Cut(apiURL, "]"); isIPv6 {
		return "http://*" + port
	}
	return apiURL
}
