package adversary

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
	"treecast/internal/lab/scenario"
)

const (
	settingsFileName   = "adversary.json"
	originFileName     = "adversary-origin.json"
	originPollInterval = 50 * time.Millisecond
)

// settingsFile is the part of a Config that is known before the processes start.
type settingsFile struct {
	Settings    scenario.Adversary `json:"settings"`
	IsColluder  []bool             `json:"is_colluder"`
	Directories []roster.Index     `json:"directories"`
}

// WriteConfig stores config in directory, for colluders that run as processes.
// It removes an earlier origin, which a power loss may have left empty.
func WriteConfig(directory string, config Config) error {
	if err := os.Remove(filepath.Join(directory, originFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return writeJSON(filepath.Join(directory, settingsFileName), settingsFile{config.Settings, config.IsColluder, config.Directories})
}

// WriteOrigin tells the colluders of directory the wall time at which the warm-up
// ends. It is known only once they are running.
func WriteOrigin(directory string, origin time.Time) error {
	return writeJSON(filepath.Join(directory, originFileName), origin)
}

// ReadConfig is the inverse of WriteConfig. The scenario time is negative until
// WriteOrigin has been called, for which a goroutine polls. If that fails, it calls
// fail. It ends with ctx at the latest.
func ReadConfig(ctx context.Context, directory string, fail func(error)) (Config, error) {
	var stored settingsFile
	if err := readJSON(filepath.Join(directory, settingsFileName), &stored); err != nil {
		return Config{}, err
	}
	var originNs atomic.Int64
	originNs.Store(math.MaxInt64)
	go func() {
		if origin, err := waitForOrigin(ctx, directory); err != nil {
			fail(err)
		} else {
			originNs.Store(origin.UnixNano())
		}
	}()
	getScenarioTime := func(_ roster.Index, now clock.Local) time.Duration { return now.Sub(clock.Local(originNs.Load())) }
	return Config{Settings: stored.Settings, IsColluder: stored.IsColluder, Directories: stored.Directories, GetScenarioTime: getScenarioTime}, nil
}

func waitForOrigin(ctx context.Context, directory string) (origin time.Time, err error) {
	for {
		if err := readJSON(filepath.Join(directory, originFileName), &origin); !errors.Is(err, fs.ErrNotExist) {
			return origin, err
		}
		if err := wait.Sleep(ctx, originPollInterval); err != nil {
			return origin, err
		}
	}
}

// writeJSON replaces the file atomically, so that a reader never sees a part of it.
func writeJSON[Value settingsFile | time.Time](path string, value Value) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	if err := os.WriteFile(path+".tmp", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func readJSON[Value settingsFile | time.Time](path string, value *Value) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}
