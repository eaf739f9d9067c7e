package test

import (
	"go/version"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// readSources returns the files other than tests that match patterns, by path.
func readSources(t *testing.T, patterns ...string) map[string]string {
	textByPath := map[string]string{}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join("..", pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("no file matches %s; the error is %v", pattern, err)
		}
		for _, path := range paths {
			text, err := os.ReadFile(path)
			checkNoError(t, err)
			if !strings.HasSuffix(path, "_test.go") {
				textByPath[path] = string(text)
			}
		}
	}
	return textByPath
}

func TestKeysAndStateAreWrittenOnlyWithSyncs(t *testing.T) {
	unsyncedCall := regexp.MustCompile(`\bos\.(Rename|Link|WriteFile|Create|Mkdir|MkdirAll)\(`)
	sources := readSources(t, "internal/admin/*/*.go", "internal/host/desk/*.go", "internal/host/daemon/*.go")
	for path, text := range sources {
		for _, call := range unsyncedCall.FindAllString(text, -1) {
			t.Errorf("%s calls %s), which a power loss can undo; expected the equivalent of package store", path, call)
		}
	}
}

func TestModulesRequireAPatchedGo(t *testing.T) {
	const minVersion = "go1.26.8" // Go 1.26.0 has denials of service in crypto/tls.
	directive := regexp.MustCompile(`(?m)^go (\S+)`)
	for path, text := range readSources(t, "go.mod", "*/*/go.mod") {
		if required := "go" + directive.FindStringSubmatch(text)[1]; version.Compare(required, minVersion) < 0 {
			t.Errorf("%s admits %s; expected at least %s", path, required, minVersion)
		}
	}
}
