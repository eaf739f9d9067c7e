package operator

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Every desk is a vote against the fault bound, so a note, total or heading must not become one. A spreadsheet
// saves such a row like a desk that has only a name, and only the other rows, or its position among them, tell them apart.

const (
	// maxNoteRowCount rows after an empty row, and no more than precede it, can be notes. More are a second group of desks.
	maxNoteRowCount = 5
	// minCompleteRowCount rows show what a desk's row looks like in this list.
	minCompleteRowCount = 2
)

// listRow is a row below the header.
type listRow struct {
	Invitee
	line            int
	followsEmptyRow bool
	// isBare: beside the name, the row has no email address, no value of relay, and otherwise only numbers.
	isBare bool
	// isComplete: the row has an email address, the relay value yes, or text in an ignored column.
	// A domain and the value no do not count, because a list has those only for its exceptions.
	isComplete bool
}

func (rows *table) classifyRow(invitee Invitee, fields []string) listRow {
	row := listRow{Invitee: invitee, isComplete: strings.Contains(invitee.Email, "@") || invitee.IsRelayAllowed}
	row.isBare = !row.isComplete && !invitee.IsRelayBarred
	for index, field := range fields {
		if index != rows.fieldIndexes[columnName] && index != rows.fieldIndexes[columnEmail] && strings.ContainsFunc(field, unicode.IsLetter) {
			row.isBare = false
			row.isComplete = row.isComplete || !slices.Contains(rows.fieldIndexes[:], index)
		}
	}
	return row
}

// checkForNotes returns an error for the first row that could be either a note or a desk.
func checkForNotes(rows []listRow) error {
	// Empty rows separate nothing if all desks have one between them.
	if len(rows) > 2 && !slices.ContainsFunc(rows[1:], func(row listRow) bool { return !row.followsEmptyRow }) {
		rows = slices.Clone(rows)
		for index := range rows {
			rows[index].followsEmptyRow = false
		}
	}
	bareTailIndex := len(rows)
	for bareTailIndex > 1 && rows[bareTailIndex-1].isBare {
		bareTailIndex--
	}
	var candidates []listRow
	areOthersComplete, completeCount, bareCount := true, 0, 0
	for index, row := range rows {
		if row.isComplete {
			completeCount++
		} else if row.isBare {
			bareCount++
		}
		isSeparated := index > 0 && row.isBare && row.followsEmptyRow
		switch {
		case row.isBare && !strings.ContainsFunc(row.Name, isAlphanumeric):
			return newNoteError(row, "")
		case isSeparated && index >= bareTailIndex && len(rows)-index <= min(index, maxNoteRowCount):
			return newNoteError(row, ", or remove the empty rows above it")
		case isSeparated || index >= bareTailIndex || index == 0 && row.isBare:
			candidates = append(candidates, row)
		default:
			areOthersComplete = areOthersComplete && row.isComplete
		}
	}
	if len(candidates) > 0 && areOthersComplete && len(rows)-len(candidates) >= minCompleteRowCount {
		return newNoteError(candidates[0], "")
	}
	if bareCount > 0 && completeCount >= max(bareCount, minCompleteRowCount) {
		return newNoteError(rows[slices.IndexFunc(rows, func(row listRow) bool { return row.isBare })], fmt.Sprintf("; %d of the %d rows have only a name", bareCount, len(rows)))
	}
	return nil
}

func isAlphanumeric(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsNumber(character)
}

func newNoteError(row listRow, suffix string) error {
	return fmt.Errorf("line %d: %.100q could be a note, total or heading; remove it, or if it is a desk, fill in its email, or \"auto\" in a column \"relay\"%s",
		row.line, row.Name, suffix)
}
