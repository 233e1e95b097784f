package cli

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/server"
)

func parseServeArguments(t *testing.T, configText string, arguments ...string) (parsed server.Config, err error) {
	t.Setenv(secretVariable, "from the environment")
	path := t.TempDir() + "/config.yaml"
	require.NoError(t, os.WriteFile(path, []byte(configText), 0o600))
	command := newServeCommand(func(_ context.Context, config server.Config) error {
		parsed = config
		parsed.Node.Logger = nil
		return nil
	})
	command.Writer, command.ErrWriter = io.Discard, io.Discard
	err = command.Run(t.Context(), append([]string{"serve", "--config", path}, arguments...))
	return parsed, err
}

func TestServeSettingPrecedence(t *testing.T) {
	t.Setenv("DEDUPVOL_HOST", "variable")
	t.Setenv("DEDUPVOL_ZONE", "variable")
	secretFile := t.TempDir() + "/secret"
	require.NoError(t, os.WriteFile(secretFile, []byte("from a file\r\n"), 0o600))
	config, err := parseServeArguments(t, "data: file\nhost: file\nzone: file\nreclaim-delay: 0s\n",
		"--host", "flag", "--secret-file", secretFile)
	require.NoError(t, err)
	require.Equal(t, []string{"flag", "variable", "file"},
		[]string{config.Node.Host, config.Node.Zone, config.Node.Directory})
	require.Equal(t, "from a file", config.Secret)
	require.Zero(t, config.Node.Maintenance.ReclaimDelay)
	require.Equal(t, 3*time.Minute, config.Node.DeadTimeout)
}

func TestConfigFileSpellings(t *testing.T) {
	const clean = "data: d\nhost: 010\njoin: [a:1, b:1]\ncontent-cache: 1GiB\nallow-plain-http: true\n"
	expected, err := parseServeArguments(t, clean)
	require.NoError(t, err)
	require.Equal(t, "010", expected.Node.Host)
	require.Equal(t, []string{"a:1", "b:1"}, expected.Node.JoinAddresses)
	require.EqualValues(t, 1<<30, expected.Node.Content.CacheBytes)
	require.True(t, expected.AllowsPlainHTTP)
	for _, replacement := range [][2]string{
		{"\n", "\r\n"},
		{"\n", "  # comment\n\n"},
		{"data", "\ufeff---\ntls-key:\nDATA"},
		{"[a:1, b:1]", "a:1, b:1"},
		{"[a:1, b:1]", "\n  - a:1\n  - 'b:1'"},
		{"content-cache: 1GiB", "content_cache: 1024 mib"},
	} {
		actual, err := parseServeArguments(t, strings.ReplaceAll(clean, replacement[0], replacement[1]))
		require.NoError(t, err, replacement)
		require.Equal(t, expected, actual, replacement)
	}
}

func TestInvalidConfigFiles(t *testing.T) {
	for line, expected := range map[string]string{
		"dead-timout: 1m":      `line 2: "dead-timout": unknown key`,
		"dead-timeout: 60":     "missing unit",
		"epoch-interval: 0s":   "minimum",
		"data: e":              "already defined",
		"Data: e":              "duplicate key",
		"disk: [a, b, ./a/]":   "overlaps",
		"disk: d/blobs":        "overlaps",
		`disk: ["a\tb"]`:       "not printable",
		"zone: [a, b]":         "line 2",
		"content-cache: 1,5GB": "is not a size",
		"log-level: verbose":   "--log-level",
		"---\nzone: a":         "first YAML document",
	} {
		_, err := parseServeArguments(t, "data: d\n"+line)
		require.ErrorContains(t, err, expected, line)
	}
}
