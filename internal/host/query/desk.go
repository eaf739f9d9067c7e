package query

import (
	"errors"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const (
	deskPrefix = "desk:"
	// anyDesk selects every certified name.
	anyDesk = "*"
)

// parseDesk takes the rest of the token after deskPrefix. If that is empty, the name is the following phrase.
func (parser *parser) parseDesk(name string) (Query, error) {
	if phrase := parser.peekToken(); name == "" && strings.TrimLeft(phrase, quotationMarks) != phrase {
		if strings.TrimRight(phrase, quotationMarks) == phrase {
			return Query{}, errOpenPhrase
		}
		name = strings.Trim(phrase, quotationMarks)
		parser.index++
	}
	if name = strings.Join(strings.Fields(name), " "); name == "" {
		return Query{}, errors.New(`a name is missing after desk:, as in desk:"Radio North" or desk:*`)
	}
	return Query{operator: operatorDesk, deskName: norm.NFC.String(name)}, nil
}

// matchesDesk ignores only letter case, because names that differ in an accent can be those of two desks.
func (query *Query) matchesDesk(name string) bool {
	return name != "" && (query.deskName == anyDesk || strings.EqualFold(query.deskName, norm.NFC.String(name)))
}
