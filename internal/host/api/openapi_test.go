package api

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/host/inboxlog"
)

// The tests in directory test check the description against a running node. This
// one covers what such a node rarely returns.
func TestDescriptionCoversRoutesFieldsAndCodes(t *testing.T) {
	description, err := openapi3.NewLoader().LoadFromData(openAPIDescription)
	if err == nil {
		err = description.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, endpoint := range newHandler(testToken, t.TempDir(), nil, nil).routes {
		item := description.Paths.Value(endpoint.path)
		if item == nil || item.GetOperation(endpoint.method) == nil {
			t.Fatalf("openapi.yaml lacks %s %s", endpoint.method, endpoint.path)
		}
		var names []string
		for _, parameter := range item.GetOperation(endpoint.method).Parameters {
			if parameter.Value.In == openapi3.ParameterInQuery {
				names = append(names, parameter.Value.Name)
			}
		}
		if !slices.Equal(names, endpoint.parameterNames) {
			t.Errorf("openapi.yaml gives %s the parameters %q; expected %q", endpoint.path, names, endpoint.parameterNames)
		}
	}
	schemas := description.Components.Schemas
	for _, body := range []reflect.Type{reflect.TypeFor[client.Status](), reflect.TypeFor[client.Entry](), reflect.TypeFor[client.Receipt](), reflect.TypeFor[client.Channel](), reflect.TypeFor[client.Reply](), reflect.TypeFor[client.KeyringEntry]()} {
		for _, field := range reflect.VisibleFields(body) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.IsExported() && !field.Anonymous && schemas[body.Name()].Value.Properties[name] == nil {
				t.Errorf("openapi.yaml lacks the property %s of %s", name, body.Name())
			}
		}
	}
	for code := range statusCodeByErrorCode {
		if err := schemas["Error"].Value.Properties["error"].Value.VisitJSON(string(code)); err != nil {
			t.Errorf("openapi.yaml lacks the error code %s", code)
		}
	}
	for _, gap := range []inboxlog.Gap{
		{Reason: inboxlog.GapRetention, EntryCount: 9}, {Reason: inboxlog.GapUnreadable, EntryCount: 1},
		{Reason: inboxlog.GapMissed, Missed: inbox.Gap{From: 1e9, Until: 2e9}}, {Reason: inboxlog.GapMissed, Missed: inbox.Gap{Sequence: 4}},
	} {
		var decoded any
		if err = json.Unmarshal(new(entryEncoder).appendEntry(nil, inboxlog.Entry{Cursor: "c", Gap: &gap}), &decoded); err == nil {
			err = schemas["Entry"].Value.VisitJSON(decoded)
		}
		if err != nil {
			t.Errorf("gap %+v: %v", gap, err)
		}
	}
}
