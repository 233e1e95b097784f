//go:build linux

package localcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/platform/transport"
)

const (
	stateFile       = "cluster.json"
	secretFile      = "secret"
	environmentFile = "env"
)

// reservedFlags are the flags of serve that must differ between nodes, or that would change the URLs.
var reservedFlags = []string{
	"data", "disk", "shared-disk", "listen", "peer-listen", "advertise", "advertise-url", "host", "secret-file",
	"tls-cert", "tls-key",
}

// Cluster is the saved description of a local cluster. Its nodes are numbered from 1.
type Cluster struct {
	NodeCount     int        `json:"node_count"`
	DiskCount     int        `json:"disk_count"`
	ZoneCount     int        `json:"zone_count"`
	BasePort      int        `json:"base_port"`
	ServeFlags    []string   `json:"serve_flags"`
	Secret        string     `json:"secret"`
	RootToken     auth.Token `json:"root_token"`
	IsInitialized bool       `json:"is_initialized"`

	directory string
}

// lockCluster waits for other commands on directory, and loads its cluster, which may be empty.
func lockCluster(directory string) (c *Cluster, _ io.Closer, err error) {
	if directory, err = filepath.Abs(directory); err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("find the cluster directory: %w", err)
	}
	lock, err := os.Open(directory)
	if err != nil {
		return nil, nil, err
	}
	c = &Cluster{directory: directory}
	if err := cmp.Or(syscall.Flock(int(lock.Fd()), syscall.LOCK_EX), c.loadState()); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("load %s: %w", filepath.Join(directory, stateFile), err), lock.Close())
	}
	return c, lock, nil
}

func (c *Cluster) loadState() error {
	data, err := os.ReadFile(filepath.Join(c.directory, stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		c.Secret, c.RootToken = rand.Text()+rand.Text(), node.NewRootToken()
		return c.checkNamesUnused()
	}
	if err := cmp.Or(err, json.Unmarshal(data, c)); err != nil {
		return err
	}
	if c.Secret == "" || c.RootToken.ID == "" {
		return newForeignFileError(stateFile)
	}
	// A rotation changes only the secret file. If that is unreadable, saveState replaces it.
	if secrets, err := transport.ReadSecrets(filepath.Join(c.directory, secretFile)); err == nil {
		c.Secret = cmp.Or(secrets.Current, c.Secret)
	}
	return nil
}

// checkNamesUnused refuses a directory in which a new cluster would overwrite a file.
func (c *Cluster) checkNamesUnused() error {
	for _, pattern := range []string{secretFile, environmentFile, "node-[0-9]*/pid", "node-[0-9]*/log"} {
		if names, _ := fs.Glob(os.DirFS(c.directory), pattern); len(names) > 0 {
			return newForeignFileError(names[0])
		}
	}
	return nil
}

func newForeignFileError(name string) error {
	return fmt.Errorf("the directory's %q does not belong to a local cluster; choose another --dir", name)
}

func (c *Cluster) applyConfig(config Config) error {
	nodeCount := cmp.Or(config.NodeCount, c.NodeCount, DefaultNodeCount)
	basePort := cmp.Or(config.BasePort, c.BasePort, DefaultBasePort)
	zoneCount, diskCount := cmp.Or(config.ZoneCount, c.ZoneCount), cmp.Or(config.DiskCount, c.DiskCount)
	isRunning := false
	for number := 1; number <= c.NodeCount; number++ {
		isRunning = isRunning || c.findProcess(number) != 0
	}
	switch {
	case nodeCount < 2:
		return fmt.Errorf("--nodes is %d, but a file needs 2 hosts", nodeCount)
	case nodeCount < c.NodeCount && (c.IsInitialized || isRunning):
		return fmt.Errorf("--nodes is %d, but the cluster in %s already has %d", nodeCount, c.directory, c.NodeCount)
	case basePort < 1 || nodeCount > (math.MaxUint16+1-basePort)/2:
		return fmt.Errorf("--base-port %d does not leave 2 valid ports for each of %d nodes", basePort, nodeCount)
	case basePort != c.BasePort && isRunning:
		return fmt.Errorf("--base-port is %d, but the cluster in %s runs on %d; run `dedupvol cluster down` first",
			basePort, c.directory, c.BasePort)
	case diskCount > maxDiskCount:
		return fmt.Errorf("--disks is %d, but the maximum is %d", diskCount, maxDiskCount)
	case diskCount != c.DiskCount && isRunning:
		return fmt.Errorf("--disks is %d, but the cluster in %s runs with %d; run `dedupvol cluster down` first",
			diskCount, c.directory, c.DiskCount)
	case zoneCount > nodeCount:
		return fmt.Errorf("--zones is %d, but there are only %d nodes", zoneCount, nodeCount)
	case zoneCount != c.ZoneCount && isRunning:
		return fmt.Errorf("--zones is %d, but the cluster in %s runs with %d; run `dedupvol cluster down` first",
			zoneCount, c.directory, c.ZoneCount)
	}
	for _, flag := range config.ServeFlags {
		name, _, _ := strings.Cut(strings.TrimLeft(flag, "-"), "=")
		isReserved := slices.Contains(reservedFlags, name) || name == "zone" && zoneCount > 0
		if strings.HasPrefix(flag, "-") && isReserved {
			return fmt.Errorf("the serve flag --%s cannot be given to a local cluster", name)
		}
	}
	c.NodeCount, c.DiskCount, c.ZoneCount, c.BasePort = nodeCount, diskCount, zoneCount, basePort
	return nil
}

func (c *Cluster) saveState() error {
	state, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	var urls []string
	for number := 1; number <= c.NodeCount; number++ {
		urls = append(urls, c.GetURL(number))
	}
	// The unset variables would override the exported ones, or add another cluster's credentials to them.
	environment := fmt.Appendf(nil, `unset DEDUPVOL_TOKEN_FILE DEDUPVOL_CA_FILE DEDUPVOL_PREFER_ZONE
unset AWS_PROFILE AWS_DEFAULT_PROFILE AWS_SESSION_TOKEN AWS_SECURITY_TOKEN AWS_ENDPOINT_URL_S3
export DEDUPVOL_ENDPOINTS=%s
export DEDUPVOL_TOKEN=%s
export AWS_ENDPOINT_URL=%s
export AWS_ACCESS_KEY_ID=%s
export AWS_SECRET_ACCESS_KEY=%s
export AWS_REGION=us-east-1
`, strings.Join(urls, ","), c.RootToken.FormatBearer(), urls[0], c.RootToken.ID, c.RootToken.Secret)
	return errors.Join(
		renameio.WriteFile(filepath.Join(c.directory, stateFile), state, 0o600),
		renameio.WriteFile(filepath.Join(c.directory, secretFile), []byte(c.Secret+"\n"), 0o600),
		renameio.WriteFile(c.GetEnvironmentPath(), environment, 0o600))
}

// GetEnvironmentPath returns the path of the shell file that configures clients.
func (c *Cluster) GetEnvironmentPath() string { return filepath.Join(c.directory, environmentFile) }

// GetURL returns the client URL of a node.
func (c *Cluster) GetURL(number int) string { return "http://" + c.getClientAddress(number) }

func (c *Cluster) getClientAddress(number int) string {
	return fmt.Sprintf("127.0.0.1:%d", c.BasePort+2*(number-1))
}

// GetPeerAddress returns the peer address of a node. Each node has its own loopback IP address, so
// that a packet filter can cut it off.
func (c *Cluster) GetPeerAddress(number int) string {
	return fmt.Sprintf("127.0.%d.%d:%d", number/256, number%256, c.BasePort+2*number-1)
}

func (c *Cluster) getNodePath(number int, name string) string {
	return filepath.Join(c.directory, fmt.Sprintf("node-%d", number), name)
}
