package directorydb

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"go.etcd.io/bbolt"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/host/boltpage"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// The keys of the bbolt database of earlier releases. Those of raft are the present ones, and the others follow from the records.
const (
	boltIdentityBucket, boltSeedKey, boltDataBucket = "identity", "seed", "data"
	boltRaftPrefixes, boltRecordPrefix              = "eghn", 'p'
	boltExtentKey                                   = "r"
)

// migratedChunkCount chunks are in memory at once, beside the open segments.
const migratedChunkCount = 64

// boltSource reads the database of an earlier release. bbolt has no checksums, so each value ends with one.
type boltSource struct {
	path        string
	database    *bbolt.DB
	transaction *bbolt.Tx
}

// migrateDatabase replaces the bbolt file in dataDirectory. It only reads that until the final rename, so an interrupted call is repeated.
func migrateDatabase(files diskio.FileSystem, dataDirectory string, segmentLength chain.Position, logger *slog.Logger) (err error) {
	source := &boltSource{path: filepath.Join(dataDirectory, FileName)}
	defer source.close()
	// bbolt reacts to a damaged file with a panic or a memory fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = describeDamage(source.path, "%v", cause)
		}
	}()
	logger.Info("migrating the directory's database", "file", source.path)
	seed, err := source.open()
	if err != nil {
		return err
	}
	return createDatabase(files, dataDirectory, segmentLength, seed, func(values *valueStore, index *indexStore) error {
		defer source.close() // Windows replaces no open file.
		return errors.Join(source.copyValues(values), source.copyIndex(index))
	})
}

// open returns the seed of the signing key.
func (source *boltSource) open() (seed []byte, err error) {
	file, err := os.Open(source.path)
	if err != nil {
		return nil, err
	}
	defer diskio.CloseQuietly(file)
	if info, err := file.Stat(); err == nil && info.Size() == 0 {
		return nil, describeDamage(source.path, "the file is empty")
	}
	if source.database, err = bbolt.Open(source.path, diskio.FileMode, &bbolt.Options{ReadOnly: true, Timeout: retryInterval}); err == nil {
		source.transaction, err = source.database.Begin(false)
	}
	if err == nil {
		err = boltpage.CheckFile(source.transaction, file, boltpage.AllowEmptyBuckets)
	}
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return nil, &os.PathError{Op: "migrate", Path: source.path, Err: err}
	} else if err != nil {
		return nil, describeDamage(source.path, "%w", err)
	}
	seed, err = source.verifyValue([]byte(boltSeedKey), source.transaction.Bucket([]byte(boltIdentityBucket)).Get([]byte(boltSeedKey)))
	if err == nil && len(seed) != ed25519.SeedSize {
		err = describeDamage(source.path, "the signing key has %d bytes", len(seed))
	}
	return bytes.Clone(seed), err
}

func (source *boltSource) close() {
	if source.transaction != nil {
		_ = source.transaction.Rollback() // It has written nothing.
	}
	if source.database != nil {
		diskio.CloseQuietly(source.database)
	}
	source.database, source.transaction = nil, nil
}

func (source *boltSource) verifyValue(key, stored []byte) ([]byte, error) {
	value, isValid := diskformat.VerifyChecksum(stored, crc32.Checksum(key, diskformat.Castagnoli))
	if !isValid {
		return nil, describeDamage(source.path, "the value of key %x is missing or fails its checksum", key)
	}
	return value, nil
}

func (source *boltSource) copyValues(values *valueStore) error {
	cursor := source.transaction.Bucket([]byte(boltDataBucket)).Cursor()
	for _, prefix := range []byte(boltRaftPrefixes) {
		for key, stored := cursor.Seek([]byte{prefix}); len(key) > 0 && key[0] == prefix; key, stored = cursor.Next() {
			value, err := source.verifyValue(key, stored)
			if err != nil {
				return err
			}
			values.applyBatch([]directory.Change{{Key: key, Value: bytes.Clone(value)}})
		}
	}
	return nil
}

// copyIndex computes the running hashes from the records, so the directory's comparison with its signed snapshot verifies them all.
func (source *boltSource) copyIndex(index *indexStore) error {
	var extent directory.IndexExtent
	if stored := source.transaction.Bucket([]byte(boltDataBucket)).Get([]byte(boltExtentKey)); stored != nil {
		value, err := source.verifyValue([]byte(boltExtentKey), stored)
		if err != nil {
			return err
		}
		if reader := codec.NewReader(value, &extent.Stored); reader.HasMore() {
			reader.ReadValues(&extent.Fetched)
		}
	}
	if err := errors.Join(source.copyRecords(index, extent.Fetched.Range, extent.Fetched.FirstHash), source.copyRecords(index, extent.Stored, chain.Hash{})); err != nil {
		return err
	}
	return index.commitWrites([]directory.IndexWrite{{Extent: extent}})
}

func (source *boltSource) copyRecords(index *indexStore, span chain.Range, hash chain.Hash) error {
	cursor := source.transaction.Bucket([]byte(boltDataBucket)).Cursor()
	var write directory.IndexWrite
	for !span.IsEmpty() {
		chunk, err := source.readChunk(cursor, chain.Range{First: span.First, End: min(span.End, (span.First/chain.IndexChunkLength+1)*chain.IndexChunkLength)})
		if err != nil {
			return err
		}
		chunk.PreviousHash = hash
		write.Chunks, hash, span.First = append(write.Chunks, chunk), chunk.ComputeHash(), chunk.GetSpan().End
		if len(write.Chunks) < migratedChunkCount && !span.IsEmpty() {
			continue
		}
		if err := errors.Join(index.commitWrites([]directory.IndexWrite{write}), index.compact()); err != nil {
			return err
		}
		write.Chunks = nil
	}
	return nil
}

func (source *boltSource) readChunk(cursor *bbolt.Cursor, span chain.Range) (directory.IndexChunk, error) {
	chunk, key := directory.IndexChunk{First: span.First}, codec.Append([]byte{boltRecordPrefix}, span.First)
	for _, stored := cursor.Seek(key); chunk.GetSpan().End < span.End; _, stored = cursor.Next() {
		byteOrder.PutUint64(key[1:], uint64(chunk.GetSpan().End))
		value, err := source.verifyValue(key, stored)
		if err != nil {
			return chunk, err
		}
		if len(value) != recordSize {
			return chunk, describeDamage(source.path, "the record of key %x has %d bytes", key, len(value))
		}
		chunk.Records = decodeRecords(chunk.Records, value) // Its 8-byte distance starts with the hour 0.
	}
	return chunk, nil
}
