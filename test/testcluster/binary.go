package testcluster

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"

	// This import makes a change of the server invalidate cached test results.
	_ "github.com/wutong-build/dedupvol/internal/command/cli"
)

var (
	prebuiltDirectory = flag.String("prebuilt", "",
		"use dedupvol and dedupvol-faultinject from this absolute `directory` instead of building them")

	getProductionBinary = sync.OnceValues(func() (string, error) { return buildBinary("dedupvol", "") })
	getFaultBinary      = sync.OnceValues(func() (string, error) {
		return buildBinary("dedupvol-faultinject", "faultinject")
	})
)

func (c *Config) getBinary() (string, error) {
	switch {
	case c.Binary != "":
		return c.Binary, nil
	case c.Faults != nil:
		return getFaultBinary()
	}
	return getProductionBinary()
}

// buildBinary expects the working directory to be that of a package directly under test/.
func buildBinary(name, tags string) (string, error) {
	if *prebuiltDirectory != "" {
		return filepath.Join(*prebuiltDirectory, name), nil
	}
	path := filepath.Join("../../bin/test", name)
	output, err := exec.Command("go", "build", "-tags", tags, "-o", path, "../../cmd/dedupvol").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return filepath.Abs(path)
}
