package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/urfave/cli/v3"

	"github.com/wutong-build/dedupvol/internal/api/gateway"
	"github.com/wutong-build/dedupvol/internal/background/balance"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
	"github.com/wutong-build/dedupvol/internal/server"
	"github.com/wutong-build/dedupvol/internal/service/control"
)

const (
	secretVariable     = "DEDUPVOL_SECRET"
	defaultPeerAddress = "127.0.0.1:7401"
)

func newServerCommands() []*cli.Command {
	return []*cli.Command{newServeCommand(server.Run), newInitCommand(), newClusterCommand()}
}

func newServeCommand(run func(context.Context, server.Config) error) *cli.Command {
	var config server.Config
	n := &config.Node
	hostname, _ := os.Hostname() // an empty --host is refused below
	return &cli.Command{
		Name: "serve", Usage: "run one node",
		Description: "A flag overrides its environment variable, which overrides the key of the same name in --config.",
		Flags: []cli.Flag{
			newStringSetting("config", "", nil, "YAML `FILE` with flag names as keys"),
			newStringSetting("data", "", &n.Directory, "data `DIR`, created if missing (required)"),
			&cli.StringSliceFlag{
				Name: "disk", Sources: newVariableSource("disk"), Config: cli.StringConfig{TrimSpace: true},
				Usage: "`DIR` on a disk for large content; without any, everything is under --data",
			},
			&cli.StringSliceFlag{
				Name: "shared-disk", Sources: newVariableSource("shared-disk"),
				Config: cli.StringConfig{TrimSpace: true},
				Usage:  "like --disk, for a `DIR` that is meant to be on the file system of / or --data",
			},
			newSecretFileFlag(),
			newStringSetting("listen", "127.0.0.1:7400", &config.ListenAddress, "`HOST:PORT` for clients"),
			newStringSetting("peer-listen", defaultPeerAddress, &config.PeerAddress, "`HOST:PORT` for other nodes"),
			newStringSetting("advertise", "", &n.Address, "`HOST:PORT` at which other nodes reach --peer-listen"),
			newStringSetting("advertise-url", "", &n.Endpoint, "`URL` at which clients reach --listen"),
			&cli.StringSliceFlag{
				Name: "join", Sources: newVariableSource("join"),
				Usage: "peer `ADDRESSES` of some members, separated by commas",
			},
			newStringSetting("host", hostname, &n.Host,
				"failure domain `NAME`; two replicas never share one. If unset, all nodes on one kernel get the same"),
			newStringSetting("zone", "", &n.Zone, "zone `NAME`; replicas span zones"),
			newStringSetting("site", "", &n.Site, "data center `NAME`; replicas span sites, and the zones within them"),
			newStringSetting("tls-cert", "", &config.CertificateFile,
				"PEM certificate chain `FILE` for clients, reloaded when it changes"),
			newStringSetting("tls-key", "", &config.KeyFile, "PEM private key `FILE`"),
			&cli.BoolFlag{
				Name: "allow-plain-http", Sources: newVariableSource("allow-plain-http"),
				Destination: &config.AllowsPlainHTTP,
				Usage:       "serve clients without TLS on an address other than loopback",
			},
			newDurationSetting("reclaim-delay", 2*time.Minute, 0, &n.Maintenance.ReclaimDelay,
				"how long content without paths stays linkable"),
			newDurationSetting("epoch-interval", node.DefaultEpochInterval, time.Millisecond, &n.EpochInterval,
				"period of the logical clock that paces clean-up"),
			newDurationSetting("dead-timeout", control.DefaultDeadTimeout, time.Second, &n.DeadTimeout,
				"silence after which a node's replicas are replaced"),
			newDurationSetting("repair-delay", control.DefaultRepairDelay, time.Second, &n.RepairDelay,
				"silence after which a node's content is repaired even if it still tolerates two failures"),
			newDurationSetting("audit-interval", 24*time.Hour, time.Second, &n.Maintenance.AuditInterval,
				"mean time between audits of confirmed refs and blobs"),
			newDurationSetting("shutdown-delay", 0, 0, &config.ShutdownDelay,
				"how long a stopping node takes requests after it fails readiness"),
			newDurationSetting("shutdown-timeout", 10*time.Minute, 0, &config.ShutdownTimeout,
				"how long a stopping node waits for requests and transfers in progress"),
			newStringSetting("metadata-cache", "256MiB", nil, "`SIZE` of the metadata cache"),
			newStringSetting("content-cache", "256MiB", nil, "`SIZE` of the cache of verified content"),
			newStringSetting("reserve", "0", nil,
				"`SIZE` of the disk space that blobs leave free; 0 selects an eighth of the disk, up to 2GiB"),
			newStringSetting("scrub-rate", "8MB", nil, "`SIZE` that the scrubber verifies per second"),
			newCountSetting("max-connections", 16384, 1, &config.MaxConnections,
				"client connections; a further one evicts an unauthenticated or idle one"),
			newCountSetting("max-requests", gateway.DefaultMaxRequests, 1, &config.MaxRequests,
				"requests in progress; further ones queue for up to 10s"),
			newCountSetting("split-rows", balance.DefaultSplitRows, 2, nil, "rows above which a shard splits"),
			newCountSetting("split-rate", balance.DefaultSplitRate, 1, nil,
				"operations per second above which a shard splits"),
			newCountSetting("large-cluster-hosts", balance.DefaultLargeClusterHosts, 5, &n.Balance.LargeClusterHosts,
				"hosts from which shards have 6 voters"),
			newStringSetting("log-level", "info", nil, "`LEVEL`: debug, info, warn or error"),
			newStringSetting("log-format", "text", nil, "`FORMAT`: text or json"),
			newStringSetting("access-log", "", &config.AccessLogFile,
				"`FILE` that gets one JSON line for each request"),
			newDurationSetting("slow-request", gateway.DefaultSlowRequest, time.Millisecond, &config.SlowRequest,
				"duration from which a request is in the node's log, plus 1s for each 50MB that it transfers"),
		},
		Action: func(ctx context.Context, command *cli.Command) error {
			if err := completeServerConfig(command, &config); err != nil {
				return err
			}
			growDescriptorTable()
			raiseTimerSlack()
			mapExecutableHuge()
			core.RandomizeTickPhase()
			cacheBytes.Store(n.Database.CacheBytes + n.Content.CacheBytes)
			return run(ctx, config)
		},
	}
}

// completeServerConfig reads the configuration file, and converts the flags that have no destination.
func completeServerConfig(command *cli.Command, config *server.Config) (err error) {
	if path := command.String("config"); path != "" {
		if err := applyConfigFile(command, path); err != nil {
			return fmt.Errorf("--config %s: %w", path, err)
		}
	}
	n := &config.Node
	if n.Directory == "" || n.Host == "" {
		return errors.New("--data is required, and --host must not be empty")
	}
	if err := identifyMachine(n, command.IsSet("host")); err != nil {
		return err
	}
	disks, dedicated := &n.Blob.Disks, command.StringSlice("disk")
	disks.Directories, err = resolveDiskDirectories(slices.Concat(dedicated, command.StringSlice("shared-disk")),
		n.Directory)
	if err != nil {
		return err
	}
	disks.SharedDirectories = disks.Directories[len(dedicated):]
	n.JoinAddresses = strings.Fields(strings.Join(command.StringSlice("join"), " "))
	n.Balance.SplitRows, n.Balance.SplitRate = int64(command.Int("split-rows")), float64(command.Int("split-rate"))
	for name, destination := range map[string]*int64{
		"metadata-cache": &n.Database.CacheBytes, "content-cache": &n.Content.CacheBytes,
		"reserve": &n.Blob.ReserveBytes, "scrub-rate": &n.Blob.ScrubBytesPerSecond,
	} {
		if *destination, err = parseSize("--"+name, command.String(name)); err != nil {
			return err
		}
	}
	if n.Logger, err = newServerLogger(command); err != nil {
		return err
	}
	secrets, err := readSecrets(command)
	config.Secret, config.NextSecret, config.SecretFile = secrets.Current, secrets.Next, command.String("secret-file")
	return err
}

// resolveDiskDirectories makes the values of --disk absolute. It does no I/O, because a disk may hang.
func resolveDiskDirectories(values []string, dataDirectory string) (directories []string, err error) {
	for _, value := range append([]string{dataDirectory}, values...) {
		directory, err := filepath.Abs(value)
		if err != nil {
			return nil, err
		}
		isPrintable := utf8.ValidString(directory) && !strings.ContainsFunc(directory, unicode.IsControl)
		if len(directories) > 0 && (value == "" || !isPrintable) {
			return nil, fmt.Errorf("--disk %q is empty or not printable", value)
		}
		for _, other := range directories {
			if containsPath(other, directory) || containsPath(directory, other) {
				return nil, fmt.Errorf("--disk %s overlaps %s; --data and each --disk need separate directories",
					value, other)
			}
		}
		directories = append(directories, directory)
	}
	return directories[1:], nil
}

func containsPath(directory, path string) bool {
	relative, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relative)
}

func newServerLogger(command *cli.Command) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(command.String("log-level"))); err != nil {
		return nil, fmt.Errorf("--log-level %q is not debug, info, warn or error", command.String("log-level"))
	}
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: formatStringer}
	switch strings.ToLower(command.String("log-format")) {
	case "text":
		return slog.New(slog.NewTextHandler(command.Root().ErrWriter, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(command.Root().ErrWriter, options)), nil
	}
	return nil, fmt.Errorf("--log-format %q is neither text nor json", command.String("log-format"))
}

// formatStringer keeps IDs and enumerations as text, which the JSON handler would log as numbers.
func formatStringer(_ []string, attribute slog.Attr) slog.Attr {
	if value, ok := attribute.Value.Any().(fmt.Stringer); ok && attribute.Value.Kind() == slog.KindAny {
		return slog.String(attribute.Key, value.String())
	}
	return attribute
}

func newSecretFileFlag() cli.Flag {
	return newStringSetting("secret-file", "", nil,
		"`FILE` with the cluster secret; without it, $"+secretVariable+" holds the secret")
}

// readSecrets has no flag for the secret itself, because other users can read a process's arguments.
func readSecrets(command *cli.Command) (secrets transport.Secrets, err error) {
	if path := command.String("secret-file"); path != "" {
		if secrets, err = transport.ReadSecrets(path); err != nil {
			return secrets, fmt.Errorf("--secret-file: %w", err)
		}
		return secrets, nil
	}
	if secrets.Current = transport.TrimSecret(os.Getenv(secretVariable)); secrets.Current == "" {
		return secrets, fmt.Errorf("set --secret-file or %s to the cluster secret; `openssl rand -hex 32` creates one",
			secretVariable)
	}
	return secrets, nil
}
