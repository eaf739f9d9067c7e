package forward

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"text/template"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"treecast/client"
)

// Invariant: a tip is text in every template. A template gets it only without markup, fills only the strings of a JSON
// document, and sets no header.

var templateFunctions = template.FuncMap{"quote": quoteLines, "truncate": truncateText}

// templateData is what a template gets. Its embedded entry is the first of Entries.
type templateData struct {
	templateEntry
	Entries []templateEntry
}

// renderer returns one value of a document.
type renderer func(templateData) (any, error)

// ParseTemplate returns the format of a file of package text/template. If fileName ends with .json, content
// is a JSON document whose string values are templates. Otherwise the body is plain text.
func ParseTemplate(fileName string, content []byte) (Format, error) {
	format := Format{contentType: textContentType, maxBatchBodySize: math.MaxInt, defaultBatchSize: 1, DefaultConcurrency: defaultConcurrency}
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	var document any = string(content)
	if err == nil && strings.EqualFold(filepath.Ext(fileName), ".json") {
		format.contentType = jsonContentType
		if err = json.Unmarshal(content, new(json.RawMessage)); err == nil { // A Decoder would ignore what follows the document.
			decoder := json.NewDecoder(bytes.NewReader(content))
			decoder.UseNumber()
			err = decoder.Decode(&document)
		}
	}
	var render renderer
	if err == nil {
		render, err = compileValue(fileName, document)
	}
	isJSON := format.contentType == jsonContentType
	format.encodeBody = func(entries []client.Entry, _ bool) ([]byte, error) {
		var data templateData
		for _, entry := range entries {
			data.Entries = append(data.Entries, newTemplateEntry(entry))
		}
		data.templateEntry = data.Entries[0]
		rendered, err := render(data)
		if isJSON {
			return encodeJSON(rendered), err
		}
		return []byte(rendered.(string)), err
	}
	if err == nil {
		sample := client.Entry{ID: strings.Repeat("0", 64), Tag: strings.Repeat("0", 64), Payload: bytes.Repeat([]byte("a"), client.MaxPayloadSize)}
		single, singleErr := format.encodeBody([]client.Entry{sample}, false) // An unknown field shows only now.
		batch, _ := format.encodeBody([]client.Entry{sample, sample}, true)
		format.omitsLaterEntries, err = bytes.Equal(single, batch), singleErr
	}
	if err != nil {
		return Format{}, fmt.Errorf("the template %s is invalid: %w", fileName, err)
	}
	return format, nil
}

// compileValue takes a result of json.Unmarshal.
func compileValue(name string, value any) (renderer, error) {
	switch value := value.(type) {
	case string:
		parsed, err := template.New(name).Funcs(templateFunctions).Parse(value)
		return func(data templateData) (any, error) {
			var output strings.Builder
			err := parsed.Execute(&output, data)
			return strings.TrimSpace(output.String()), err
		}, err
	case []any:
		return compileMembers(name, slices.All(value), func(members map[int]any) any {
			elements := make([]any, len(members))
			for index, element := range members {
				elements[index] = element
			}
			return elements
		})
	case map[string]any:
		return compileMembers(name, maps.All(value), func(members map[string]any) any { return members })
	}
	return func(templateData) (any, error) { return value, nil }, nil
}

// compileMembers returns the renderer of an array or an object, which collectMembers builds from its rendered members.
func compileMembers[Key comparable](name string, members iter.Seq2[Key, any], collectMembers func(map[Key]any) any) (_ renderer, err error) {
	renderers := map[Key]renderer{}
	for key, member := range members {
		if renderers[key], err = compileValue(name, member); err != nil {
			return nil, err
		}
	}
	return func(data templateData) (_ any, err error) {
		rendered := map[Key]any{}
		for key, render := range renderers {
			if rendered[key], err = render(data); err != nil {
				return nil, err
			}
		}
		return collectMembers(rendered), nil
	}, nil
}
