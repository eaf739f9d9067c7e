package fuzz

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"treecast/internal/testutil/knownbug"
)

func TestOpenSchedulesKeepThePromises(t *testing.T) {
	for fileName, bugName := range map[string]string{
		"framing-keeps-tips-pending.toml":    "framing-keeps-tips-pending",
		"no-issuer-after-a-replacement.toml": "no-issuer-after-a-replacement",
	} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			document, err := os.ReadFile(filepath.Join("open", fileName))
			if err != nil {
				t.Fatal(err)
			}
			report, err := Check(t.Context(), string(document))
			if err != nil {
				t.Fatal(err)
			}
			if len(report.Violations) > 1 {
				t.Errorf("expected only the violation of %s:\n%s", bugName, report.FormatSummary())
			}
			var violation error
			if len(report.Violations) > 0 {
				violation = errors.New(report.FormatSummary())
			}
			knownbug.ExpectFailure(t, bugName, violation)
		})
	}
}
