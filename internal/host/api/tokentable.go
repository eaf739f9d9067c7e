package api

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/apitls"
	"treecast/internal/host/diskio"
)

const (
	maxTokenCount = 1024
	// tokenDirectoryName is that of the tokens' directory within the sessions' one.
	tokenDirectoryName = "tokens"
)

var errTokenRevoked = newError(client.CodeUnauthorized, "the token is revoked")

// tokenFile is the content of a token's file, whose name is the token's digest.
type tokenFile struct {
	client.NamedToken
	// Prefix ties the token to the api_token that has created it.
	Prefix string `json:"prefix"`
}

// tokenRecord is a named token without its secret.
type tokenRecord struct {
	client.NamedToken
	digest [sha256.Size]byte
	// lifetime ends when revoke is called.
	lifetime context.Context
	revoke   context.CancelFunc
}

// tokenTable has one file in directory for each named token, so a revocation needs no free space.
type tokenTable struct {
	directory, prefix string

	// writeMutex orders the changes. Requests need only mutex, so they never wait for a write.
	writeMutex sync.Mutex
	mutex      sync.Mutex
	// recordsByDigest is nil until directory has been read.
	recordsByDigest map[[sha256.Size]byte]*tokenRecord
}

func newTokenRecord(description client.NamedToken, digest [sha256.Size]byte) *tokenRecord {
	record := &tokenRecord{NamedToken: description, digest: digest}
	record.lifetime, record.revoke = context.WithCancel(context.Background())
	return record
}

// loadLocked reads the directory, unless an earlier call has. A damaged file grants nothing.
func (table *tokenTable) loadLocked() error {
	if table.recordsByDigest != nil {
		return nil
	}
	files, err := os.ReadDir(table.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the tokens: %w", err)
	}
	records := map[[sha256.Size]byte]*tokenRecord{}
	for _, file := range files {
		digest, err := hex.DecodeString(file.Name())
		if err != nil || len(digest) != sha256.Size {
			continue
		}
		content, err := os.ReadFile(filepath.Join(table.directory, file.Name()))
		if err != nil {
			return fmt.Errorf("read the tokens: %w", err)
		}
		var stored tokenFile
		switch {
		case json.Unmarshal(content, &stored) != nil:
		case stored.Prefix == table.prefix:
			record := newTokenRecord(stored.NamedToken, [sha256.Size]byte(digest))
			records[record.digest] = record
		default: // A change of api_token has revoked it, which the return of the earlier one must not undo.
			_ = diskio.RemoveFile(filepath.Join(table.directory, file.Name())) // The next start repeats it.
		}
	}
	table.recordsByDigest = records
	return nil
}

// findByDigest returns nil for an unknown or revoked token.
func (table *tokenTable) findByDigest(digest [sha256.Size]byte) (*tokenRecord, error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	err := table.loadLocked()
	if record := table.recordsByDigest[digest]; record != nil && record.lifetime.Err() == nil {
		return record, nil
	}
	return nil, err
}

// listRecords returns the tokens in the order of their names, including those whose revocation is not stored.
func (table *tokenTable) listRecords() ([]*tokenRecord, error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	err := table.loadLocked()
	return slices.SortedFunc(maps.Values(table.recordsByDigest), func(a, b *tokenRecord) int { return strings.Compare(a.Name, b.Name) }), err
}

func findTokenIndex(records []*tokenRecord, name string) int {
	return slices.IndexFunc(records, func(record *tokenRecord) bool { return record.Name == name })
}

func (table *tokenTable) getPath(record *tokenRecord) string {
	return filepath.Join(table.directory, hex.EncodeToString(record.digest[:]))
}

// checkCreation returns an error unless a token named name can be added.
func (table *tokenTable) checkCreation(name string) error {
	switch records, err := table.listRecords(); {
	case err != nil:
		return err
	case findTokenIndex(records, name) >= 0:
		return newError(client.CodeInvalidRequest, "a token named %q exists; revoke it, or choose another name", name)
	case len(records) >= maxTokenCount:
		return newError(client.CodeInvalidRequest, "this node has %d tokens, which is the limit; revoke one", len(records))
	}
	return nil
}

// createToken returns created with the only copy of the new token's secret. The caller holds writeMutex.
func (table *tokenTable) createToken(created client.NamedToken) (client.NamedToken, error) {
	if err := table.checkCreation(created.Name); err != nil {
		return client.NamedToken{}, err
	}
	secret := apitls.GenerateNamedToken(table.prefix)
	created.CreatedAt = time.Now().UTC().Truncate(time.Second)
	record := newTokenRecord(created, sha256.Sum256([]byte(secret)))
	content, _ := json.Marshal(tokenFile{created, table.prefix}) // These types cannot fail.
	if err := errors.Join(diskio.CreateDirectory(table.directory), diskio.WriteFileAtomically(table.getPath(record), content, 0o600)); err != nil {
		_ = diskio.RemoveFile(table.getPath(record)) // Nobody has the secret of a file that remains.
		return client.NamedToken{}, newError(client.CodeStorageFailed, "the token is not created: %v", err)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.recordsByDigest[record.digest], created.Token = record, secret
	return created, nil
}

// revokeToken takes effect before it waits for the disk. A restored file can repeat a name, so it
// revokes every token with name. The caller holds writeMutex.
func (table *tokenTable) revokeToken(name string) error {
	records, err := table.listRecords()
	if err != nil {
		return err
	}
	records = slices.DeleteFunc(records, func(record *tokenRecord) bool { return record.Name != name })
	if len(records) == 0 {
		return newError(client.CodeNotFound, "this node has no token named %.100q", name)
	}
	for _, record := range records {
		record.revoke()
	}
	for _, record := range records {
		if err := diskio.RemoveFile(table.getPath(record)); err != nil {
			return newError(client.CodeStorageFailed, "the token is revoked only until the node restarts, so repeat the request: %v", err)
		}
		table.mutex.Lock()
		delete(table.recordsByDigest, record.digest)
		table.mutex.Unlock()
	}
	return nil
}
