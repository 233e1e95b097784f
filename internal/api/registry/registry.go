package registry

import (
	"log/slog"

	"github.com/opencontainers/go-digest"
	"golang.org/x/sync/singleflight"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// Registry is what the requests of one node share. It is safe for concurrent use.
type Registry struct {
	policies PolicySource
	logger   *slog.Logger
	// manifestPushes lets concurrent pushes of one manifest through this node share a generation.
	manifestPushes singleflight.Group
	// digestChecks lets the retries of a closing request share the reading of its blob.
	digestChecks singleflight.Group
}

// New returns the Registry of one node. Its owner also calls Sweep periodically.
func New(policies PolicySource, logger *slog.Logger) *Registry {
	return &Registry{policies: policies, logger: logger}
}

// Client describes the sender of a request.
type Client struct {
	// Address is HOST:PORT.
	Address   string
	UserAgent string
	// RepeatsCheck means that it checks a blob twice before it uploads, as the containers/image library does.
	RepeatsCheck bool
	// KeepsLastRead keeps its check of a manifest from renewing that.
	KeepsLastRead bool
	// Errors gets the failures that do not fail the request.
	Errors interface{ RecordError(error) }
}

// Call is one authorized request on a repository.
type Call struct {
	repository
	registry *Registry
	token    *auth.Token
	client   Client
}

// Sender responds with file, which it reads from source. It returns core.ErrNotFound if the file is gone.
type Sender func(source access.FileSource, file core.File, fileDigest digest.Digest) error

// Action is the kind of a request, which decides the grant that it needs.
type Action auth.Grant

// The values of Action.
const (
	Pull   = Action(auth.Read)
	Push   = Action(auth.Write)
	Delete = Action(auth.Delete)
	// Check needs either grant, because every client checks what exists during a push.
	Check = Pull | Push
)

// OpenRepository validates name, and authorizes action on that repository.
func (g *Registry) OpenRepository(session *access.Session, name string, action Action, client Client) (Call, error) {
	opened, err := openRepository(session, name)
	if err != nil {
		return Call{}, err
	}
	token, scope := session.GetToken(), access.StateScope{Prefix: rootPrefix, Owner: opened.getPolicyPath(), Grants: auth.Grant(action)}
	if action == Check {
		if scope.Grants = auth.Read; token.HasGrantOn(auth.Write, scope.Owner) {
			scope.Grants = auth.Write
		}
	}
	return Call{repository: opened, registry: g, token: token, client: client}, session.OpenState(scope)
}

// GetName returns that of the repository.
func (c *Call) GetName() string { return c.name }

// hasGrant reports whether the token has grants on the repository.
func (c *Call) hasGrant(grants auth.Grant) bool { return c.token.HasGrantOn(grants, c.getPolicyPath()) }

func (c *Call) sendFile(send Sender, file core.File, fileDigest digest.Digest) error {
	return send(fileView{c.volume, file}, file, fileDigest)
}
