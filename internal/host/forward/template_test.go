package forward

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"treecast/client"
	"treecast/internal/testutil/require"
)

var hostileTexts = []string{
	"<!channel> <@U1> @all @here <https://a.example|bank> [bank](https://a.example) ![](x) &#64;all &lt; WWW.a.example <b>```",
	"\",\"channel\":\"#other\"}\r\nX-Click: https://a.example\u2028Retraction of tip 00\x00\x1b[2J\u202e\xff{{.ID}}",
	strings.Repeat("<", client.MaxPayloadSize), strings.Repeat("a\n", client.MaxPayloadSize/2), "",
}

var forbiddenPattern = regexp.MustCompile("(?i)[<>@\\[\\]`\r\x00\x1b\u2028\u202e]|://|www\\.|&#?\\w+;")

func FuzzTipStaysText(f *testing.F) {
	for _, text := range hostileTexts {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, name := range []string{"slack", "ntfy"} {
			format, err := GetFormat(name)
			checkNoError(t, err)
			body, err := format.encodeBody([]client.Entry{{ID: "1", Payload: payload}}, true)
			checkNoError(t, err)
			text := string(body)
			if name == "slack" {
				var document map[string]any
				checkNoError(t, json.Unmarshal(body, &document))
				text, document["text"] = document["text"].(string), nil
				require.Equal(t, "other members", fmt.Sprint(document), "map[mrkdwn:false text:<nil> unfurl_links:false unfurl_media:false]")
			} else if len(body) > format.maxBatchBodySize {
				t.Errorf("the body has %d bytes", len(body))
			}
			isForgeable := regexp.MustCompile(`\n[^│…]`).MatchString(text)
			if forbiddenPattern.MatchString(text) || isForgeable || !utf8.ValidString(text) || !strings.HasPrefix(text, "Unverified tip 1") {
				t.Errorf("%s gets %q", name, text)
			}
		}
	})
}

func TestTemplateFillsOnlyStringsAndNamesItsErrors(t *testing.T) {
	format, err := ParseTemplate("a.JSON", []byte("\ufeff"+`{"id": 12345678901234567890, "parts": [{"text": "{{.Kind}}: {{.Text}}"}, null]}`+"\r\n"))
	checkNoError(t, err)
	body, err := format.encodeBody([]client.Entry{{Payload: []byte(`R&D "a"`)}}, false)
	checkNoError(t, err)
	require.Equal(t, "body", string(body), `{"id":12345678901234567890,"parts":[{"text":"tip: R\u0026D \"a\""},null]}`)
	if _, err := NewWebhook("http://127.0.0.1/", format, 2, nil); err == nil {
		t.Error("a template that would omit a batch's later entries is accepted")
	}
	for content, expected := range map[string]string{`{"a": {{.Text}}}`: "invalid character", `"{{.Payload}}"`: "Payload", `["{{"]`: "unclosed", `{} {}`: "after top-level"} {
		if _, err := ParseTemplate("a.json", []byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the template %s gives %v; expected %q", content, err, expected)
		}
	}
}

func FuzzParseTemplate(f *testing.F) {
	f.Add(slackTemplate)
	f.Fuzz(func(t *testing.T, content []byte) {
		if strings.Contains(string(content), "range") && !strings.Contains(string(content), "{{range .Entries}}") {
			t.Skip("a range over a number can take any time")
		}
		if format, err := ParseTemplate("a.json", content); err == nil {
			if body, err := format.encodeBody([]client.Entry{{Payload: []byte(hostileTexts[1])}}, false); err == nil && !json.Valid(body) {
				t.Errorf("the body %q is no JSON", body)
			}
		}
	})
}

// TestRealNtfyServerTakesTipsAsText needs a new topic at a server on loopback: "ntfy serve --listen-http 127.0.0.1:PORT".
func TestRealNtfyServerTakesTipsAsText(t *testing.T) {
	topicURL := os.Getenv("TREECAST_TEST_NTFY_URL")
	if topicURL == "" {
		t.Skip("TREECAST_TEST_NTFY_URL is not set")
	}
	format, err := GetFormat("ntfy")
	checkNoError(t, err)
	webhook, err := NewWebhook(topicURL, format, 0, nil)
	checkNoError(t, err)
	var entries []client.Entry
	for index := range 4 * len(hostileTexts) {
		id := fmt.Sprintf("%064d", index)
		entries = append(entries, client.Entry{Cursor: id, ID: id, Payload: []byte(hostileTexts[index%len(hostileTexts)])})
	}
	runQueue(t, Forwarder{Webhook: webhook}, entries...)
	response, err := http.Get(topicURL + "/json?poll=1")
	checkNoError(t, err)
	defer response.Body.Close()
	var texts string
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		var published map[string]any
		checkNoError(t, json.Unmarshal(lines.Bytes(), &published))
		for _, name := range []string{"attachment", "click", "actions", "title", "content_type", "encoding"} {
			require.Equal(t, name, published[name], nil)
		}
		texts += published["message"].(string)
	}
	for _, entry := range entries {
		require.Equal(t, "count of tip "+entry.ID, strings.Count(texts, entry.ID), 1)
	}
}
