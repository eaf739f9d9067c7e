package adversary

import (
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/core/token"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// respender is an injector that asks the issuer for tokens as if a flood were on,
// and spends all that it has ever received again and again.
type respender struct {
	*injector
	wallet *token.Wallet
	tokens []token.Unspent
}

func injectTokens(base *injector) Behavior {
	config := base.colluder.Node
	behavior := &respender{injector: base, wallet: token.NewWallet(config.TokenScheme, config.Roster, base.source, nil)}
	base.offerMessages(func(hour message.Hour) *message.Message {
		signed := base.signOneShot(hour)
		if len(behavior.tokens) == 0 {
			return signed
		}
		return signed.WithToken(config.TokenScheme.Spend(behavior.tokens[base.colluder.Random.IntN(len(behavior.tokens))], signed.ID()))
	})
	return behavior
}

func (behavior *respender) AdmitPacket(_ clock.Local, _ roster.Index, packet wire.Packet) bool {
	if packet.TokenBatch != nil && packet.TokenBatch.IsReply {
		behavior.wallet.HandleReply(packet.TokenBatch)
	}
	for behavior.wallet.CountTokens() > 0 {
		behavior.tokens = append(behavior.tokens, behavior.wallet.TakeToken())
	}
	return true
}

func (behavior *respender) RewriteActions(now clock.Local, actions *node.Actions) {
	behavior.injector.RewriteActions(now, actions)
	actions.Packets = slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool { return outgoing.Packet.TokenBatch != nil })
	if request := behavior.wallet.TakeRequest(now, true); request != nil {
		if monitor := behavior.colluder.GetStatus(now).Chain.Head.Monitor; monitor != behavior.colluder.Node.Self {
			actions.Packets = append(actions.Packets, wire.AddressedPacket{To: monitor, Packet: wire.Packet{TokenBatch: request}})
		}
	}
}
