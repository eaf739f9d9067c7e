package config

import (
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"treecast/internal/format/keys"
)

const minimalFile = `data_dir = "data"
key_file = "node.key"
roster_file = "../roster.bin"
operator_key = "0100000000000000000000000000000000000000000000000000000000000000"
api_address = "127.0.0.1:7401"
api_token = "0123456789abcdef"
`

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLoadAppliesDefaultsAndResolvesPaths(t *testing.T) {
	for name, content := range map[string]string{
		"plain":                    minimalFile,
		"CRLF and byte order mark": "\ufeff" + strings.ReplaceAll(minimalFile, "\n", "\r\n"),
	} {
		path := writeFile(t, content)
		directory := filepath.Dir(path)
		expected := Node{
			DataDir: filepath.Join(directory, "data"), KeyFile: filepath.Join(directory, "node.key"),
			RosterFile:  filepath.Join(filepath.Dir(directory), "roster.bin"),
			OperatorKey: keys.OperatorPublic{1},
			APIAddress:  netip.MustParseAddrPort("127.0.0.1:7401"), APIToken: "0123456789abcdef",
			RetentionAge: 24 * time.Hour, RetentionBytes: 4 << 30, UploadMbitsPerSecond: 20,
		}
		if node, err := Load(path); err != nil || node != expected {
			t.Errorf("%s: Load = %+v, %v; expected %+v", name, node, err, expected)
		}
	}
}

func TestSaveKeepsOptionalSettings(t *testing.T) {
	path := writeFile(t, minimalFile+`listen_address = "[::]:7400"
retention_age = "90m"
retention_size = "500 mb"
upload_mbit_s = 50
log_level = "WARN"
`)
	node, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if node.ListenAddress.String() != "[::]:7400" || node.RetentionAge != 90*time.Minute || node.RetentionBytes != 500e6 ||
		node.UploadMbitsPerSecond != 50 || node.LogLevel != slog.LevelWarn {
		t.Fatalf("Load = %+v", node)
	}
	if err := Save(path, node); err != nil {
		t.Fatal(err)
	}
	if reloaded, err := Load(path); err != nil || reloaded != node {
		t.Errorf("Load after Save = %+v, %v; expected %+v", reloaded, err, node)
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	replaceText := func(oldText, newText string) string { return strings.Replace(minimalFile, oldText, newText, 1) }
	for _, test := range []struct{ content, expectedError string }{
		{minimalFile + "retention = 5\n", `line 7: unknown key "retention"`},
		{minimalFile + "[api]\nport = 1\n", `line 7: unknown key "api"`},
		{minimalFile + "log_level =\n", "line 7: "},
		{minimalFile + "retention_age = 24\n", "line 7: "},
		{minimalFile + "data_dir = 'other'\n", "data_dir"},
		{minimalFile + "retention_age = '1 day'\n", `retention_age is "1 day"`},
		{minimalFile + "retention_age = '-1h'\n", "retention_age is -1h"},
		{minimalFile + "retention_size = '1.5GB'\n", `retention_size is "1.5GB"`},
		{minimalFile + "retention_size = '99999999TiB'\n", `retention_size is "99999999TiB"`},
		{minimalFile + "retention_size = '4'\n", "retention_size is 4 bytes"},
		{minimalFile + "upload_mbit_s = nan\n", "upload_mbit_s is NaN"},
		{minimalFile + "log_level = 'verbose'\n", `log_level is "verbose"`},
		{replaceText("127.0.0.1", "0.0.0.0"), "expected a loopback address"},
		{replaceText("127.0.0.1", "localhost"), "expected an IP address and port"},
		{replaceText(":7401", ":0"), "port 0"},
		{replaceText("0123456789abcdef", "short"), "api_token must be at least 16"},
		{replaceText(`"0100`, `"01`), "expected 64 hexadecimal digits"},
		{replaceText("key_file", "# key_file"), "required key key_file is missing"},
		{replaceText("operator_key", "# operator_key"), "required key operator_key is missing"},
	} {
		if _, err := Load(writeFile(t, test.content)); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("Load returned %v; expected an error with %q", err, test.expectedError)
		}
	}
}

func TestReadMemberKey(t *testing.T) {
	path, seed := filepath.Join(t.TempDir(), "node.key"), [keys.Size]byte{0xab, 0xcd}
	if err := WriteOperatorKey(path, seed); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadMemberKey(path); err == nil || strings.Contains(err.Error(), "abcd") {
		t.Errorf("reading an operator key returned %v; expected an error without the secret", err)
	}
	if err := WriteMemberKey(path, seed); err != nil {
		t.Fatal(err)
	}
	if private, err := ReadMemberKey(path); err != nil || private.Public() != keys.NewMemberPrivate(seed).Public() {
		t.Errorf("ReadMemberKey returned another key, or the error %v", err)
	}
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadMemberKey(path); runtime.GOOS != "windows" && (err == nil || !strings.Contains(err.Error(), "mode 0644")) {
		t.Errorf("reading a world-readable key returned %v; expected an error with its mode", err)
	}
}

func FuzzParseNode(f *testing.F) {
	f.Add([]byte(minimalFile))
	f.Add([]byte(minimalFile + "retention_size = '3 kb'\nlog_level = 'debug'\nlisten_address = '[::1]:1'"))
	f.Fuzz(func(t *testing.T, text []byte) {
		node, err := parseNode(text)
		if err != nil {
			return
		}
		encoded, err := toml.Marshal(newDocument(node))
		if err != nil {
			t.Fatal(err)
		}
		if reparsed, err := parseNode(encoded); err != nil || reparsed != node {
			t.Errorf("parseNode(%q) = %+v, %v; expected %+v", encoded, reparsed, err, node)
		}
	})
}

func FuzzParseSize(f *testing.F) {
	f.Add("4GiB")
	f.Add("9223372036854775807")
	f.Fuzz(func(t *testing.T, text string) {
		size, err := ParseSize(text)
		if err != nil {
			return
		}
		if reparsed, err := ParseSize(formatSize(size)); err != nil || reparsed != size {
			t.Errorf("ParseSize(%q) = %d, %v; expected %d", formatSize(size), reparsed, err, size)
		}
	})
}

func FuzzParseSecret(f *testing.F) {
	f.Add("\ufeff" + string(FormatMemberKey([keys.Size]byte{})) + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		secrets, err := parseSecret[MemberSecrets]([]byte(text), memberKeyPrefix)
		if err == nil && !strings.Contains(strings.ToLower(text), strings.TrimSpace(string(secrets.Format()))) {
			t.Errorf("parseSecret(%q) = %+v, which the text does not contain", text, secrets)
		}
	})
}
