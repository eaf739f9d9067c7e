package node_test

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const internalPrefix = "treecast/internal/"

// purePackages are the outside packages that the core may use without restriction.
var purePackages = []string{
	"bytes", "cmp", "errors", "iter", "maps", "math", "math/bits", "net/netip", "slices", "sort", "strconv", "strings",
	"crypto/aes", "crypto/cipher", "crypto/hkdf", "crypto/hmac", "crypto/sha256", "encoding/binary", "encoding/hex", "unicode/utf8",
	"github.com/cloudflare/circl/dh/x25519", "golang.org/x/crypto/chacha20poly1305",
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519", "github.com/oasisprotocol/curve25519-voi/primitives/x25519",
	// Raft draws an election timeout from crypto/rand, which the directories never let elapse.
	"go.etcd.io/raft/v3", "go.etcd.io/raft/v3/raftpb",
}

// pureNames lists what the core may use of packages that also have I/O, a clock
// or global randomness.
var pureNames = map[string][]string{
	"crypto/ed25519": {"NewKeyFromSeed", "PrivateKey", "PublicKey", "PublicKeySize", "SeedSize", "Sign", "SignatureSize", "Verify"},
	"fmt":            {"Appendf", "Errorf", "Sprintf"},
	"io":             {"ReadFull", "Reader", "Writer"},
	"math/rand/v2":   {"ChaCha8", "New", "Rand", "Source"}, // NewChaCha8 is not forward-secure; see csprng
	"runtime":        {"KeepAlive"},
	"sync/atomic":    {"Pointer"}, // caches of the results of pure functions
	"time":           {"Duration", "Hour", "Microsecond", "Millisecond", "Minute", "Nanosecond", "Second"},
}

// collectPackages returns the packages under core and format, and all that they depend on,
// by their paths below internal.
func collectPackages(t *testing.T) map[string]*build.Package {
	t.Helper()
	packages := map[string]*build.Package{}
	var queue []string
	for _, pattern := range []string{"core/*", "format/*"} {
		names, err := fs.Glob(os.DirFS("../.."), pattern)
		if err != nil {
			t.Fatal(err)
		}
		queue = append(queue, names...)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if packages[queue[0]] != nil {
			continue
		}
		found, err := build.ImportDir(filepath.Join("../..", queue[0]), 0)
		if err != nil {
			t.Fatal(err)
		}
		packages[queue[0]] = found
		for _, importPath := range found.Imports {
			if dependency, isInternal := strings.CutPrefix(importPath, internalPrefix); isInternal {
				queue = append(queue, dependency)
			}
		}
	}
	return packages
}

// findSideEffects lists the imports, names and statements of file that the core must not have.
func findSideEffects(file *ast.File) []string {
	var findings []string
	restrictedPaths := map[string]string{} // by the name under which file imports them
	for _, spec := range file.Imports {
		importPath, _ := strconv.Unquote(spec.Path.Value)
		switch {
		case pureNames[importPath] != nil && spec.Name == nil:
			restrictedPaths[path.Base(strings.TrimSuffix(importPath, "/v2"))] = importPath
		case !slices.Contains(purePackages, importPath) && !strings.HasPrefix(importPath, internalPrefix):
			findings = append(findings, "imports "+importPath)
		}
	}
	ast.Inspect(file, func(visited ast.Node) bool {
		switch visited := visited.(type) {
		case *ast.GoStmt:
			findings = append(findings, "starts a goroutine")
		case *ast.ChanType:
			findings = append(findings, "uses a Go channel")
		case *ast.SelectorExpr:
			if qualifier, isName := visited.X.(*ast.Ident); isName {
				if allowed := pureNames[restrictedPaths[qualifier.Name]]; allowed != nil && !slices.Contains(allowed, visited.Sel.Name) {
					findings = append(findings, fmt.Sprintf("uses %s.%s", qualifier.Name, visited.Sel.Name))
				}
			}
		}
		return true
	})
	return findings
}

func TestCoreHasNoSideEffects(t *testing.T) {
	packages := collectPackages(t)
	for _, name := range slices.Sorted(maps.Keys(packages)) {
		for _, fileName := range slices.Concat(packages[name].GoFiles, packages[name].IgnoredGoFiles) {
			filePath := filepath.Join(packages[name].Dir, fileName)
			file, err := parser.ParseFile(token.NewFileSet(), filePath, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, finding := range findSideEffects(file) {
				t.Errorf("%s %s", filePath, finding)
			}
		}
	}
}

func TestSideEffectsAreFound(t *testing.T) {
	for source, expected := range map[string]string{
		`import "os"`:                               "imports os",
		`import "sync"`:                             "imports sync",
		`import "crypto/rand"`:                      "imports crypto/rand",
		`import wall "time"`:                        "imports time",
		`import "time"; var _ = time.Now()`:         "uses time.Now",
		`import "math/rand/v2"; var _ = rand.Int()`: "uses rand.Int",
		`import "fmt"; func f() { fmt.Println() }`:  "uses fmt.Println",
		`func f() { go f() }`:                       "starts a goroutine",
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package core; "+source, 0)
		if err != nil {
			t.Fatal(err)
		}
		if findings := findSideEffects(file); !slices.Equal(findings, []string{expected}) {
			t.Errorf("%s: found %q; expected %q", source, findings, expected)
		}
	}
}

func TestOnlyTheNodeCanReadTheOutbox(t *testing.T) {
	packages := collectPackages(t)
	for _, name := range []string{"core/gossip", "core/relay", "core/probe", "core/follower", "core/inbox", "core/directory", "core/outbox", "core/sender"} {
		if packages[name] == nil {
			t.Errorf("package %s is not part of the core", name)
		}
	}
	for name, found := range packages {
		if name != "core/node" && name != "core/sender" && slices.Contains(found.Imports, internalPrefix+"core/outbox") {
			t.Errorf("package %s imports outbox, so it could behave differently at a sender", name)
		}
	}
	directories, _ := fs.Glob(os.DirFS("../.."), "*/*")
	for _, name := range directories {
		if found, err := build.ImportDir(filepath.Join("../..", name), 0); err == nil && name != "core/node" && slices.Contains(found.Imports, internalPrefix+"core/sender") {
			t.Errorf("package %s imports sender; expected only core/node to", name)
		}
	}
}
