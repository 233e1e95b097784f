package faults_test

import (
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/wutong-build/dedupvol/test/testcluster"
	"github.com/wutong-build/dedupvol/test/workload"
)

var externalDuration = flag.Duration("external", 0, "`duration` of the load of TestExternalCluster")

// TestExternalCluster checks the promises on the empty cluster in DEDUPVOL_ENDPOINTS while its
// operator injects faults, such as power cuts. It writes history.jsonl to the working directory.
func TestExternalCluster(t *testing.T) {
	if *externalDuration == 0 {
		t.Skip("needs -external")
	}
	config := workload.Config{Seed: *firstSeed, Delay: *loadDelay}
	for url := range strings.SplitSeq(os.Getenv("DEDUPVOL_ENDPOINTS"), ",") {
		config.Endpoints = append(config.Endpoints, testcluster.Endpoint{URL: url, Token: os.Getenv("DEDUPVOL_TOKEN")})
	}
	load := workload.Start(t, config)
	time.Sleep(*externalDuration)
	load.WaitForWrites(100)
	load.Verify()
}
