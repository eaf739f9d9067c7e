package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	fileSuffix = ".jsonl.gz"
	// maxMemberSize bounds the uncompressed size of one gzip member.
	maxMemberSize = 256 << 20
)

// getFileName returns a name that sorts by host, then by process start.
func getFileName(hostIndex, startIndex int) string {
	return fmt.Sprintf("%s%04d%s", getFilePrefix(hostIndex), startIndex, fileSuffix)
}

func getFilePrefix(hostIndex int) string { return fmt.Sprintf("host-%04d-start-", hostIndex) }

// listFiles returns the files of one host in and below directory, oldest first.
func listFiles(directory string, hostIndex int) ([]string, error) {
	pathsByName, err := findFiles(directory)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, name := range slices.Sorted(maps.Keys(pathsByName)) {
		if !strings.HasPrefix(name, getFilePrefix(hostIndex)) {
			continue
		}
		if expected := getFileName(hostIndex, len(paths)); name != expected {
			return nil, fmt.Errorf("%s holds %s, but not %s", directory, name, expected)
		}
		paths = append(paths, pathsByName[name])
	}
	return paths, nil
}

func findFiles(directory string) (map[string]string, error) {
	root, err := filepath.EvalSymlinks(directory) // WalkDir does not follow a link, even as its root
	if err != nil {
		return nil, err
	}
	pathsByName := map[string]string{}
	return pathsByName, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if isRecord, _ := filepath.Match("host-*"+fileSuffix, entry.Name()); !isRecord {
			return nil
		}
		if other, exists := pathsByName[entry.Name()]; exists {
			return fmt.Errorf("%s and %s have the same name; expected the records of one run", other, path)
		}
		pathsByName[entry.Name()] = path
		return nil
	})
}

func readFile(path string, handle func(Event) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := readEvents(file, handle); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readEvents calls handle for each event up to the first member that is incomplete
// or fails its checksum, as the last one can after a power loss.
func readEvents(source io.Reader, handle func(Event) error) error {
	buffered := bufio.NewReader(source)
	var decompressor gzip.Reader
	var member bytes.Buffer
	for decompressor.Reset(buffered) == nil {
		decompressor.Multistream(false)
		member.Reset()
		size, err := member.ReadFrom(io.LimitReader(&decompressor, maxMemberSize))
		if _, isReadFailure := errors.AsType[*fs.PathError](err); isReadFailure {
			return err
		}
		if err != nil {
			break
		}
		if size == maxMemberSize {
			return fmt.Errorf("a gzip member has %d bytes or more", maxMemberSize)
		}
		for line := range bytes.Lines(member.Bytes()) {
			var event Event
			if err := json.Unmarshal(line, &event); err != nil {
				return err
			}
			if err := handle(event); err != nil {
				return fmt.Errorf("%s event at %s: %w", event.Kind, event.At, err)
			}
		}
	}
	return nil
}
