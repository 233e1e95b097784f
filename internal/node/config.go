package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/background/health"
	"github.com/wutong-build/dedupvol/internal/background/maintenance"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/database"
	"github.com/wutong-build/dedupvol/internal/platform/rpc"
	"github.com/wutong-build/dedupvol/internal/service/content"
	"github.com/wutong-build/dedupvol/internal/storage/blob"
	"github.com/wutong-build/dedupvol/internal/storage/multiraft"
)

// DefaultEpochInterval is the default of Config.EpochInterval.
const DefaultEpochInterval = 10 * time.Second

// Config configures a Node. A zero tunable selects its default.
type Config struct {
	FS        vfs.FS
	Directory string
	Transport rpc.Transport
	Clock     core.WallClock
	Logger    *slog.Logger
	// OnFatal is called after a storage error from which the node cannot continue. It must not return.
	OnFatal func(error)
	// CheckCertificate, if not nil, fails while the certificate of the client port is outside its validity period.
	CheckCertificate func() error
	// ListSecretIDs, if not nil, identifies the cluster secrets that Transport accepts.
	ListSecretIDs func() []string
	// MeasureSchedulingDelay and SampleProcessor are those of health.Config. They are nil under a simulated clock.
	MeasureSchedulingDelay func() time.Duration
	SampleProcessor        func(ctx context.Context, isRequired bool) health.ProcessorSample
	// MeasureCPUTime returns the total of the process. It is nil under a simulated clock.
	MeasureCPUTime func() time.Duration
	// NewFrontEndTask, if not nil, returns work of the layers above that starts on the leader of every shard.
	NewFrontEndTask func(*Node) multiraft.Task

	// Address is the advertised peer address, and Endpoint the advertised client URL.
	Address       string
	Endpoint      string
	Host          string
	Zone          string
	Site          string
	JoinAddresses []string

	// BootID and DefaultHost are those of core.Member. DefaultHost is empty or equals Host.
	BootID      string
	DefaultHost string

	// InitialVersion is the version of a cluster that Init creates. The default is core.MaxVersion.
	InitialVersion core.ClusterVersion

	EpochInterval   time.Duration
	DeadTimeout     time.Duration
	RepairDelay     time.Duration
	HeartbeatFanout int
	Balance         balance.Thresholds

	// These hold the tunables of each layer. Open sets their dependencies.
	Database    database.Config
	Shard       multiraft.Config
	Blob        blob.Config
	Content     content.Config
	Maintenance maintenance.Config
	Volume      volume.Config
}
