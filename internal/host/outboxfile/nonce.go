package outboxfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// Each full write of the outbox puts a new random nonce into it, and then syncs that to Options.NoncePath. Each other
// write puts its stamp there, without a sync. An outbox without that file's nonce, or with an earlier stamp, is not
// the one that was written last. The file also holds its own birth time, which shows if it is itself a copy.

var nonceFormat = diskformat.Format{Magic: "TCnonce\n", Version: 1}

const (
	// stampOffset is the size of the document. Earlier releases wrote nothing after it.
	stampOffset, stampSize = 64, 8 + diskformat.ChecksumSize
	// generationMask selects the bits of a nonce that all writes since the outbox was last lost or restored share.
	generationMask = 1<<24 - 1
	// invalidNonce stands for a copied or unreadable file, or one without the magic, which a user has overwritten to mark a restoration.
	invalidNonce = math.MaxUint64
)

// noncePair has the values that the nonce file can have while an outbox is the latest one:
// Previous until its write has ended, and Current afterwards. 0 stands for no file.
type noncePair struct{ Current, Previous uint64 }

// storedNonce is the body of the nonce file's document.
type storedNonce struct {
	Nonce     uint64
	BirthTime int64
}

type nonceFile struct {
	Options
	pair       noncePair
	generation uint64
	// opened is nil unless the file has pair.Current.
	opened diskio.File
	// unsynced is the content that read has found, which an earlier process may have left in the page cache alone.
	unsynced []byte
}

// read returns 0 for a value that is missing, incomplete, damaged or of another network.
func (file *nonceFile) read() (nonce, stamp uint64, err error) {
	if file.NoncePath == "" {
		return 0, 0, nil
	}
	data, err := diskio.ReadFile(file.Files, file.NoncePath)
	if diskio.IsBadPage(err) {
		return invalidNonce, 0, nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, 0, fmt.Errorf("read %s; deleting it ends this desk's open channels, if it has any: %w", file.NoncePath, err)
	}
	if start := bytes.TrimRight(data[:min(len(data), diskformat.MagicSize)], "\x00"); !bytes.HasPrefix([]byte(nonceFormat.Magic), start) {
		return invalidNonce, 0, nil
	}
	input, documentSize := &diskformat.Decoder{}, min(len(data), stampOffset)
	input.Remaining, input.Err = diskformat.DecodeDocument(nonceFormat, file.Network, data[:documentSize])
	stored, birthTime := diskformat.DecodeValue[storedNonce](input), diskio.ReadBirthTime(file.NoncePath)
	if stored.BirthTime != birthTime && stored.BirthTime != 0 && birthTime != 0 {
		return invalidNonce, 0, nil
	}
	if stored.Nonce != 0 {
		file.unsynced = data
	}
	input.Remaining, _ = diskformat.VerifyChecksum(data[documentSize:min(len(data), stampOffset+stampSize)], uint32(stored.Nonce))
	return stored.Nonce, diskformat.DecodeValue[uint64](input), nil
}

// renew calls writeOutbox, and then stores its nonce. If no nonce file exists and none
// can be written, as in a read-only directory, Previous stays 0 and no restoration is noticed.
func (file *nonceFile) renew(stamp uint64, writeOutbox func(noncePair) error) error {
	file.close()
	nonces := &file.pair
	if file.NoncePath == "" {
		return writeOutbox(*nonces)
	}
	files := file.Files
	if nonces.Current == 0 { // The file has no content to keep.
		files = diskio.InPlaceFileSystem{FileSystem: files}
	}
	opened, err := files.OpenFile(file.NoncePath, os.O_WRONLY|os.O_CREATE, diskio.FileMode)
	if errors.Is(err, fs.ErrPermission) && nonces.Previous == invalidNonce {
		// Another user has marked a restoration. With these nonces, the outbox stays marked without that file.
		if err := writeOutbox(*nonces); err != nil || file.Files.Remove(file.NoncePath) != nil {
			return err
		}
		*nonces = noncePair{}
		if err := file.renew(stamp, writeOutbox); err != nil {
			return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
		}
		return nil
	}
	if err != nil && nonces.Previous == 0 {
		return writeOutbox(*nonces)
	}
	if err != nil {
		return err
	}
	if file.unsynced != nil { // After a failure, a power loss may mark the outbox as restored.
		_, file.unsynced = errors.Join(diskio.WriteAndSync(opened, file.unsynced, 0), files.SyncDirectory(filepath.Dir(file.NoncePath))), nil
	}
	if nonces.Current == nonces.Previous { // otherwise a failed write may have left either in the file
		nonces.Current = diskformat.GenerateRandomID()&^generationMask | file.generation
	}
	if err := writeOutbox(*nonces); err != nil {
		diskio.CloseQuietly(opened)
		return err
	}
	if err = file.overwrite(opened, stamp); err == nil {
		file.opened = opened
	} else if diskio.CloseQuietly(opened); diskio.IsEIO(err) {
		err = file.replace(stamp)
	}
	switch {
	case err == nil:
		nonces.Previous = nonces.Current
	case nonces.Previous != 0:
		return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
	}
	return nil
}

// overwrite needs no free space. The content fits in one sector. A new file has a whole page, because Btrfs copies a smaller one on every write.
func (file *nonceFile) overwrite(opened diskio.File, stamp uint64) error {
	encoded := file.encode(file.NoncePath, stamp)
	if file.pair.Previous != 0 && file.pair.Previous != invalidNonce {
		return diskio.WriteAndSync(opened, encoded, 0)
	}
	return errors.Join(opened.Truncate(pageSize), diskio.WriteAndSync(opened, encoded, 0), file.Files.SyncDirectory(filepath.Dir(file.NoncePath)))
}

// replace moves the nonce to a new file. The kernel reads a block before it overwrites a part, so a bad sector fails every write in place.
func (file *nonceFile) replace(stamp uint64) error {
	files, temporaryPath := file.Files, file.NoncePath+diskio.TemporarySuffix
	if err := diskio.RemoveIfExists(files, temporaryPath); err != nil {
		return err
	}
	created, err := files.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, diskio.FileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(diskio.WriteAndSync(created, file.encode(temporaryPath, stamp), 0), created.Close()); err != nil {
		return errors.Join(err, files.Remove(temporaryPath))
	}
	return errors.Join(files.Rename(temporaryPath, file.NoncePath), files.SyncDirectory(filepath.Dir(temporaryPath)))
}

// encode returns the content for the file at path.
func (file *nonceFile) encode(path string, stamp uint64) []byte {
	body := diskformat.AppendValue(nil, storedNonce{file.pair.Current, diskio.ReadBirthTime(path)})
	return append(diskformat.EncodeDocument(nonceFormat, file.Network, body), file.encodeStamp(stamp)...)
}

func (file *nonceFile) encodeStamp(stamp uint64) []byte {
	return diskformat.AppendChecksum(byteOrder.AppendUint64(nil, stamp), 0, uint32(file.pair.Current))
}

// writeStamp follows the sync of an outbox with stamp. It ignores a failure, which the next full write reports.
func (file *nonceFile) writeStamp(stamp uint64) {
	if file.opened != nil {
		_, _ = file.opened.WriteAt(file.encodeStamp(stamp), stampOffset)
	}
}

func (file *nonceFile) close() {
	if file.opened != nil {
		diskio.CloseQuietly(file.opened)
		file.opened = nil
	}
}
