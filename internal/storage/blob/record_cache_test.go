package blob

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordCacheIgnoresReadsThatOverlapTransaction(t *testing.T) {
	var key Key
	beginChange := func(c *recordCache) { c.beginChange(key) }
	endChanges := (*recordCache).endChanges
	type steps []func(*recordCache)
	for name, test := range map[string]struct {
		beforeRead, duringRead, afterRead steps
		expectedOffset                    int64
	}{
		"transaction before the read": {beforeRead: steps{beginChange, endChanges}, expectedOffset: 1},
		"transaction ends in it":      {beforeRead: steps{beginChange}, duringRead: steps{endChanges}, expectedOffset: 2},
		"transaction within it":       {duringRead: steps{beginChange, endChanges}, expectedOffset: 2},
		"transaction around it":       {beforeRead: steps{beginChange}, afterRead: steps{endChanges}, expectedOffset: 2},
		"transaction after it":        {afterRead: steps{beginChange, endChanges}, expectedOffset: 2},
	} {
		t.Run(name, func(t *testing.T) {
			cache := newRecordCache()
			runSteps := func(selected steps) {
				for _, step := range selected {
					step(cache)
				}
			}
			runSteps(test.beforeRead)
			_, _, err := cache.getRecord(key, func(Key) (record, bool, error) {
				runSteps(test.duringRead)
				return record{Offset: 1}, true, nil
			})
			require.NoError(t, err)
			runSteps(test.afterRead)

			actual, _, err := cache.getRecord(key, func(Key) (record, bool, error) { return record{Offset: 2}, true, nil })
			require.NoError(t, err)
			require.Equal(t, test.expectedOffset, actual.Offset)
		})
	}
}
