package cli

import (
	"os"
	"strings"

	"github.com/urfave/cli/v3"
)

// variableSource is an environment variable that counts as unset while it is blank. A template such as
// DEDUPVOL_TLS_CERT=${CERTIFICATE} would otherwise override the configuration file, and turn TLS off.
type variableSource struct {
	cli.ValueSource
	name string
}

func (s variableSource) Lookup() (string, bool) {
	value := os.Getenv(s.name)
	return value, strings.TrimSpace(value) != ""
}

func (s variableSource) IsFromEnv() bool { return true }

func (s variableSource) Key() string { return s.name }

// newVariableChain returns the first of the variables names that is not blank.
func newVariableChain(names ...string) (chain cli.ValueSourceChain) {
	for _, name := range names {
		chain.Chain = append(chain.Chain, variableSource{cli.EnvVar(name), name})
	}
	return chain
}
