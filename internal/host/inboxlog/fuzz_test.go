package inboxlog

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"treecast/internal/testutil/require"

	"treecast/internal/core/inbox"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/disktest"
)

// The targets add a valid checksum to their input, which a fuzzer cannot guess.

func getDocumentBody(f *testing.F, format diskformat.Format, data []byte) []byte {
	body, err := diskformat.DecodeDocument(format, testNetwork, data)
	require.NoError(f, err)
	return body
}

func FuzzDecodeDocument(f *testing.F) {
	document := diskformat.EncodeDocument(manifestFormat, testNetwork, []byte("body"))
	f.Add(document[:len(document)-diskformat.ChecksumSize])
	f.Fuzz(func(t *testing.T, content []byte) {
		data := diskformat.AppendChecksum(slices.Clone(content), 0, 0)
		if body, err := diskformat.DecodeDocument(manifestFormat, testNetwork, data); err == nil && diskformat.ReadVersion(data) == manifestFormat.Version {
			require.Equal(t, "the encoding is equal", bytes.Equal(diskformat.EncodeDocument(manifestFormat, testNetwork, body), data), true)
		}
	})
}

func FuzzDecodeManifest(f *testing.F) {
	root := manifest{epochs: []epoch{{ID: 1}}, segments: []segment{{Count: 2}}, keyFiles: []keyFileInfo{{ID: 3}}, progress: newFullProgress()}
	f.Add(getDocumentBody(f, manifestFormat, root.encode(testNetwork)))
	f.Fuzz(func(t *testing.T, body []byte) {
		data := diskformat.EncodeDocument(manifestFormat, testNetwork, body)
		if decoded, err := decodeManifest(testNetwork, data); err == nil {
			again, err := decodeManifest(testNetwork, decoded.encode(testNetwork))
			require.NoError(t, err)
			require.Equal(t, "the manifests are equal", reflect.DeepEqual(again, decoded), true)
		}
		decodeManifestV1(&diskformat.Decoder{Remaining: body})
	})
}

func FuzzDecodeRecord(f *testing.F) {
	for _, entry := range []logEntry{{message: newMessage(1, 1, 10)}, {gap: &inbox.Gap{Until: 1}}} {
		data := record{entry, 2, 1}.appendTo(nil, 7)
		f.Add(data[:len(data)-diskformat.ChecksumSize])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		data := diskformat.AppendChecksum(slices.Clone(content), 0, 7)
		if decoded, size := decodeRecord(testNetwork, data, 7); size > 0 {
			require.Equal(t, "the encoding is equal", bytes.Equal(decoded.appendTo(nil, 7), data[:size]), true)
		}
	})
}

func FuzzDecodeIndexEntry(f *testing.F) {
	f.Add(newIndexEntry(logEntry{message: newMessage(1, 1, 10)}, 16, 200).appendTo(nil, 7))
	f.Fuzz(func(t *testing.T, content []byte) {
		data := diskformat.AppendChecksum(disktest.ResizeData(slices.Clone(content), indexEntrySize-diskformat.ChecksumSize), 0, 7)
		if decoded := decodeIndexEntry((*[indexEntrySize]byte)(data), 7); !isUnknown(decoded) {
			require.Equal(t, "the encoding is equal", bytes.Equal(decoded.appendTo(nil, 7), data), true)
		}
	})
}

func FuzzDecodeCursor(f *testing.F) {
	f.Add(cursor{1, 2}.encode())
	f.Fuzz(func(t *testing.T, text string) {
		if decoded, err := decodeCursor(text); err == nil {
			require.Equal(t, "encoding", decoded.encode(), text)
		}
	})
}

// A damaged key file yields the right position or reports the damage.
func FuzzReadKeyFile(f *testing.F) {
	f.Add(uint16(keyBlockSize), []byte("damage"))
	f.Add(uint16(3*keyBlockSize), []byte("damage"))
	entries := make([]keyEntry, keysPerBlock+10)
	for i := range entries {
		entries[i].short, entries[i].position = 1<<40, inbox.Position(i)
		if i > 0 {
			entries[i].short += entries[i-1].short
		}
	}
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		files := disktest.NewFileSystem()
		log := &diskLog{files: &diskio.RetryingFileSystem{FileSystem: files}}
		written, err := log.writeKeyFile(keyFileInfo{}, []keySource{newSliceSource(entries)})
		require.NoError(t, err)
		files.ModifyFile(written.getName(), func(data []byte) []byte {
			copy(data[int(offset)%len(data):], damage)
			return data
		})
		opened, err := log.openKeyFile(written.keyFileInfo)
		require.NoError(t, err)
		for _, entry := range entries {
			if found, _ := opened.find(entry.short, &log.lookupBuffer); found.isLogged {
				require.Equal(t, "position", found.position, entry.position)
			} else {
				require.Equal(t, "isDamaged", opened.isDamaged.Load(), true)
			}
		}
	})
}
