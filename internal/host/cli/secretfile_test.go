package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/apitest"
	"treecast/internal/testutil/knownbug"
)

func FuzzSecretFile(f *testing.F) {
	secret := client.NewSecret()
	saved := "\ufeffHarbor tip\r\n" + string(secret) + "\r\n\r\nlinked_count 3\r\nlinked_count 2"
	if file, err := parseSecretFile([]byte(saved)); err != nil || file.secret != secret || file.linkedCount != 3 {
		f.Fatalf("an edited file gave %+v with error %v", file, err)
	}
	f.Add(saved)
	f.Add(saved + " " + saved)
	f.Fuzz(func(t *testing.T, content string) {
		if file, err := parseSecretFile([]byte(content)); err == nil && (len(file.secret) != len(secret) || !strings.Contains(content, string(file.secret))) {
			t.Errorf("the secret is %q", file.secret)
		}
	})
}

func TestMistypedCopyOfANewSecretFileIsRefused(t *testing.T) {
	file, err := createSecretFile(filepath.Join(t.TempDir(), "secret"), "", false)
	if err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(file.path)
	if _, err := parseSecretFile(content); err != nil {
		t.Errorf("the file is refused: %v", err)
	}
	mistyped := strings.Replace(string(content), string(file.secret), string(client.NewSecret()), 1)
	if _, err := parseSecretFile([]byte(mistyped)); err == nil {
		t.Error("a file with another secret is accepted")
	}
}

func TestTokenVariableMayHaveAByteOrderMark(t *testing.T) {
	t.Setenv(addressVariable, "127.0.0.1:1")
	t.Setenv(tokenVariable, "\ufefftoken\r\n")
	if settings, err := (ConfigFlag{}).loadClientSettings(); err != nil || settings.APIToken != "token" {
		t.Errorf("the token is %q with the error %v", settings.APIToken, err)
	}
	t.Setenv(tokenVariable, "to\u200bken")
	if _, err := (ConfigFlag{}).loadClientSettings(); err == nil || !strings.Contains(err.Error(), tokenVariable+" has the character U+200B") {
		t.Errorf("an invisible character gave the error %v", err)
	}
}

func TestAmendmentWithAnUnknownOutcomeSpendsItsRevision(t *testing.T) {
	file, err := createSecretFile(filepath.Join(t.TempDir(), "secret"), "linked_count 2\nlast_revision 1\n", false)
	if err != nil {
		t.Fatal(err)
	}
	for _, outcome := range []error{&client.Error{Code: client.CodeBusy}, client.ErrOutcomeUnknown, client.ErrOutcomeUnknown} { // All have one key.
		if file, err = readSecretFile(file.path); err != nil {
			t.Fatal(err)
		}
		file.selectCounts("key", "token")
		file.recordOutcome(client.Submission{Kind: client.KindCorrection}, client.Receipt{}, outcome)
	}
	if file, err = readSecretFile(file.path); err != nil || file.lastRevision != 2 || file.linkedCount != 3 {
		t.Errorf("the file has the revision %d and the count %d, with error %v; expected 2 and 3", file.lastRevision, file.linkedCount, err)
	}
}

func TestRetractionWithAMistypedSecretDoesNotMarkTheRepairedFile(t *testing.T) {
	path, mistyped := filepath.Join(t.TempDir(), "secret"), client.NewSecret()
	if err := os.WriteFile(path, []byte(mistyped), 0o600); err != nil {
		t.Fatal(err)
	}
	secretFile{path: path, secret: mistyped}.recordRetraction()
	content, _ := os.ReadFile(path)
	for secret, expected := range map[client.Secret]bool{mistyped: true, client.NewSecret(): false} {
		if file, err := parseSecretFile([]byte(strings.Replace(string(content), string(mistyped), string(secret), 1))); err != nil || file.isRetracted != expected {
			t.Errorf("the file records a retraction: %t, with error %v; expected %t", file.isRetracted, err, expected)
		}
	}
}

func TestRefusalRemovesNoSecretThatAnotherCommandUses(t *testing.T) {
	for _, hasKey := range []bool{true, false} {
		for _, isRefusalFirst := range []bool{true, false} {
			path := filepath.Join(t.TempDir(), "secret")
			first, firstErr := createSecretFile(path, "", hasKey)
			second, secondErr := createSecretFile(path, "", true)
			if firstErr != nil || secondErr != nil {
				t.Fatal(firstErr, secondErr)
			}
			steps := []func(){
				func() {
					second.recordOutcome(client.Submission{}, client.Receipt{ID: strings.Repeat("a", 64), LinkedCount: 1}, nil)
				},
				func() {
					first.recordOutcome(client.Submission{}, client.Receipt{}, &client.Error{Code: client.CodeBusy})
				},
			}
			if isRefusalFirst {
				slices.Reverse(steps)
			}
			steps[0]()
			if _, err := os.Stat(path); hasKey && err != nil { // A kill can end the repeat before it records its receipt.
				t.Errorf("the refusal has removed the file of a repeat: %v", err)
			}
			steps[1]()
			if file, err := readSecretFile(path); err != nil || file.secret != second.secret || file.tipID == "" {
				t.Errorf("hasKey %t, isRefusalFirst %t: the file is %+v with error %v", hasKey, isRefusalFirst, file, err)
			}
		}
	}
}

func TestLookupSpendsNoBudget(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	_, createErr := createSecretFile(path, "linked_count 2\nlast_revision 1\n", false)
	file, _ := readSecretFile(path)
	file.recordOutcome(client.Submission{Kind: client.KindRetraction, IsLookup: true}, client.Receipt{}, client.ErrOutcomeUnknown)
	if file, err := readSecretFile(path); createErr != nil || err != nil || file.linkedCount != 2 || file.lastRevision != 1 {
		t.Errorf("the file is %+v with the errors %v and %v; expected unchanged counts", file, createErr, err)
	}
}

// startUndecidedNode points the commands at a node with token that answers outcome_unknown. It returns the query of the latest submission.
func startUndecidedNode(t *testing.T, token string) *atomic.Value {
	var query atomic.Value
	node := apitest.StartServer(t, token, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" {
			_, _ = io.WriteString(writer, `{"member_count":5}`)
			return
		} else if request.Method == http.MethodDelete {
			http.Error(writer, `{"error":"not_found"}`, http.StatusNotFound)
			return
		}
		query.Store(request.URL.RawQuery)
		http.Error(writer, `{"error":"outcome_unknown"}`, http.StatusGone)
	}))
	t.Setenv(addressVariable, node.Listener.Addr().String())
	t.Setenv(tokenVariable, token)
	return &query
}

func TestRepeatTakesTheNumbersOfItsFirstAttempt(t *testing.T) {
	file, err := createSecretFile(filepath.Join(t.TempDir(), "secret"), "linked_count 2\nlast_revision 1\n", false)
	if err != nil {
		t.Fatal(err)
	}
	for index, test := range []struct {
		desk, key    string
		lastRevision int
	}{
		{"first", "a", 1}, {"first", "a", 1}, {"first", "a", 1},
		{"first", "b", 2},
		{"first", "a", 3}, {"first", "a", 3}, // The node would raise the first numbers to those of b.
		{"second", "a", 4}, // Another desk makes a second broadcast.
	} {
		query := startUndecidedNode(t, "0123456789abcdef"+test.desk)
		Run([]string{"correct", "--secret-file", file.path, "--idempotency-key", test.key, "text"})
		if expected := fmt.Sprintf("last_revision=%d&linked_count=%d&", test.lastRevision, test.lastRevision+1); !strings.Contains(query.Load().(string), expected) {
			t.Errorf("command %d sent %s; expected %s", index, query.Load(), expected)
		}
	}
}

func TestTipWithAnUnknownOutcomeHasItsCount(t *testing.T) {
	startUndecidedNode(t, "0123456789abcdef")
	for expected, flags := range [][]string{{"--channel", "story"}, nil} { // A channel's tip counts as several.
		path := filepath.Join(t.TempDir(), "secret")
		code := Run(append([]string{"send", "--secret-file", path, "tip"}, flags...))
		if file, err := readSecretFile(path); code != exitPending || err != nil || file.linkedCount != expected {
			t.Errorf("%q exited with %d, and the file has the count %d with error %v; expected %d", flags, code, file.linkedCount, err, expected)
		}
	}
}

func TestTipThatThePreviousReleaseRetractedTakesNoCorrection(t *testing.T) {
	query, path := startUndecidedNode(t, "0123456789abcdef"), filepath.Join(t.TempDir(), "secret")
	// isSubmitted reports whether correct submits a new broadcast with the file that the previous release has after a retraction, and suffix.
	isSubmitted := func(suffix string) bool {
		if err := os.WriteFile(path, []byte(string(client.NewSecret())+"\n\nlinked_count 1\n\nlinked_count 2\nlast_revision 1\n"+suffix), 0o600); err != nil {
			t.Fatal(err)
		}
		Run([]string{"correct", "--secret-file", path, "text"})
		return !strings.Contains(query.Load().(string), "lookup=true")
	}
	if isSubmitted("tip_status retracted\n") {
		t.Error("the correction is submitted after the upgrade step")
	}
	var violation error
	if isSubmitted("") {
		violation = errors.New("the correction is submitted to a desk that has lost the retraction")
	}
	knownbug.ExpectFailure(t, "upgrade-forgets-retraction", violation)
}

func TestRetractionIsNotRecordedAsACorrection(t *testing.T) {
	for _, outcome := range []error{nil, client.ErrOutcomeUnknown} {
		file, createErr := createSecretFile(filepath.Join(t.TempDir(), "secret"), "linked_count 1\n", false)
		file.recordOutcome(client.Submission{Kind: client.KindRetraction}, client.Receipt{LinkedCount: 2, Revision: 1}, outcome)
		if file, err := readSecretFile(file.path); createErr != nil || err != nil || file.linkedCount != 2 || file.lastRevision != 0 {
			t.Errorf("the file has the count %d and the revision %d, with the errors %v and %v; expected 2 and 0", file.linkedCount, file.lastRevision, createErr, err)
		}
	}
}

// mockDesk is a node that has the api_token of all others, and cancels any tip until it has had a retraction.
type mockDesk struct {
	address string
	// outcome is "stored", "lost" for a stored tip without an answer, "stalled" for "stored" after one undecided request, or an error code.
	outcome         atomic.Value
	hasTip          atomic.Bool
	retractionCount atomic.Int32
}

func startMockDesk(t *testing.T) *mockDesk {
	desk, receipt := &mockDesk{}, `{"id":"`+strings.Repeat("a", 64)+`","state":"%s","linked_count":1}`
	t.Setenv(tokenVariable, "0123456789abcdef")
	desk.address = apitest.StartServer(t, "0123456789abcdef", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		outcome, query := desk.outcome.Load(), request.URL.Query()
		switch {
		case request.URL.Path == "/v1/status":
			_, _ = io.WriteString(writer, `{"member_count":5}`)
		case request.Method == http.MethodDelete && desk.retractionCount.Load() == 0:
			fmt.Fprintf(writer, receipt, "cancelled")
		case request.Method != http.MethodPost:
			http.Error(writer, `{"error":"not_found"}`, http.StatusNotFound)
		case outcome == "stalled":
			desk.outcome.Store("stored")
			http.Error(writer, `{"error":"unavailable"}`, http.StatusServiceUnavailable)
		case query.Has("kind"):
			if reason, _ := io.ReadAll(request.Body); len(reason) > 0 {
				t.Errorf("the retraction of a cancelled tip has the reason %q", reason)
			}
			desk.retractionCount.Add(1)
			fmt.Fprintf(writer, receipt, "pending")
		case query.Has("lookup") && !desk.hasTip.Load():
			http.Error(writer, `{"error":"outcome_unknown"}`, http.StatusGone)
		case outcome == "lost":
			desk.hasTip.Store(true)
			http.Error(writer, `{"error":"outcome_unknown"}`, http.StatusGone)
		case outcome == "stored":
			desk.hasTip.Store(true)
			fmt.Fprintf(writer, receipt, "pending")
		default:
			http.Error(writer, fmt.Sprintf(`{"error":%q}`, outcome), http.StatusConflict)
		}
	})).Listener.Addr().String()
	return desk
}

func (desk *mockDesk) runSend(t *testing.T, outcome, secretPath string) (exitCode int) {
	t.Setenv(addressVariable, desk.address)
	desk.outcome.Store(outcome)
	return Run([]string{"send", "--timeout", "0s", "--idempotency-key", "key", "--secret-file", secretPath, "tip"})
}

func TestRetractionFollowsTheCancellationIfAnotherDeskMayHaveACopy(t *testing.T) {
	for attempts, isRetractionExpected := range map[string]bool{
		"A:stored": false, "A:lost A:stored": false, "A:killed A:stored": false, "A:busy B:stored": false, "A:busy B:lost B:stored": false,
		"A:lost A:stalled": false, "A:lost B:busy": false, "A:lost B:busy A:stored": false,
		"A:lost B:stored": true, "A:killed B:stored": true, "A:lost A:busy B:stored": true, "A:busy A:lost B:stored": true,
		"A:lost B:lost B:stored": true, "A:lost B:lost": true,
	} {
		path, desks := filepath.Join(t.TempDir(), "secret"), map[string]*mockDesk{"A": startMockDesk(t), "B": startMockDesk(t)}
		for attempt := range strings.FieldsSeq(attempts) {
			if name, outcome, _ := strings.Cut(attempt, ":"); outcome != "killed" {
				desks[name].runSend(t, outcome, path)
			} else if _, err := createSecretFile(path, "", true); err != nil {
				t.Fatal(err)
			} else {
				desks[name].hasTip.Store(true)
			}
		}
		for range 2 { // A repeat must be the same broadcast.
			if Run([]string{"retract", "--timeout", "0s", "--idempotency-key", "key", "--secret-file", path, "a reason"}) != exitPending {
				break
			}
		}
		if isSent := desks["A"].retractionCount.Load()+desks["B"].retractionCount.Load() > 0; isSent != isRetractionExpected {
			t.Errorf("after %s, a retraction follows the cancellation: %t; expected %t", attempts, isSent, isRetractionExpected)
		}
	}
}

func TestRepeatOfSendPublishesNoCancelledTip(t *testing.T) {
	path, first, second := filepath.Join(t.TempDir(), "secret"), startMockDesk(t), startMockDesk(t)
	first.runSend(t, "lost", path)
	Run([]string{"retract", "--secret-file", path})
	if code := second.runSend(t, "stored", path); code != exitFailure || second.hasTip.Load() {
		t.Errorf("the repeat exited with %d, and has stored the tip: %t; expected a refusal", code, second.hasTip.Load())
	}
}

func TestAmendmentAssertsThePublicationOnlyByTheFlagOrTheFile(t *testing.T) {
	query := startUndecidedNode(t, "0123456789abcdef")
	for _, command := range []string{"correct", "retract"} {
		for _, test := range []struct {
			line, flag string
			isExpected bool
		}{{"", "--json", false}, {"", "--tip-published", true}, {publishedLabel, "--json", true}} {
			path := filepath.Join(t.TempDir(), "secret")
			if _, err := createSecretFile(path, "linked_count 1\ntip_id "+strings.Repeat("a", 64)+"\n"+test.line, false); err != nil {
				t.Fatal(err)
			}
			Run([]string{command, test.flag, "--secret-file", path, "a text"})
			if sent := query.Swap("").(string); sent == "" || strings.Contains(sent, "tip_published=true") != test.isExpected {
				t.Errorf("%s with %+v has sent the query %q", command, test, sent)
			}
		}
	}
}

func TestRetractSendsNothingAfterAnUnansweredCancellationOfAnUnknownTip(t *testing.T) {
	for _, isTipUnknown := range []bool{true, false} {
		var cancellationCount, submissionCount atomic.Int32
		node := apitest.StartServer(t, "0123456789abcdef", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodGet:
				fmt.Fprintf(writer, `{"member_count":5,"is_tip_unknown":%t}`, isTipUnknown)
			case request.Method == http.MethodPost:
				submissionCount.Add(1)
				_, _ = io.WriteString(writer, `{"id":"a","state":"pending"}`)
			case cancellationCount.Add(1) == 1: // The node restarts before its answer.
				http.Error(writer, `{"error":"unavailable"}`, http.StatusServiceUnavailable)
			default:
				http.Error(writer, `{"error":"not_found"}`, http.StatusNotFound)
			}
		}))
		t.Setenv(addressVariable, node.Listener.Addr().String())
		t.Setenv(tokenVariable, "0123456789abcdef")
		file, err := createSecretFile(filepath.Join(t.TempDir(), "secret"), "", false)
		if err != nil {
			t.Fatal(err)
		}
		arguments := []string{"retract", "--timeout", "0s", "--secret-file", file.path, "a reason"}
		if code := Run(arguments); (submissionCount.Load() == 0) != isTipUnknown || (code == exitFailure) != isTipUnknown {
			t.Errorf("with is_tip_unknown %t, retract submitted %d times and exited with %d", isTipUnknown, submissionCount.Load(), code)
		}
		if Run(arguments); submissionCount.Load() == 0 {
			t.Error("the repeat of the command has not sent the retraction")
		}
	}
}
