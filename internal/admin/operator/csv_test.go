package operator

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"treecast/internal/admin/enrollment"
	"treecast/internal/testutil/knownbug"
)

const cleanSheet = "name,email,domain,relay\n\"Radio Åbo, Öst\",abo@example.org,,no\nNorth,,Host 1,yes\n"

func TestSheetsGiveTheSameDesksHoweverTheyAreSaved(t *testing.T) {
	expected := []Invitee{{"Radio Åbo, Öst", "abo@example.org", "", true, false}, {"North", "", "Host 1", false, true}}
	utf16Sheet, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanSheet)
	for name, sheet := range map[string]string{
		"clean":             cleanSheet,
		"BOM and CRLF":      "\ufeff" + strings.ReplaceAll(cleanSheet, "\n", "\r\n"),
		"CR":                strings.ReplaceAll(cleanSheet, "\n", "\r"),
		"UTF-16":            utf16Sheet,
		"title":             "Desks, 2027\nName\n\n" + cleanSheet,
		"empty rows":        ",,,\n" + strings.ReplaceAll(cleanSheet, "\n", "\n, ,,\n\n"),
		"semicolons":        "sep=;\nDesk;;;\nDESK NAME;E-mail;Failure_Domain;Relay\nRadio Åbo, Öst;abo@example.org;;FALSE\nNorth;;Host 1;TRUE\n",
		"tabs, other order": "\tRelay\tPhone\tDomain\tName\tEmail\n\tNo \t1\t\t Radio  Åbo,\u00a0Öst\tabo@example.org\n\tY\t2\tHost 1\tNorth\n",
	} {
		if invitees, _, err := ParseInvitees(strings.NewReader(sheet)); err != nil || !slices.Equal(invitees, expected) {
			t.Errorf("%s: got %+v and error %v", name, invitees, err)
		}
	}
}

func TestAmbiguousSheetsNameTheCause(t *testing.T) {
	for sheet, expected := range map[string]string{
		"":                             "no header row",
		"North\nSouth\n":               "no header row",
		"name\n\n":                     "no desk follows",
		"name,desk\na,b\n":             `"name" and "desk" mean the same`,
		"name\nNorth\n NORTH\n":        `line 3: the name "NORTH" is also on line 2`,
		"name\nÅbo\nA\u030abo\n":       "also on line 2",
		"name\nRadio, North\n":         "line 2: the row has 2 fields",
		"name,email\na,\nTotal: 1\n":   `line 3: the row "Total: 1" has no separator`,
		"name,email\n,a@example.org\n": "line 2: the name is empty",
		"name,relay\nNorth,maybe\n":    `line 2: relay is "maybe"`,
		"name\n\xc5bo\n":               "CSV UTF-8",
		"name\n=1+1\n":                 "formula",
		"name\na\x1b[2J\n":             "control character",
		"name\nDirectory\n":            "reserved",
		"name\n\"North\nSouth\n":       "line 2",
	} {
		if _, _, err := ParseInvitees(strings.NewReader(sheet)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: the error is %v; expected %q", sheet, err, expected)
		}
	}
}

func FuzzParseInvitees(f *testing.F) {
	f.Add([]byte(cleanSheet))
	f.Add([]byte("Title\n\nDesk;Relay\r\na;no\r\n"))
	f.Fuzz(func(t *testing.T, sheet []byte) {
		invitees, _, _ := ParseInvitees(bytes.NewReader(sheet))
		for _, invitee := range invitees {
			if again := invitee; again.normalize() != nil || again != invitee {
				t.Errorf("%+v is not valid and normalized", invitee)
			}
		}
	})
}

func FuzzParseOverride(f *testing.F) {
	f.Add("Fanout = [3, 1]")
	f.Add("fault-bound=0.3")
	f.Fuzz(func(t *testing.T, text string) {
		if override, err := ParseOverride(text); err == nil {
			if again, err := ParseOverride(override.Name + "=" + override.Value); err != nil || again != override {
				t.Errorf("%+v parses back as %+v with error %v", override, again, err)
			}
		}
	})
}

func TestEmptyOrOmittedRelayCellSaysNothing(t *testing.T) {
	for _, sheet := range []string{"name,relay\nNorth,\n", "\tRelay\tName\tEmail\n\t\tNorth\n", "name;email;relay\nNorth;\n"} {
		invitees, _, err := ParseInvitees(strings.NewReader(sheet))
		if err != nil || !slices.Equal(invitees, []Invitee{{Name: "North"}}) {
			t.Errorf("%q: got %+v and error %v", sheet, invitees, err)
		}
	}
}

func TestDataRowIsNotTakenForTheHeader(t *testing.T) {
	for _, sheet := range []string{
		"name,\nNorth,radio\nSouth,desk\nEast,newspaper\n", "name;;\nSouth;desk;relay\nEast;radio;\n",
		"Station,Type\nA,desk\nB,radio\n", "Desk,Email,Domain\nname,relay\nNorth,no\n",
	} {
		if invitees, _, err := ParseInvitees(strings.NewReader(sheet)); err == nil || !strings.Contains(err.Error(), "the header could be") {
			t.Errorf("%q: got %+v and error %v; expected a refusal", sheet, invitees, err)
		}
	}
	for _, sheet := range []string{"Desk,\nName,Phone\nNorth,1\n", "Desk\nPhone,Name\n1,North\n", "Desks, 2027\nName,Phone\nNorth,1\n", "Members,\nDesk,Phone\nNorth,1\n"} {
		if invitees, _, err := ParseInvitees(strings.NewReader(sheet)); err != nil || !slices.Equal(invitees, []Invitee{{Name: "North"}}) {
			t.Errorf("%q: got %+v and error %v", sheet, invitees, err)
		}
	}
}

func TestVariantsOfTheHeaderAreRecognized(t *testing.T) {
	for _, sheet := range []string{
		"name,Relay?\nNorth,no\n", "name,relay (yes/no)\nNorth,no\n",
		"name,relay\nNorth,no\n" + strings.Repeat(",\n", maxTitleRowCount) + "Name,RELAY\n",
	} {
		if invitees, _, err := ParseInvitees(strings.NewReader(sheet)); err != nil || !slices.Equal(invitees, []Invitee{{Name: "North", IsRelayBarred: true}}) {
			t.Errorf("%.30q: got %+v and error %v", sheet, invitees, err)
		}
	}
}

func TestNoteDoesNotBecomeADesk(t *testing.T) {
	const list = "name,email,relay\nNorth,a@example.org,yes\nSouth,b@example.org,no\n"
	for sheet, expected := range map[string]string{
		strings.Replace(list, "North", "Radio,,\nNorth", 1):                                    `line 2: "Radio"`,
		list + ",,\nUpdated in May,,\n":                                                        `line 5: "Updated in May"`,
		list + "Updated in May,,\nAsk the editor,,\n":                                          `line 4: "Updated in May"`,
		list + "Newspapers,,\nEast,c@example.org,\n":                                           `line 4: "Newspapers"`,
		strings.Replace(list, "North", "Radio,,\nNorth", 1) + "Print,,\nEast,c@example.org,\n": `line 2: "Radio"`,
		list + "East,,\nWest,c@example.org,\nUpdated in May,,\n":                               `line 4: "East"`,
		"name\nNorth\n***\nSouth\n":                                                            `line 3: "***"`,
		list + "Total,2,\n":                                                                    `line 4: "Total"`,
		list + "East,,\n\nUpdated,3 May 2027,\n":                                               `line 6: "Updated"`,
		list + ",,\nNewspapers,,\nEast,c@example.org,\n":                                       `line 5: "Newspapers"`,
		"name\nNorth\nSouth\n\nUpdated in May\n":                                               `line 5: "Updated in May"`,
		"name;domain\nNorth;Host 1\nSouth;\n;\nTotal;2\n":                                      `line 5: "Total"`,
		"name,city\nNorth,Oulu\nSouth,Turku\nTwo desks,\n":                                     `line 4: "Two desks"`,
	} {
		if invitees, _, err := ParseInvitees(strings.NewReader(sheet)); err == nil || !strings.Contains(err.Error(), expected+" could be a note") {
			t.Errorf("%q: got %+v and error %v; expected %s", sheet, invitees, err, expected)
		}
	}
	for _, sheet := range []string{
		list + ",,\nEast,c@example.org,\n", list + "East,,no\n", "name\nNorth\nSouth\nEast\n\n", "name\n\nNorth\n\nSouth\n\nEast\n",
		"name,email\nEast,\nNorth,a@example.org\nSouth,\n", "name,relay\nNorth,no\nSouth,no\nEast,\n",
		"name\nNorth\n\nSouth\nEast\n", "name,domain\nNorth,Host 1\nSouth,Host 1\nEast,\n", "name,phone\nNorth,1\nSouth,\"2\n3\"\nEast,4\n",
	} {
		if invitees, _, err := ParseInvitees(strings.NewReader(sheet)); err != nil || len(invitees) != 3 {
			t.Errorf("%q: got %+v and error %v; expected 3 desks", sheet, invitees, err)
		}
	}
}

func TestTextInAnotherEncodingIsNamed(t *testing.T) {
	for _, sheet := range []string{"name,relay\xa0\nNorth,no\n", "name\xa0\nNorth\n", "name,relay\nNorth,s\xed\n", "n\x00a\x00m\x00e\x00\n\x00"} {
		_, _, err := ParseInvitees(strings.NewReader(sheet))
		checkError(t, err, "is not UTF-8")
	}
	state := New(t.TempDir())
	_, err := state.Create(Addresses{Directory: netip.MustParseAddrPort("127.0.0.1:7410")})
	checkNoError(t, err)
	// Case folding would turn the invalid byte into this name's replacement character.
	_, err = state.Invite([]Invitee{{Name: "\ufffdbo"}}, time.Hour, false)
	checkNoError(t, err)
	checkError(t, state.Revoke([]string{"\xc5bo"}), "is not UTF-8")
	_, err = state.Rotate("\xc5bo", time.Hour)
	checkError(t, err, "is not UTF-8")
	_, err = ParseOverride("batch_size=\xa020")
	checkError(t, err, "is not UTF-8")
	_, err = enrollment.ParseInvitation("\xff\xfet\x00r\x00")
	checkError(t, err, "is not UTF-8")
}

func TestNoteBelowBareNamesDoesNotBecomeADesk(t *testing.T) {
	var violation error
	if invitees, _, err := ParseInvitees(strings.NewReader("name\nNorth\nSouth\nUpdated in May\n")); err == nil && len(invitees) == 3 {
		violation = fmt.Errorf("%q is a desk", invitees[2].Name)
	}
	knownbug.ExpectFailure(t, "note-becomes-desk", violation)
}
