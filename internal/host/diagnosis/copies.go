package diagnosis

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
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

// stamp names one moment of one process.
type stamp struct {
	Process uint64
	Uptime  time.Duration
}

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
	process   uint64
	startedAt time.Time

	mutex sync.Mutex
	// warnUntil is an uptime.
	warnUntil time.Duration
}

func newCopyDetector(key [32]byte) (*copyDetector, error) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return &copyDetector{aead: aead, process: rand.Uint64() | 1, startedAt: time.Now()}, err
}

// replaceNote is safe for concurrent use.
func (detector *copyDetector) replaceNote(stored transport.Note) transport.Note {
	var previous noteContent
	if plaintext, err := detector.aead.Open(nil, nil, stored[:], nil); err == nil {
		_, _ = binary.Decode(plaintext, binary.BigEndian, &previous) // The size of a Note fixes that of plaintext.
	}
	next := noteContent{Writer: stamp{detector.process, time.Since(detector.startedAt)}, Quoted: previous.Writer}
	if previous.Writer.Process == detector.process {
		next.Quoted = previous.Quoted // the other copy has not checked since
	} else if previous.Quoted.Process == detector.process {
		detector.extendWarning(previous.Quoted.Uptime + proofLifetime)
	}
	plaintext, _ := binary.Append(nil, binary.BigEndian, next) // Every field has a fixed size.
	return transport.Note(detector.aead.Seal(nil, nil, plaintext, nil))
}

func (detector *copyDetector) extendWarning(until time.Duration) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	detector.warnUntil = max(detector.warnUntil, until)
}

func (detector *copyDetector) isOtherRunning() bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return time.Since(detector.startedAt) < detector.warnUntil
}
