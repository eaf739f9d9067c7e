package diagnosis

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/host/transport"
)

// proofLifetime covers the checks of two copies in turn, and one that fails.
const proofLifetime = 4 * workingInterval

var warningDuplicate = node.Warning{
	Code: client.WarningDuplicateDesk,
	Message: "another running copy of this desk uses the same key, which delays tips and can fork channels; " +
		"stop one copy, or ask the operator to revoke the desk if you did not start it",
}

// stamp names one note. Each is drawn from the kernel, so that processes which were cloned from one memory differ.
type stamp [16]byte

// noteContent is the plaintext of a transport.Note.
type noteContent struct {
	Writer stamp
	// Quoted is the Writer of the last note of another process that the writer found at this relay.
	Quoted stamp
}

// copyDetector finds another process with the same key, by the notes that both leave at relays.
// A note of another process that quotes one of this process's was written while this one ran.
// Only a holder of the key can seal one, so relays can hide a copy but cannot invent one.
type copyDetector struct {
	aead      cipher.AEAD
	startedAt time.Time

	mutex sync.Mutex
	// uptimeByStamp holds this process's notes of the last proofLifetime.
	uptimeByStamp map[stamp]time.Duration
	// warnUntil is an uptime.
	warnUntil time.Duration
}

func newCopyDetector(key [32]byte) (*copyDetector, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &copyDetector{aead: aead, startedAt: time.Now(), uptimeByStamp: map[stamp]time.Duration{}}, err
}

// replaceNote is safe for concurrent use.
func (detector *copyDetector) replaceNote(stored transport.Note) transport.Note {
	var previous noteContent
	if plaintext, err := detector.aead.Open(nil, nil, stored[:], nil); err == nil {
		_, _ = binary.Decode(plaintext, binary.BigEndian, &previous) // The size of a Note fixes that of plaintext.
	}
	next := noteContent{Quoted: previous.Writer}
	_, _ = rand.Read(next.Writer[:]) // crypto/rand.Read never fails.

	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	uptime := time.Since(detector.startedAt)
	maps.DeleteFunc(detector.uptimeByStamp, func(_ stamp, writtenAt time.Duration) bool { return uptime-writtenAt > proofLifetime })
	if _, isOwn := detector.uptimeByStamp[previous.Writer]; isOwn {
		next.Quoted = previous.Quoted // the other copy has not checked since
	} else if writtenAt, quotesOwn := detector.uptimeByStamp[previous.Quoted]; quotesOwn {
		detector.warnUntil = max(detector.warnUntil, writtenAt+proofLifetime)
	}
	detector.uptimeByStamp[next.Writer] = uptime
	plaintext, _ := binary.Append(nil, binary.BigEndian, next) // Every field has a fixed size.
	return transport.Note(detector.aead.Seal(nil, nil, plaintext, nil))
}

func (detector *copyDetector) isOtherRunning() bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return time.Since(detector.startedAt) < detector.warnUntil
}
