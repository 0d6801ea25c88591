package access

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The two ways in which a request is refused.
var (
	ErrUnauthenticated  = errors.New("not authenticated")
	ErrPermissionDenied = errors.New("permission denied")
)

// Caller is the authenticated origin of a request.
type Caller struct {
	// Name identifies a credential or a node. It is empty on a listener without authentication.
	Name  string
	Scope Scope
	// isNode reports the key of another validator or archive.
	isNode bool
	// isOwner reports the node's own key, or a listener without authentication.
	isOwner bool

	// validity ends when the credential is revoked or its scope changes. It may be nil.
	validity context.Context
	revoke   context.CancelFunc
}

func newRevocableCaller(name string, scope Scope) *Caller {
	caller := &Caller{Name: name, Scope: scope}
	caller.validity, caller.revoke = context.WithCancel(context.Background())
	return caller
}

// WatchRevocation arranges a call to notify, in its own goroutine, once the caller's
// credential is revoked or changed. Calling stop cancels that.
func (c *Caller) WatchRevocation(notify func(cause error)) (stop func() bool) {
	if c.validity == nil {
		return func() bool { return true }
	}
	return context.AfterFunc(c.validity, func() {
		notify(fmt.Errorf("%w: credential %q has been revoked or changed", ErrUnauthenticated, c.Name))
	})
}

// requirePermission returns nil if isGranted, and otherwise an error that names the missing permission.
func (c *Caller) requirePermission(isGranted bool, permission string) error {
	if isGranted {
		return nil
	}
	return fmt.Errorf("%w: credential %q lacks the permission %s", ErrPermissionDenied, c.Name, permission)
}

// RequireSubmit refuses a caller that may not submit operations.
func (c *Caller) RequireSubmit() error { return c.requirePermission(c.Scope.Submit, PermissionSubmit) }

// RequireReadAll refuses a caller that may not read every chain.
func (c *Caller) RequireReadAll() error {
	return c.requirePermission(c.Scope.ReadAll, PermissionReadAll)
}

// RequireOperate refuses a caller that may not call the API's methods for operators.
func (c *Caller) RequireOperate() error {
	return c.requirePermission(c.Scope.Operate, PermissionOperate)
}

// RequireSignature refuses a call with header and a derived token, unless its signing token has signed request for the nodes with key.
func (c *Caller) RequireSignature(header http.Header, key protocol.PublicKey, request []byte) error {
	if c.isOwner || apitls.IsRequestAuthentic(extractToken(&http.Request{Header: header}), header.Get(apitls.SignatureHeader), key, request) {
		return nil
	}
	return fmt.Errorf("%w: credential %q has not signed this request for node key %s; the client must know that key", ErrPermissionDenied, c.Name, key)
}

// RequireAdmin refuses a caller that may not control, through its admin listener, a node with key.
func (c *Caller) RequireAdmin(key protocol.PublicKey) error {
	return c.requirePermission(c.isOwner || !key.IsZero() && c.Scope.Admin == key, adminPrefix+key.String())
}

// RequireCheckpoint refuses a caller that may neither request a checkpoint nor forward such a request.
func (c *Caller) RequireCheckpoint() error {
	return c.requirePermission(c.Scope.Operate || c.isNode, PermissionOperate)
}

// RequireStatus refuses a caller that may not read a node's status, which can name any chain.
func (c *Caller) RequireStatus() error {
	return c.requirePermission(c.Scope.ReadAll || c.Scope.Operate, PermissionReadAll+" or "+PermissionOperate)
}

// RequireChains refuses a caller that may not read each of chains.
func (c *Caller) RequireChains(chains ...uint64) error {
	for _, chain := range chains {
		if !c.Scope.CanRead(protocol.ChainID(chain)) {
			return c.requirePermission(false, formatChainPermission(protocol.ChainID(chain)))
		}
	}
	return nil
}

type callerKey struct{}

// WithCaller returns a context that carries caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the caller that ctx carries or, if there is none, one without any permission.
func GetCaller(ctx context.Context) *Caller {
	if caller, isSet := ctx.Value(callerKey{}).(*Caller); isSet {
		return caller
	}
	return &Caller{}
}
