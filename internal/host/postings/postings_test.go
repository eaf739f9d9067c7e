package postings

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBlockReturnsExactlyItsPostingsOrAnError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() Key { return Key(random.IntN(2 << random.IntN(KeyBits))) }
	var builder Builder
	var reader Reader
	for seed := range uint32(200) {
		builder.Reset()
		documents := make([][]Key, 1+random.IntN(1<<random.IntN(documentBits+1)))
		for index := range documents {
			for range random.IntN(30) {
				documents[index] = append(documents[index], drawKey())
			}
			builder.AddDocument(documents[index])
		}
		block, pageCount := builder.EncodeBlock(seed)
		isDamaged := seed%2 == 1
		if isDamaged {
			block[random.Int64N(GetBlockSize(pageCount))]++
		}
		for range 50 {
			first := drawKey()
			keys := KeyRange{first, min(first+drawKey(), 1<<KeyBits-1)}
			reader.OpenBlock(bytes.NewReader(block), 0, seed, pageCount)
			selected := reader.SelectDocuments(NewFullSet(len(documents)), keys)
			for index, document := range documents {
				expected := slices.ContainsFunc(document, func(key Key) bool { return keys.First <= key && key <= keys.Last })
				if reader.Err == nil && selected.HasDocument(index) != expected || reader.Err != nil && !isDamaged {
					t.Fatalf("seed %d: document %d is wrong for the keys %v, with error %v", seed, index, keys, reader.Err)
				}
			}
		}
	}
}

// FuzzPage decodes any page that has a valid checksum.
func FuzzPage(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, content []byte) {
		var block []byte
		for seed, part := range [][]byte{make([]byte, 4), slices.Concat(content, make([]byte, pageSize))[:pageSize-checksumSize]} {
			block = binary.LittleEndian.AppendUint32(append(block, part...), crc32.Update(uint32(seed), checksumTable, part))
		}
		var reader Reader
		reader.OpenBlock(bytes.NewReader(block), 0, 0, 1)
		if selected := reader.SelectDocuments(NewFullSet(1), KeyRange{0, 1<<KeyBits - 1}); reader.Err != nil || selected.HasDocument(1) {
			t.Errorf("the result is %v with error %v; expected only candidates", selected, reader.Err)
		}
	})
}

func TestHighestPostingIsKept(t *testing.T) {
	const highestKey = 1<<KeyBits - 1
	var builder Builder
	for range MaxDocumentCount - 1 {
		builder.AddDocument([]Key{highestKey - 1})
	}
	builder.AddDocument([]Key{highestKey})
	block, pageCount := builder.EncodeBlock(0)
	var reader Reader
	reader.OpenBlock(bytes.NewReader(block), 0, 0, pageCount)
	if selected := reader.SelectDocuments(NewFullSet(MaxDocumentCount), KeyRange{highestKey, highestKey}); !selected.HasDocument(MaxDocumentCount - 1) {
		t.Errorf("the last document lacks the highest key, with error %v", reader.Err)
	}
}
