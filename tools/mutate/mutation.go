package main

import (
	_ "embed"
	"fmt"
	"go/format"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"treecast/internal/host/tomlfile"
)

//go:embed mutations.toml
var mutationsDocument []byte

// mutation disables one mechanism. mutations.toml describes the fields.
type mutation struct {
	Name        string   `toml:"name"`
	Effect      string   `toml:"effect"`
	Package     string   `toml:"package"`
	Pattern     string   `toml:"pattern"`
	Replacement string   `toml:"replacement"`
	Test        string   `toml:"test"`
	Schedules   []string `toml:"schedules"`
	Fallbacks   []string `toml:"fallbacks"`
}

// mutant is the changed content of the source file at the absolute path.
type mutant struct {
	path    string
	content []byte
}

func parseMutations() ([]mutation, error) {
	var decoded struct {
		Mutations []mutation `toml:"mutation"`
	}
	if err := tomlfile.Decode(mutationsDocument, &decoded); err != nil {
		return nil, fmt.Errorf("mutations.toml: %w", err)
	}
	return decoded.Mutations, nil
}

// buildMutant applies the mutation to the module in moduleDirectory. Its pattern must match
// exactly once in the package's files, tests aside.
func (change mutation) buildMutant(moduleDirectory string) (mutant, error) {
	pattern, err := regexp.Compile(change.Pattern)
	if err != nil {
		return mutant{}, err
	}
	directory, err := filepath.Abs(filepath.Join(moduleDirectory, change.Package))
	if err != nil {
		return mutant{}, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return mutant{}, err
	}
	var built mutant
	matchCount := 0
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return mutant{}, err
		}
		if matches := pattern.FindAllIndex(content, -1); len(matches) > 0 {
			matchCount += len(matches)
			built = mutant{path, pattern.ReplaceAll(content, []byte(change.Replacement))}
		}
	}
	if matchCount != 1 {
		return mutant{}, fmt.Errorf("the pattern %#q matches %d times in %s; expected 1", pattern, matchCount, change.Package)
	}
	if built.content, err = format.Source(built.content); err != nil {
		return mutant{}, fmt.Errorf("the mutant of %s does not parse: %w", built.path, err)
	}
	return built, nil
}
