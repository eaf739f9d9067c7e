package api

import (
	"context"
	"slices"

	"treecast/client"
)

// caller is who has made a request. The zero value is the holder of the api_token.
type caller struct {
	// token and namespace are nil for the api_token and its sessions.
	token     *tokenRecord
	namespace namespaceKey
	isSession bool
}

// accessRule is what a route requires of its caller.
type accessRule int

const (
	accessPublic accessRule = iota
	accessAnyToken
	accessStatus
	accessRead
	accessSend
	accessCurate
	accessReadOrCurate
	accessMetrics
	// accessLogin and accessAPIToken refuse a session, which could otherwise outlive its expiry.
	accessLogin
	accessAPIToken
)

// scopesByRule lists the scopes of which a named token needs one.
var scopesByRule = map[accessRule][]client.Scope{
	accessAnyToken: allScopes,
	accessStatus:   {client.ScopeRead, client.ScopeSend},
	accessRead:     {client.ScopeRead},
	accessSend:     {client.ScopeSend},
	accessCurate:   {client.ScopeCurate},
	accessMetrics:  {client.ScopeMetrics},
	accessLogin:    {client.ScopeRead},

	accessReadOrCurate: {client.ScopeRead, client.ScopeCurate},
}

func (c caller) hasScope(scope client.Scope) bool {
	return c.token == nil || slices.Contains(c.token.Scopes, scope)
}

func (c caller) isRevoked() bool { return c.token != nil && c.token.lifetime.Err() != nil }

func (c caller) checkRule(rule accessRule) error {
	switch scopes := scopesByRule[rule]; {
	case c.isSession && (rule == accessLogin || rule == accessAPIToken):
		return errUnauthorized
	case c.token == nil || slices.ContainsFunc(scopes, c.hasScope):
		return nil
	case len(scopes) == 0:
		return newError(client.CodeMissingScope, "this request needs the node's api_token")
	default:
		return newError(client.CodeMissingScope, "this request needs a token with the scope %s; this one has %s", scopes[0], client.JoinScopes(c.token.Scopes))
	}
}

type callerContextKey struct{}

// newContext returns a context for getCaller, which also ends when the caller's token is revoked.
func (c caller) newContext(parent context.Context) (ctx context.Context, release func()) {
	ctx = context.WithValue(parent, callerContextKey{}, c)
	if c.token == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.token.lifetime, cancel)
	return ctx, func() { stop(); cancel() }
}

// CheckCaller returns an error if the token of the request with ctx has been revoked, even after ctx has ended.
func CheckCaller(ctx context.Context) error {
	if getCaller(ctx).isRevoked() {
		return errTokenRevoked
	}
	return nil
}

func getCaller(ctx context.Context) caller {
	found, _ := ctx.Value(callerContextKey{}).(caller)
	return found
}
