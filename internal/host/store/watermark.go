package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

const watermarkMagic = "TCwmark\n"

// storedWatermark is the body of Options.WatermarkFile.
type storedWatermark struct{ LoggedUntil, LostUntil int64 }

// watermarkFile keeps an inbox.Watermark. Updates overwrite it in place without a sync,
// because a stale or damaged watermark is safe.
type watermarkFile struct {
	inbox.Watermark
	// opened is nil if the file cannot be written.
	opened file
}

// LostUntil implements inbox.Log.
func (log *diskLog) LostUntil() clock.Network { return log.lostUntil }

// openWatermark compares the recovered log with the watermark. A failed write does not prevent
// the start, because the directory may be read-only or full.
func (log *diskLog) openWatermark() error {
	path := log.options.WatermarkFile
	if path == "" {
		return nil
	}
	previous, err := log.readWatermark()
	if isBadPage(err) {
		// Without a new file, one bad sector would hide every later loss of the log.
		log.options.Logger.Warn("the inbox watermark has a bad sector; setting it aside", "file", path, "error", err)
		err = log.files.rename(path, path+".unreadable")
	}
	if err != nil {
		return fmt.Errorf("read the inbox watermark %s: %w", path, err)
	}
	log.watermark.Watermark = previous
	log.watermark.Observe(log.lastAppendTime)
	log.lostUntil = log.watermark.LostUntil
	if log.lastAppendTime < previous.LoggedUntil {
		log.options.Logger.Warn("the inbox was erased or restored from an older copy")
	}
	opened, err := log.files.openFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
	if err == nil {
		log.watermark.opened = opened
		err = errors.Join(log.writeWatermark(), opened.Truncate(int64(len(log.encodeWatermark()))), opened.syncData(), log.files.syncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		log.options.Logger.Warn("cannot write the inbox watermark", "file", path, "error", err)
	}
	return nil
}

// readWatermark returns the zero value if the file is missing, damaged or of another network.
func (log *diskLog) readWatermark() (inbox.Watermark, error) {
	data, err := readFile(log.files, log.options.WatermarkFile)
	if err != nil && !isDamage(err) {
		return inbox.Watermark{}, err
	}
	input := &decoder{}
	input.remaining, input.err = decodeDocument(watermarkMagic, log.options.Network, data)
	stored := decodeValue[storedWatermark](input)
	return inbox.Watermark{LoggedUntil: clock.Network(stored.LoggedUntil), LostUntil: clock.Network(stored.LostUntil)}, nil
}

// advanceWatermark takes the append time of the newest synced entry. writerMutex must be held.
func (log *diskLog) advanceWatermark(loggedUntil clock.Network) {
	if log.watermark.opened != nil {
		log.watermark.Observe(loggedUntil)
		_ = log.writeWatermark() // the next commit writes it again
	}
}

func (log *diskLog) encodeWatermark() []byte {
	stored := storedWatermark{int64(log.watermark.LoggedUntil), int64(log.watermark.LostUntil)}
	return encodeDocument(watermarkMagic, log.options.Network, appendValue(nil, stored))
}

func (log *diskLog) writeWatermark() error {
	_, err := log.watermark.opened.WriteAt(log.encodeWatermark(), 0)
	return err
}

func (log *diskLog) closeWatermark() {
	if log.watermark.opened != nil {
		closeQuietly(log.watermark.opened)
	}
}
