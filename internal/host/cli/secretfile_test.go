package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"treecast/client"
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
		file.recordOutcome(client.Submission{Kind: client.KindCorrection, IdempotencyKey: "key"}, client.Receipt{}, outcome)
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
