package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrashListsVersionsBySequenceBeforeTime(t *testing.T) {
	useFixedResponse(t, `{"entries": [
		{"path": "a", "version": "third", "sequence": 2, "deleted": "2020-01-01T00:00:00Z"},
		{"path": "a", "version": "first", "deleted": "2022-01-01T00:00:00Z"},
		{"path": "a", "version": "second", "sequence": 1, "deleted": "2021-01-01T00:00:00Z"},
		{"path": "b", "version": "other", "sequence": 1, "deleted": "2019-01-01T00:00:00Z"}]}`)
	require.Regexp(t, `^.* first  a\n.* second  a\n.* third  a\n.* other  b\n$`, requireSuccess(t, "trash ls"))
}
