package api

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"strconv"
	"strings"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// namespacedBackend shows each caller only its own part of the outbox.
type namespacedBackend struct {
	Backend
	// processKey is random, and never stored.
	processKey string
}

// Submit implements Backend.
func (backend *namespacedBackend) Submit(
	ctx context.Context, submission outbox.Submission, storeDeadline time.Time, timeout time.Duration,
) (outbox.Receipt, error) {
	sender, name := getCaller(ctx), submission.Channel
	submission.Owner = backend.drawOwner(sender.namespace)
	if sender.token == nil {
		return backend.Backend.Submit(ctx, submission, storeDeadline, timeout)
	}
	if sender.isRevoked() { // while the request's body was read
		return outbox.Receipt{}, errTokenRevoked
	}
	if err := submission.Validate(); err != nil {
		return outbox.Receipt{}, err
	}
	if name != "" {
		submission.Channel, submission.IsChannelEncrypted = sender.namespace.encryptName(name), true
	}
	if submission.IdempotencyKey != "" {
		submission.IdempotencyKey = string(computeMAC(sender.namespace, "idempotency-key", submission.IdempotencyKey))
	}
	receipt, err := backend.Backend.Submit(ctx, submission, storeDeadline, timeout)
	return receipt, restoreName(err, submission.Channel, name)
}

// restoreName replaces encrypted by name in the message of err.
func restoreName(err error, encrypted, name string) error {
	if err == nil || encrypted == name || !strings.Contains(err.Error(), encrypted) {
		return err
	}
	return newError(classifyError(err).Code, "%s", strings.ReplaceAll(err.Error(), strconv.Quote(encrypted), strconv.Quote(name)))
}

// The outbox.Owner of a named token is a nonce, its MAC under processKey, and its MAC under the token's namespaceKey. That of the
// api_token has random bytes in place of the first MAC, and another MAC under processKey in place of the second.
// The disk has neither key, so it cannot tell the owners apart.
const ownerNonceSize, ownerProcessEnd = 4, 8

func (backend *namespacedBackend) drawOwner(key namespaceKey) (owner outbox.Owner) {
	_, _ = rand.Read(owner[:]) // It never fails.
	signed := backend.signOwner(owner, key)
	if key == nil {
		copy(signed[ownerNonceSize:ownerProcessEnd], owner[ownerNonceSize:])
	}
	return signed
}

// signOwner keeps only the nonce of owner.
func (backend *namespacedBackend) signOwner(owner outbox.Owner, key namespaceKey) outbox.Owner {
	nonce := string(owner[:ownerNonceSize])
	copy(owner[ownerNonceSize:], computeMAC([]byte(backend.processKey), "receipt", nonce))
	if key == nil {
		key = computeMAC([]byte(backend.processKey), "namespace", "")
	}
	copy(owner[ownerProcessEnd:], computeMAC(key, "receipt", nonce))
	return owner
}

// ownership is what an outbox.Owner says about a caller.
type ownership uint8

const (
	ownedByOther ownership = iota
	ownedByCaller
	// ownerUnknown: the caller is the api_token, and an earlier process has drawn the owner.
	ownerUnknown
)

func (backend *namespacedBackend) findOwnership(owner outbox.Owner, key namespaceKey) ownership {
	switch expected := backend.signOwner(owner, key); {
	case hmac.Equal(owner[ownerProcessEnd:], expected[ownerProcessEnd:]):
		return ownedByCaller
	case key == nil && !hmac.Equal(owner[:ownerProcessEnd], expected[:ownerProcessEnd]):
		return ownerUnknown
	}
	return ownedByOther
}

// GetReceipt implements Backend. The api_token cannot tell its receipts of an earlier process from those of named tokens, and finds all.
func (backend *namespacedBackend) GetReceipt(ctx context.Context, id message.ID) (outbox.Receipt, bool, error) {
	receipt, exists, err := backend.Backend.GetReceipt(ctx, id)
	if !exists || backend.findOwnership(receipt.Owner, getCaller(ctx).namespace) == ownedByOther {
		return outbox.Receipt{}, false, err
	}
	return receipt, true, err
}

// CancelBroadcast implements Backend, for the broadcasts that GetReceipt shows the caller.
func (backend *namespacedBackend) CancelBroadcast(ctx context.Context, id message.ID) (outbox.Receipt, error) {
	if err := backend.requireReceipt(ctx, id); err != nil {
		return outbox.Receipt{}, err
	}
	return backend.Backend.CancelBroadcast(ctx, id)
}

func (backend *namespacedBackend) requireReceipt(ctx context.Context, id message.ID) error {
	if _, exists, err := backend.GetReceipt(ctx, id); err != nil || !exists {
		return cmp.Or[error](err, newError(client.CodeNotFound, "this node has no record of broadcast %s", id))
	}
	return nil
}

// ListChannels implements Backend.
func (backend *namespacedBackend) ListChannels(ctx context.Context) (owned []outbox.ChannelSummary, err error) {
	summaries, err := backend.Backend.ListChannels(ctx)
	key := getCaller(ctx).namespace
	for _, summary := range summaries {
		isOwn := !isEncryptedName(summary.Name)
		if key != nil {
			summary.Name, isOwn = key.decryptName(summary.Name)
		}
		if isOwn {
			owned = append(owned, summary)
		}
	}
	return owned, err
}

// CloseChannel implements Backend.
func (backend *namespacedBackend) CloseChannel(ctx context.Context, name string) (outbox.Closure, error) {
	if isEncryptedName(name) {
		return outbox.Closure{}, newError(client.CodeNotFound, "the channel name has %d bytes; the limit is %d", len(name), outbox.MaxChannelNameSize)
	}
	storedName := name
	if key := getCaller(ctx).namespace; key != nil {
		storedName = key.encryptName(name)
	}
	closure, err := backend.Backend.CloseChannel(ctx, storedName)
	return closure, restoreName(err, storedName, name)
}

// closeEncryptedChannels closes the channels of all named tokens concurrently, so that they share the outbox's writes.
func (backend *namespacedBackend) closeEncryptedChannels(ctx context.Context) error {
	summaries, err := backend.Backend.ListChannels(ctx)
	closeErrs := make([]error, len(summaries))
	var closures sync.WaitGroup
	for index, summary := range summaries {
		if isEncryptedName(summary.Name) {
			closures.Go(func() {
				if _, err := backend.Backend.CloseChannel(ctx, summary.Name); !errors.Is(err, outbox.ErrUnknownChannel) {
					closeErrs[index] = err
				}
			})
		}
	}
	closures.Wait()
	if _, unlistedErr := backend.Backend.CloseChannel(ctx, outbox.UnlistedEncryptedChannels); !errors.Is(unlistedErr, outbox.ErrUnknownChannel) {
		closeErrs = append(closeErrs, unlistedErr)
	}
	return cmp.Or(err, cmp.Or(closeErrs...))
}
