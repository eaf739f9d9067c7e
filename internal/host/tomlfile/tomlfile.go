// Package tomlfile decodes the TOML files that users edit.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// typeMismatchPattern captures the TOML type and the kind of Go type in the decoder's message.
var typeMismatchPattern = regexp.MustCompile(`cannot decode TOML (.+) into struct field .+ of type \*?(\[\]|[a-z]*)`)

var expectationByKind = map[string]string{
	"string": "text in quotation marks", "bool": "true or false", "[]": "an array",
	"float": "a number", "int": "a whole number", "uint": "a whole number",
}

// Decode fills target, which points to a struct. It ignores a byte order mark and refuses
// unknown keys. An error names the line but does not quote it, because it may hold a secret.
func Decode(document []byte, target any) error {
	if !utf8.Valid(document) {
		return errors.New("the file is not UTF-8; save it in that encoding")
	}
	document = bytes.TrimPrefix(document, []byte("\ufeff"))
	err := toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("line %d: %s", line, describeError(document, malformed))
	}
	return err
}

// describeError replaces the messages that name Go types, or one byte of a longer character.
func describeError(document []byte, err *toml.DecodeError) string {
	if match := typeMismatchPattern.FindStringSubmatch(err.Error()); match != nil {
		description := fmt.Sprintf("%s cannot be a TOML %s", strings.Join(err.Key(), "."), match[1])
		if expectation, exists := expectationByKind[match[2]]; exists {
			description += "; expected " + expectation
		}
		return description
	}
	line, column := err.Position()
	if lines := bytes.Split(document, []byte("\n")); line <= len(lines) && column <= len(lines[line-1]) {
		if character, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
			return fmt.Sprintf("unexpected character %#U in column %d; TOML needs ASCII spaces and quotation marks", character, column)
		}
	}
	return strings.TrimPrefix(err.Error(), "toml: ")
}
