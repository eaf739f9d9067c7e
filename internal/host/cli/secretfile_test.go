package cli

import (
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
