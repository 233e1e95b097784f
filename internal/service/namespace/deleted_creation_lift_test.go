package namespace

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestDirectoryIsEmptyOnlyIfASecondQueryFindsNoFileAndNoNewDelete(t *testing.T) {
	newHistory := func(lastDelete core.Timestamp, hasLinks bool) directoryHistory {
		return directoryHistory{deletedCreation{Lifetimes: []lifetime{{1, lastDelete}}}, hasLinks}
	}
	answers := map[core.Path][]directoryHistory{
		"occupied/": {newHistory(5, true)},
		"saved/":    {newHistory(5, false), newHistory(5, true)},
		"deleted/":  {newHistory(5, false), newHistory(6, false)},
		"empty/":    {newHistory(5, false), newHistory(5, false)},
		"lifted/":   {newHistory(5, false), {}},
	}
	queryHistories := func(_ context.Context, directories []core.Path) (histories []directoryHistory, _ error) {
		for _, directory := range directories {
			histories, answers[directory] = append(histories, answers[directory][0]), answers[directory][1:]
		}
		return histories, nil
	}
	isEmpty, err := findEmptyDirectories(t.Context(), []core.Path{"occupied/", "saved/", "deleted/", "empty/", "lifted/"}, queryHistories)
	require.NoError(t, err)
	require.Equal(t, map[core.Path]bool{"saved/": false, "deleted/": false, "empty/": true, "lifted/": true}, isEmpty)
}
