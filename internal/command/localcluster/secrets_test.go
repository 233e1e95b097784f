//go:build linux

package localcluster_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretsStayOutOfLogsAndArguments(t *testing.T) {
	s := newShell(t)
	exposed := s.requireSuccess("dedupvol cluster up --nodes 2 --base-port $PORT -- --log-level debug " +
		"--log-format json")
	s.requireFailure(`DEDUPVOL_TOKEN=$AWS_SECRET_ACCESS_KEY dedupvol ls ""`, "malformed ID")
	exposed += s.requireSuccess(`echo content | dedupvol put - file; dedupvol token ls --json
		for node in .dedupvol/node-*; do cat $node/log /proc/$(cat $node/pid)/cmdline; done`)
	for _, expected := range []string{`"request failed"`, `"kind":"control"`, "--peer-listen"} {
		require.Contains(t, exposed, expected)
	}
	secrets := strings.Fields(s.requireSuccess("echo $AWS_SECRET_ACCESS_KEY; cat .dedupvol/secret"))
	require.Len(t, secrets, 2)
	for _, secret := range secrets {
		require.NotContains(t, exposed, secret)
	}
}

func TestEnvironmentFileOverridesAnotherCluster(t *testing.T) {
	s := newShell(t)
	s.requireSuccess("dedupvol cluster up --nodes 2 --base-port $PORT")
	variables := s.requireSuccess(`echo DVPRODUCTION.secret >production
		export DEDUPVOL_TOKEN_FILE=production DEDUPVOL_CA_FILE=production AWS_PROFILE=production
		export AWS_SESSION_TOKEN=production AWS_ENDPOINT_URL_S3=production
		. .dedupvol/env
		dedupvol token ls >/dev/null
		env | grep -e ^DEDUPVOL_ -e ^AWS_`)
	require.NotContains(t, variables, "production")
}
