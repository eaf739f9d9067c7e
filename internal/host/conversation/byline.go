package conversation

import (
	"context"
	"crypto/sha256"
	"runtime"
	"sync"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/core/recent"
	"treecast/internal/format/byline"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

// Invariant: only a submission that asks for it gets a byline, and only in a channel that is public since its first tip.

// SignFeedTip makes submission carry this desk's certified name.
func (log *Log) SignFeedTip(ctx context.Context, submission *outbox.Submission) error {
	text := submission.Payload
	if len(text) > client.MaxSignedSize {
		return newError(client.CodePayloadTooLarge, "the payload has %d bytes; the limit is %d for a signed tip", len(text), client.MaxSignedSize)
	}
	certificate, certificateErr := log.desk.loadCertificate(ctx)
	network, identity := log.desk.GetRoster().NetworkID(), sha256.Sum256(append([]byte("signed tip "), text...))
	submission.Payload, submission.SignPayload = identity[:], byline.Sign
	submission.EncodePayload = func(channel outbox.Channel) ([]byte, error) {
		switch {
		case !channel.IsPublic:
			return nil, newError(client.CodeInvalidRequest, "only a tip of a public feed can be signed; expected public=true and a channel")
		case certificateErr != nil: // A repeat of a stored request still finds its receipt.
			return nil, certificateErr
		}
		return byline.Encode(text, network, channel.Key, certificate, log.desk.Identity), nil
	}
	return nil
}

// parsedByline is the result of byline.Parse.
type parsedByline struct {
	text       []byte
	credential byline.Credential
}

// credentialCheck is the input of byline.Credential.Verify.
type credentialCheck struct {
	credential   byline.Credential
	rosterSerial uint64
}

// bylineCache lets all readers verify a new tip once, and a feed's name once for each roster.
type bylineCache struct {
	mutex   sync.Mutex
	parsed  recent.Map[message.ID, parsedByline]
	isValid recent.Map[credentialCheck, bool]
}

// annotateByline sets entry.Annotation if the entry has a byline. The name is that under the roster in force, or empty.
func (log *Log) annotateByline(entry *inboxlog.Entry) {
	if entry.Message == nil {
		return
	}
	if text, _ := byline.Split(entry.Message.Payload()); text == nil {
		return
	}
	runtime.Gosched() // A node has one processor, and its relay must not wait for a run of signature checks.
	members, cache := log.desk.GetRoster(), &log.bylines
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.parsed.Capacity, cache.isValid.Capacity = frameCacheCapacity, frameCacheCapacity
	parsed, isCached := cache.parsed.Get(entry.Message.ID())
	if !isCached {
		parsed.text, parsed.credential = byline.Parse(members.NetworkID(), entry.Message)
		cache.parsed.Set(entry.Message.ID(), parsed)
	}
	if parsed.text == nil {
		return
	}
	check := credentialCheck{parsed.credential, members.Serial}
	isValid, isCached := cache.isValid.Get(check)
	if !isCached {
		isValid = parsed.credential.Verify(members)
		cache.isValid.Set(check, isValid)
	}
	if entry.Annotation = (&inboxlog.Annotation{Text: parsed.text}); isValid {
		entry.Annotation.DeskName = parsed.credential.ClaimedName
	}
}
