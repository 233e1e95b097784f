package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCutoffIsTheNthLatestCreation(t *testing.T) {
	const now = Timestamp(1000)
	creations := []Timestamp{30, 0, now.Add(time.Hour), 10, 30, 20}
	for count, expected := range []Timestamp{NoCutoff, 30, 30, 20, 10, 0, 0, 0} {
		require.Equal(t, expected, (&Policy{KeepLastCount: count}).ComputeCutoff(creations, now), count)
	}
}

func TestItemIsDeletableOnlyAfterItsAgeAndBeforeTheCutoff(t *testing.T) {
	rule, item := Policy{MaxAge: time.Second}, RetentionItem{Created: 1, LastWrite: 100, LastRead: 900}
	require.True(t, rule.IsDeletable(item, 101, 1100))
	require.False(t, rule.IsDeletable(item, 100, 1100))
	require.False(t, rule.IsDeletable(item, 101, 1099))
	rule.IsSinceRead = true
	require.False(t, rule.IsDeletable(item, 101, 1999))
	require.True(t, rule.IsDeletable(item, 101, 2000))
}

func TestRowsOfVersion4HaveNoCreationIfTheyMayBeRestored(t *testing.T) {
	for _, testCase := range []struct {
		file     File
		expected Timestamp
	}{
		{File{Modified: 20}, 20},
		{File{Modified: 20, Created: 10}, 10},
		{File{Modified: 20, Created: NeverCreated}, 0},
		{File{Modified: 20, Created: 10, LastWrite: 30}, 0},
		{File{Modified: 20, RankTime: 10}, 0},
		{File{Modified: 20, IsFromTrash: true}, 0},
	} {
		require.Equal(t, testCase.expected, testCase.file.GetCreated(), "%+v", testCase.file)
	}
}

func TestSetCreatedSurvivesARenewal(t *testing.T) {
	for _, lastWrite := range []Timestamp{0, 30} {
		for _, created := range []Timestamp{0, 10, 20} {
			file := File{Modified: 20, LastWrite: lastWrite}
			file.SetCreated(created)
			require.Equal(t, created, file.GetCreated(), "%+v", file)
		}
	}
}
