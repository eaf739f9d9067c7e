package api

import (
	"cmp"
	"context"
	"crypto/hmac"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

// ownerSweepInterval bounds the time for which memory has an ID that the outbox has erased.
const ownerSweepInterval = 30 * time.Second

// namespacedBackend shows each caller only its own part of the outbox.
type namespacedBackend struct {
	Backend

	mutex sync.Mutex
	// ownerMACs has a MAC under the sender's namespaceKey for each receipt of a named token. It is never stored.
	ownerMACs map[message.ID][]byte
}

// Submit implements Backend.
func (backend *namespacedBackend) Submit(
	ctx context.Context, submission outbox.Submission, storeDeadline time.Time, timeout time.Duration,
) (outbox.Receipt, error) {
	sender, name := getCaller(ctx), submission.Channel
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
	if err == nil {
		backend.addOwner(receipt.ID, sender.namespace)
	}
	return receipt, restoreName(err, submission.Channel, name)
}

// restoreName replaces encrypted by name in the message of err.
func restoreName(err error, encrypted, name string) error {
	if err == nil || encrypted == name || !strings.Contains(err.Error(), encrypted) {
		return err
	}
	return newError(classifyError(err).Code, "%s", strings.ReplaceAll(err.Error(), strconv.Quote(encrypted), strconv.Quote(name)))
}

func (backend *namespacedBackend) addOwner(id message.ID, owner namespaceKey) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if backend.ownerMACs == nil {
		backend.ownerMACs = map[message.ID][]byte{}
		time.AfterFunc(ownerSweepInterval, backend.sweepOwners)
	}
	backend.ownerMACs[id] = computeMAC(owner, "receipt", id.String())
}

// sweepOwners removes the owners of erased receipts, and repeats until none is left.
func (backend *namespacedBackend) sweepOwners() {
	backend.mutex.Lock()
	ids := slices.Collect(maps.Keys(backend.ownerMACs))
	backend.mutex.Unlock()
	erasedIDs := slices.DeleteFunc(ids, func(id message.ID) bool {
		_, exists, _ := backend.Backend.GetReceipt(context.Background(), id) // A stopped node has no receipt.
		return exists
	})
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	for _, id := range erasedIDs {
		delete(backend.ownerMACs, id)
	}
	if len(backend.ownerMACs) == 0 {
		backend.ownerMACs = nil
	} else {
		time.AfterFunc(ownerSweepInterval, backend.sweepOwners)
	}
}

// GetReceipt implements Backend. A receipt from before the process's start has no owner, and only the api_token finds it by ID.
func (backend *namespacedBackend) GetReceipt(ctx context.Context, id message.ID) (outbox.Receipt, bool, error) {
	var expectedMAC []byte
	if key := getCaller(ctx).namespace; key != nil {
		expectedMAC = computeMAC(key, "receipt", id.String())
	}
	backend.mutex.Lock()
	isOwner := hmac.Equal(backend.ownerMACs[id], expectedMAC)
	backend.mutex.Unlock()
	if !isOwner {
		return outbox.Receipt{}, false, nil
	}
	return backend.Backend.GetReceipt(ctx, id)
}

// CancelBroadcast implements Backend, for the broadcasts that GetReceipt shows the caller.
func (backend *namespacedBackend) CancelBroadcast(ctx context.Context, id message.ID) (outbox.Receipt, error) {
	if _, exists, err := backend.GetReceipt(ctx, id); err != nil || !exists {
		return outbox.Receipt{}, cmp.Or[error](err, newError(client.CodeNotFound, "this node has no record of broadcast %s", id))
	}
	return backend.Backend.CancelBroadcast(ctx, id)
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
	return cmp.Or(err, cmp.Or(closeErrs...))
}
