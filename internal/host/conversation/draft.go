package conversation

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

// DefaultRetractionText keeps every payload non-empty, and explains a retraction to a client that ignores its kind.
const DefaultRetractionText = "The sender has retracted a tip."

func newError(code client.ErrorCode, format string, arguments ...any) error {
	return &client.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Request is a submission that needs a frame. Its fields are those of client.Submission.
type Request struct {
	Kind client.Kind
	Text []byte
	// Secret may be nil in a question. A tip or a question can have a Keyring instead, from which its secret derives.
	Secret         *Secret
	Keyring        *Keyring
	To             message.ID
	IsSigned       bool
	LinkedCount    int
	LastRevision   int
	IsTipPublished bool
}

// Draft is a Request with all that its frame needs from the disk.
type Draft struct {
	Request
	log    *Log
	limit  int
	budget budget
	// markers has all that can have spent budget.
	markers []numberedMarker
	// slowBits is what counts as one broadcast. The core cannot ask for the roster.
	slowBits float64
	// isInChannel: the request names a channel.
	isInChannel bool
	// plaintext and recipientKey are set for a question or an answer.
	plaintext    *plaintext
	recipientKey [keySize]byte
	// tipAuthor is set for a question.
	tipAuthor authorKey
	// latest is the highest rank of the author's stored amendments.
	latest rank
	// loggedCount is the spent budget that the index had before the core was called.
	loggedCount int
	// charge is zero unless the draft has encoded an answer or an amendment.
	charge charge
	// revision is 0 unless the draft has encoded an amendment.
	revision uint32
}

// NewDraft makes submission send request. If the log refuses the request, submission.EncodePayload returns that error, so that
// a repeat of a stored request still finds its receipt.
func (log *Log) NewDraft(ctx context.Context, request Request, submission *outbox.Submission) (*Draft, error) {
	draft := &Draft{Request: request, log: log, limit: log.getLimit(), isInChannel: submission.Channel != "", slowBits: log.desk.GetRoster().GetChannelBudget().GetSlowBits()}
	maxSize := client.MaxFramedSize
	if request.Kind.IsReply() {
		maxSize, draft.plaintext = client.MaxReplySize, &plaintext{}
		draft.plaintext.TextSize = uint16(copy(draft.plaintext.Text[:], request.Text))
	}
	if len(request.Text) > maxSize {
		return nil, newError(client.CodePayloadTooLarge, "the payload has %d bytes; the limit is %d for this %s", len(request.Text), maxSize, request.Kind)
	}
	if err := CheckText(request.Text); err != nil {
		return nil, err
	}
	err := draft.readInputs(ctx)
	submission.Payload, submission.IsLinked, submission.IsSigned = draft.buildIdentity(), true, draft.IsSigned
	if request.Kind == client.KindCorrection || request.Kind == client.KindRetraction {
		submission.AmendedIDs = log.listPendingFrames(request.Secret.deriveAuthor())
	}
	submission.EncodePayload = func(channel outbox.Channel) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		return draft.encodePayload(channel)
	}
	return draft, nil
}

// buildIdentity returns what all repeats of the request have in common.
func (draft *Draft) buildIdentity() []byte {
	if draft.Kind == client.KindTip {
		var author authorKey // The outbox stores a digest of the result, which must not depend on a keyring.
		if draft.Keyring == nil {
			author = draft.Secret.deriveAuthor()
		}
		return slices.Concat(draft.Text, author[:])
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %v %s %t %q", draft.Kind, draft.Secret, draft.To, draft.IsSigned, draft.Text))
	if draft.Keyring != nil {
		digest = sha256.Sum256(digest[:])
	}
	return digest[:]
}

func (draft *Draft) readInputs(ctx context.Context) (err error) {
	if draft.Kind == client.KindQuestion {
		return draft.addressQuestion(ctx)
	}
	if draft.Keyring != nil { // A secret that derives from a new message has no history.
		return nil
	}
	if draft.Kind == client.KindRetraction {
		historyCtx, cancel := context.WithTimeout(ctx, historyTimeout)
		defer cancel()
		_ = draft.readHistory(historyCtx) // A retraction is valid without its history.
		return nil
	}
	if err = draft.readHistory(ctx); err == nil && draft.Kind == client.KindAnswer {
		return draft.addressAnswer()
	}
	return err
}

func (draft *Draft) readHistory(ctx context.Context) error {
	var countErr error
	err := draft.readFrames(ctx)
	draft.markers = draft.budget.listMarkers(draft.limit, int(draft.log.desk.GetRoster().GetChannelLimit()))
	draft.loggedCount, countErr = draft.log.countLogged(ctx, draft.countLinked)
	return cmp.Or(err, countErr)
}

func (draft *Draft) readFrames(ctx context.Context) (err error) {
	var budgetErr error
	if draft.budget, budgetErr = draft.log.readBudget(ctx, *draft.Secret); ctx.Err() != nil {
		draft.latest, _ = draft.log.index.getRank(keyAmendment, new(draft.Secret.deriveAuthor())[:]) // It is what the scan has found so far.
		return ctx.Err()
	}
	_, draft.latest, err = draft.log.findAmendment(draft.Secret.deriveAuthor())
	return cmp.Or(budgetErr, err)
}

func (draft *Draft) addressQuestion(ctx context.Context) error {
	log, p := draft.log, draft.plaintext
	tip, exists, err := log.findLoggedOrKept(draft.To)
	if !exists && err == nil {
		var pins []inboxlog.Entry
		pins, err = log.Store.ListPins()
		if index := inboxlog.FindMessageIndex(pins, draft.To); index >= 0 {
			tip, exists = pins[index], true
		}
	}
	f := log.getFrame(tip.Message)
	switch {
	case err != nil:
		return err
	case !exists:
		return newError(client.CodeNotFound, "this node stores no tip with this ID; it has not arrived, or retention has removed it")
	case f != nil && f.kind == frameSealed:
		return newError(client.CodeInvalidRequest, "the ID is that of a reply; expected a tip's ID, or an answer instead of a question")
	case f == nil || f.kind != frameTip:
		return newError(client.CodeInvalidRequest, "the message with this ID does not accept replies")
	}
	draft.tipAuthor, draft.recipientKey, p.TipID = f.author, f.tip.ReplyKey, draft.To
	if draft.IsSigned {
		p.Certificate, err = log.desk.loadCertificate(ctx)
	}
	return err
}

func (draft *Draft) addressAnswer() error {
	entry, exists, err := draft.log.findLoggedOrKept(draft.To)
	var question *plaintext
	if exists {
		question = openPlaintext(entry.Message, draft.Secret.deriveDecryptionKey(client.KindQuestion), draft.Secret.deriveAuthor())
	}
	switch {
	case err != nil:
		return err
	case question == nil:
		return newError(client.CodeNotFound, "this node stores no question with this ID for this secret")
	case question.AnswerKey == [keySize]byte{}:
		return newError(client.CodeInvalidRequest, "the question has no key for an answer")
	}
	p := draft.plaintext
	draft.recipientKey, p.TipID, p.TipMAC, p.QuestionID = question.AnswerKey, question.TipID, question.TipMAC, draft.To
	return nil
}

// encodePayload runs in the core, and so does no I/O.
func (draft *Draft) encodePayload(channel outbox.Channel) (payload []byte, err error) {
	f, messageKey, sequence := frame{content: draft.Text}, deriveMessageKey(channel), channel.Last.Sequence+1
	if draft.Keyring != nil {
		draft.Secret = new(draft.Keyring.deriveSecret(messageKey, sequence))
	}
	if p := draft.plaintext; draft.Kind == client.KindQuestion && draft.Secret != nil {
		p.TipMAC, p.AnswerKey = draft.Secret.computeTipMAC(draft.To), [keySize]byte(draft.Secret.deriveDecryptionKey(client.KindAnswer).PublicKey().Bytes())
	}
	if draft.Kind == client.KindRetraction && draft.mayLackTip() {
		f.content = []byte(DefaultRetractionText)
	}
	author := drawSecret()
	if draft.Kind.IsReply() {
		if draft.IsSigned {
			copy(draft.plaintext.DeskSignature[:], ed25519.Sign(draft.log.desk.Identity, draft.plaintext.buildDeskInput(messageKey)))
		}
		if f.content, err = sealPlaintext(draft.plaintext, draft.recipientKey, messageKey, draft.tipAuthor); err != nil {
			return nil, newError(client.CodeInvalidRequest, "the recipient's key is invalid: %v", err)
		}
	} else {
		author = *draft.Secret
	}
	log := draft.log
	f.kind, f.author = frameKinds[draft.Kind], author.deriveAuthor()
	if draft.Kind == client.KindQuestion {
		if f.linked.Marker = author.deriveQuestionMarker(); draft.Keyring != nil {
			f.linked.Marker = draft.Secret.deriveQuestionMarker()
		}
		return f.encodePayload(author, channel), nil
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if draft.Kind == client.KindTip {
		created := newAccount(channel)
		f.tip.ReplyKey = [keySize]byte(author.deriveDecryptionKey(client.KindQuestion).PublicKey().Bytes())
		f.tip.MaskedAccount = author.applyMask(append([]byte{byte(created.channelKind)}, created.key[:]...), messageKey, sequence)
		err = draft.checkAuthor()
	} else {
		f.linked, err = draft.chargeBudget(float64(channel.SpentBits))
	}
	if err != nil {
		return nil, err
	}
	log.index.lastEncoded = log.index.reserveFrame(&f, messageKey, sequence)
	log.index.lastEncoded.charge = draft.charge
	return f.encodePayload(author, channel), nil
}

var frameKinds = map[client.Kind]frameKind{
	client.KindTip: frameTip, client.KindCorrection: frameCorrection, client.KindRetraction: frameRetraction,
	client.KindQuestion: frameSealed, client.KindAnswer: frameSealed,
}
