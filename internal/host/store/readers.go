package store

import (
	"path/filepath"
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/inboxlog"
)

var readersFormat = diskformat.Format{Magic: "TCreadr\n", Version: 1}

// ReaderState is what one person has seen of one watch. A person without one follows the watch, and has seen what Watch says.
type ReaderState struct {
	// Person is empty for the api_token, whose SeenCursor and SeenNumber are those in the Watch.
	Person, WatchName string
	SeenCursor        string
	SeenNumber        uint64
	IsUnfollowed      bool
}

func appendReaderState(output []byte, state ReaderState) []byte {
	for _, text := range []string{state.Person, state.WatchName, state.SeenCursor} {
		output = diskformat.AppendList(output, []byte(text))
	}
	return diskformat.AppendValue(diskformat.AppendValue(output, state.SeenNumber), state.IsUnfollowed)
}

func decodeReaderState(input *diskformat.Decoder, _ keys.NetworkID, _ uint32) ReaderState {
	decodeText := func() string { return string(diskformat.DecodeList[byte](input)) }
	return ReaderState{decodeText(), decodeText(), decodeText(), diskformat.DecodeValue[uint64](input), diskformat.DecodeValue[bool](input)}
}

func newReaderFile(directory string, options inboxlog.Options) *listFile[ReaderState] {
	return &listFile[ReaderState]{
		path: filepath.Join(directory, "readers"), format: readersFormat, files: options.Files, network: options.Network,
		appendItem: appendReaderState, decodeItem: decodeReaderState,
	}
}

// ListReaderStates returns the states of all persons.
func (store *Store) ListReaderStates() ([]ReaderState, error) { return store.readers.readItems() }

// UpdateReaderStates durably replaces the states by the result of update, which gets a copy. An equal result causes no write.
func (store *Store) UpdateReaderStates(update func([]ReaderState) []ReaderState) error {
	return store.readers.updateItems(func(states []ReaderState) ([]ReaderState, error) {
		if updated := update(slices.Clone(states)); !slices.Equal(updated, states) {
			return updated, nil
		}
		return nil, errUnchanged
	})
}
