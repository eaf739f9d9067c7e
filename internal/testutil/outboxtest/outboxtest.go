// Package outboxtest reads an outbox as the holder of a seized disk can.
package outboxtest

import (
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/host/diskio"
	"treecast/internal/host/outboxfile"
)

// DecryptFile returns the names, keys, IDs, tags and tips in the outbox at path. A search of the file's bytes misses those that it stores encrypted.
func DecryptFile(network keys.NetworkID, path string) (content []byte, err error) {
	_, snapshot, err := outboxfile.Open(outboxfile.Options{Files: diskio.OS{}, Network: network, Path: path})
	for _, channel := range snapshot.Channels {
		content = append(content, slices.Concat([]byte(channel.Name), channel.Key[:], channel.Tag[:])...)
	}
	for _, record := range snapshot.Records {
		if content = append(content, slices.Concat(record.Receipt.ID[:], record.Receipt.Tag[:], record.Renewal.Key[:])...); record.Message != nil {
			content = append(content, record.Message.Bytes()...)
		}
	}
	return content, err
}
