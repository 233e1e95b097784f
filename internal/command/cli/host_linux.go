package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/wutong-build/dedupvol/internal/node"
)

// bootIDPath holds a random ID of the running kernel. Unlike the host name and /etc/machine-id it is
// the same in every container, and unlike the firmware's UUID any user can read it.
const bootIDPath = "/proc/sys/kernel/random/boot_id"

// identifyMachine sets the fields of config by which the cluster recognizes nodes on one machine.
func identifyMachine(config *node.Config, isHostSet bool) error {
	bootID, err := os.ReadFile(bootIDPath)
	config.BootID = strings.TrimSpace(string(bootID))
	if isHostSet {
		return nil
	}
	if err != nil {
		return fmt.Errorf("set --host to the name of the machine, because it cannot be identified: %w", err)
	}
	config.DefaultHost = config.Host
	return nil
}
