package operator

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"treecast/internal/format/roster"
)

const (
	maxCSVSize = 64 << 20
	// maxTitleRowCount is how many rows may precede the header.
	maxTitleRowCount = 50
)

type column int

const (
	columnName column = iota
	columnEmail
	columnDomain
	columnRelay
	columnCount
)

// columnByHeader has headers in lower case, without spaces, hyphens and underscores.
var columnByHeader = map[string]column{
	"name": columnName, "desk": columnName, "deskname": columnName,
	"email": columnEmail, "emailaddress": columnEmail,
	"domain": columnDomain, "failuredomain": columnDomain,
	"relay": columnRelay,
}

var headerNormalizer = strings.NewReplacer(" ", "", "-", "", "_", "")

// relayQuestionPattern matches normalized headers such as "Relay?" and "Relay (yes/no)".
var relayQuestionPattern = regexp.MustCompile(`^relay[?:]?(\(.*\))?[?:]?$`)

// table reads the rows that follow a header.
type table struct {
	*csv.Reader
	header     []string
	headerLine int
	// fieldCountByLine covers the first rows of the file that are valid with this separator.
	fieldCountByLine map[int]int
	// maxTitleFilledCount is the greatest number of filled cells in a row above the header.
	maxTitleFilledCount int
	// fieldIndexes is -1 for an absent column.
	fieldIndexes [columnCount]int
}

// ParseInvitees reads a list of desks as a spreadsheet saves it. It also returns the
// headers of the columns that it ignored.
func ParseInvitees(input io.Reader) (invitees []Invitee, ignoredHeaders []string, err error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxCSVSize+1))
	if err != nil {
		return nil, nil, err
	}
	if len(text) > maxCSVSize {
		return nil, nil, fmt.Errorf("the file has more than %d MiB", maxCSVSize>>20)
	}
	if !bytes.Contains(text, []byte("\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n")) // "CSV (Macintosh)"
	}
	if err := checkEncoding(text); err != nil {
		return nil, nil, err
	}
	rows, err := findTable(text)
	if err != nil {
		return nil, nil, err
	}
	for index, header := range rows.header {
		if !slices.Contains(rows.fieldIndexes[:], index) && !isBlank(header) {
			ignoredHeaders = append(ignoredHeaders, header)
		}
	}
	list, err := rows.readList()
	for _, row := range list {
		invitees = append(invitees, row.Invitee)
	}
	return invitees, ignoredHeaders, err
}

// checkEncoding also refuses null bytes, which UTF-16 without a byte order mark and a workbook have.
func checkEncoding(text []byte) error {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		if lineNumber++; !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return fmt.Errorf(`line %d is not UTF-8: %.100q; in a spreadsheet, save as "CSV UTF-8"`, lineNumber, bytes.TrimSpace(line))
		}
	}
	return nil
}

// listCandidates returns a table for each of the first rows that has a name column with
// some separator, in the order of their lines.
func listCandidates(text []byte) (candidates []*table) {
	for _, separator := range ",;\t|" {
		rows, fieldCountByLine := newTable(text, separator), map[int]int{}
		for rowIndex := range maxTitleRowCount {
			fields, err := rows.Read()
			if err != nil {
				continue
			}
			line, _ := rows.FieldPos(0)
			if fieldCountByLine[line] = len(fields); !slices.ContainsFunc(fields, isNameHeader) {
				continue
			}
			candidate := newTable(text, separator)
			for range rowIndex + 1 {
				candidate.maxTitleFilledCount = max(candidate.maxTitleFilledCount, countFilled(candidate.header))
				candidate.header, _ = candidate.Read()
			}
			candidate.headerLine, candidate.fieldCountByLine = line, fieldCountByLine
			candidates = append(candidates, candidate)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *table) int {
		return cmp.Or(a.headerLine-b.headerLine, countKnown(b.header)-countKnown(a.header))
	})
	return candidates
}

// isTitleOf reports whether the header of rows, such as "Desk", can only be a title above later.
func (rows *table) isTitleOf(later *table) bool {
	if nameIndex := slices.IndexFunc(rows.header, isNameHeader); rows.Comma == later.Comma && nameIndex < len(later.header) && len(later.header) <= len(rows.header) {
		if _, isKnown := findColumn(later.header[nameIndex]); !isKnown && !isBlank(later.header[nameIndex]) {
			return false // later may be a desk's row, with values in columns that have no header.
		}
	}
	return countFilled(later.header) > 1 && (countFilled(rows.header) == 1 || rows.fieldCountByLine[later.headerLine] <= 1)
}

// findTable returns the first row with a name column that is no title. It refuses a file in
// which a later row could be either data or the real header.
func findTable(text []byte) (best *table, err error) {
	for _, candidate := range listCandidates(text) {
		switch {
		case best == nil:
			best = candidate
		case countKnown(candidate.header) < countKnown(best.header) && !hasOnlyKnownHeaders(candidate.header), isSameHeader(candidate.header, best.header):
		case best.isTitleOf(candidate):
			best = candidate
		default:
			return nil, fmt.Errorf("the header could be %.100q on line %d or %.100q on line %d; "+
				`remove the title, or change the cell that has the word "name" or "desk"`,
				best.header, best.headerLine, candidate.header, candidate.headerLine)
		}
	}
	if best == nil {
		return nil, errors.New(`found no header row with a column "name"; the optional columns are "email", "domain" and "relay". Save a spreadsheet as "CSV UTF-8"`)
	}
	// Unlike "name", the word "desk" is a plausible value.
	isDesk := func(header string) bool { return string(normalizeName(header)) == "desk" }
	if filledCount := countFilled(best.header); countKnown(best.header) == 1 && slices.ContainsFunc(best.header, isDesk) &&
		filledCount > 1 && filledCount <= best.maxTitleFilledCount {
		return nil, fmt.Errorf(`the header could be %.100q on line %d or an earlier row; give the column of names the header "name"`, best.header, best.headerLine)
	}
	for index, header := range best.header {
		if known, isKnown := findColumn(header); isKnown {
			if other := best.fieldIndexes[known]; other >= 0 {
				return nil, fmt.Errorf("the columns %q and %q mean the same; rename or remove one", best.header[other], header)
			}
			best.fieldIndexes[known] = index
		}
	}
	return best, nil
}

func newTable(text []byte, separator rune) *table {
	reader := csv.NewReader(bytes.NewReader(text))
	// Trimming would also remove the tab after an empty field.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return &table{Reader: reader, fieldIndexes: [columnCount]int{-1, -1, -1, -1}}
}

func findColumn(header string) (column, bool) {
	if header = normalizeHeader(header); relayQuestionPattern.MatchString(header) {
		return columnRelay, true
	}
	known, isKnown := columnByHeader[header]
	return known, isKnown
}

func normalizeHeader(header string) string {
	return headerNormalizer.Replace(string(normalizeName(header)))
}

func isSameHeader(fields, header []string) bool {
	return slices.EqualFunc(fields, header, func(a, b string) bool { return normalizeHeader(a) == normalizeHeader(b) })
}

func isNameHeader(header string) bool {
	known, isKnown := findColumn(header)
	return isKnown && known == columnName
}

func countKnown(headers []string) (count int) {
	for _, header := range headers {
		if _, isKnown := findColumn(header); isKnown {
			count++
		}
	}
	return count
}

// hasOnlyKnownHeaders reports whether fields has at least two known headers, and no other text.
func hasOnlyKnownHeaders(fields []string) bool {
	return countKnown(fields) >= max(countFilled(fields), 2)
}

func isBlank(field string) bool { return strings.TrimSpace(field) == "" }

func countFilled(fields []string) (count int) {
	for _, field := range fields {
		if !isBlank(field) {
			count++
		}
	}
	return count
}

func (rows *table) readList() (list []listRow, err error) {
	lineByName, nextLine := map[string]int{}, 0
	for {
		fields, err := rows.Read()
		switch {
		case errors.Is(err, io.EOF) && len(list) == 0:
			return nil, errors.New("no desk follows the header row")
		case errors.Is(err, io.EOF):
			if err := checkForNotes(list); err != nil {
				return nil, err
			}
			return list, nil
		case err != nil:
			return nil, err
		case countFilled(fields) == 0 || isSameHeader(fields, rows.header):
			continue
		case len(list) == roster.MaxMemberCount:
			return nil, fmt.Errorf("the file has more than %d desks", roster.MaxMemberCount)
		}
		line, _ := rows.FieldPos(0)
		invitee, err := rows.parseRow(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		name := foldName(invitee.Name)
		if firstLine, exists := lineByName[name]; exists {
			return nil, fmt.Errorf("line %d: the name %q is also on line %d; every desk needs its own", line, invitee.Name, firstLine)
		}
		row := rows.classifyRow(invitee, fields)
		row.line, row.followsEmptyRow = line, line > nextLine
		list, lineByName[name] = append(list, row), line
		nextLine = line + 1 + strings.Count(strings.Join(fields, ""), "\n")
	}
}

func (rows *table) parseRow(fields []string) (Invitee, error) {
	if len(fields) > len(rows.header) && countFilled(fields[len(rows.header):]) > 0 {
		return Invitee{}, fmt.Errorf("the row has %d fields and the header %d; put a value that contains %q in quotation marks", len(fields), len(rows.header), rows.Comma)
	}
	if len(fields) == 1 && countFilled(rows.header) > 1 {
		return Invitee{}, fmt.Errorf("the row %.100q has no separator %q; remove it if it is a note", fields[0], rows.Comma)
	}
	getField := func(known column) string {
		if index := rows.fieldIndexes[known]; index >= 0 && index < len(fields) {
			return fields[index]
		}
		return ""
	}
	invitee := Invitee{Name: getField(columnName), Email: getField(columnEmail), Domain: getField(columnDomain)}
	switch relay := string(normalizeName(getField(columnRelay))); relay {
	case "":
	case "yes", "y", "true", "1", "auto", "standby":
		invitee.IsRelayAllowed = true
	case "no", "n", "false", "0":
		invitee.IsRelayBarred = true
	default:
		return Invitee{}, fmt.Errorf(`relay is %.100q; expected "yes", "no" or nothing`, relay)
	}
	return invitee, invitee.normalize()
}
