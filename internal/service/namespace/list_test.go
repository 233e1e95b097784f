package namespace_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/node"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
	"github.com/wutong-build/dedupvol/internal/storage/fsm"
	"github.com/wutong-build/dedupvol/internal/storage/shard"
	"github.com/wutong-build/dedupvol/internal/testsupport/nodetest"
)

func listModel(paths []core.Path, request core.ListRequest) (items []core.Path) {
	for _, path := range paths {
		rest, hasPrefix := strings.CutPrefix(string(path), string(request.Prefix))
		if before, _, found := strings.Cut(rest, request.Delimiter); found && request.Delimiter != "" {
			path = request.Prefix + core.Path(before+request.Delimiter)
		}
		if hasPrefix && path > request.After && path.IsHidden() == request.Prefix.IsHidden() {
			items = append(items, path)
		}
	}
	slices.Sort(items)
	return slices.Compact(items)
}

// requirePages follows the pages of request to their end.
func requirePages(t *testing.T, client namespace.Client, request core.ListRequest, expected []core.Path) {
	for ; ; expected = expected[request.Limit:] {
		page, err := client.List(t.Context(), request)
		require.NoError(t, err)
		items := page.Prefixes
		for _, file := range page.Files {
			items = append(items, file.Path)
		}
		require.ElementsMatch(t, expected[:min(len(expected), request.Limit)], items, "%#v", request)
		require.Equal(t, len(expected) > request.Limit, page.Next != "", "%#v", request)
		if request.After = page.Next; page.Next == "" {
			break
		}
	}
}

func TestListMatchesModelAcrossShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, 3, func(config *node.Config) { config.Balance.SplitRows = 30 })
		client := namespace.NewClient(cluster.Nodes[0].Router)
		random := rand.New(rand.NewPCG(1, 0))
		generatePath := func(length int) core.Path {
			path := []core.Path{"", "", "", core.HiddenPrefix}[random.IntN(4)]
			for range length {
				path += []core.Path{"a", "b", "/", "0", "é", "\x01"}[random.IntN(6)]
			}
			return path
		}
		var paths []core.Path
		for index := range 300 {
			paths = append(paths, generatePath(1+random.IntN(4)))
			_, err := client.Link(t.Context(), fsm.Header{Key: shard.Key(paths[index])}, core.File{},
				namespace.Evidence{}, core.Precondition{})
			require.NoError(t, err)
		}
		cluster.WaitUntil(func() error {
			if count := len(cluster.Nodes[0].Router.Map().List(shard.Namespace)); count < 6 {
				return fmt.Errorf("the namespace has %d shards", count)
			}
			return nil
		})
		for range 300 {
			request := core.ListRequest{
				Prefix: generatePath(random.IntN(2)), After: generatePath(random.IntN(4)),
				Delimiter: []string{"", "/", "a/"}[random.IntN(3)], Limit: 1 + random.IntN(40),
			}
			requirePages(t, client, request, listModel(paths, request))
		}
	})
}
