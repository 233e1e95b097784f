package backup

import (
	"cmp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/command/paging"
)

// repeatRandomSaves turns backup into that of a primary which has saved up to three of its items again, unchanged,
// since the model's previous operation.
func (m *restoreModel) repeatRandomSaves(backup *modelBackup) {
	if len(backup.summary.Segments) == 0 {
		return
	}
	records, err := readSegment(m.t.Context(), m.options.Store, backup.summary.Segments[0])
	require.NoError(m.t, err)
	for index := range m.random.IntN(4) {
		saved := records[m.random.IntN(len(records))]
		item := backup.items[saved.getName()]
		item.ranked = m.operationTime.Add(time.Duration(index-10) * time.Millisecond).Truncate(time.Millisecond)
		switch {
		case saved.File != nil:
			saved.File.Created = cmp.Or(saved.File.Created, saved.File.RankTime, saved.File.Modified)
			saved.File.Modified, saved.File.RankTime = item.ranked, time.Time{}
		case saved.Tag != nil:
			saved.Tag.Modified, saved.Tag.EstimateSource, saved.Tag.EstimatedTime = item.ranked, "", time.Time{}
			saved.Tag.LaterPush = time.Time{}
		default:
			saved.Image.Modified = item.ranked
			saved.Image.ReferrerMark = cmp.Or(saved.Image.ReferrerMark, "untagged")
		}
		backup.items[saved.getName()] = item
		m.logOperation("the primary saves", saved.getName())
	}
	tags := records[len(records)-int(backup.summary.TagCount):]
	slices.SortStableFunc(tags, func(a, b record) int {
		return backup.items[a.getName()].ranked.Compare(backup.items[b.getName()].ranked)
	})
	backup.summary.Counts, backup.summary.Segments = Counts{}, nil
	writer := segmentWriter{store: m.options.Store, summary: backup.summary}
	require.NoError(m.t, writer.addRecords(m.t.Context(), records))
	require.NoError(m.t, writer.flushSegment(m.t.Context()))
}

// listedRank holds the times of a file or a tag. A zero time is absent.
type listedRank struct {
	exact, estimate, laterPush time.Time
	source                     string
}

func newListedRank(tag schema.Tag) listedRank {
	if tag.EstimateSource != "" && tag.EstimatedTime.IsZero() {
		return listedRank{estimate: tag.Modified, laterPush: tag.LaterPush, source: tag.EstimateSource}
	}
	return listedRank{tag.Modified, tag.EstimatedTime, tag.LaterPush, tag.EstimateSource}
}

// compareRanks requires that no file or tag can displace one that was saved later, that each has a time no earlier than
// its last save, and that no estimate follows the start of its backup.
func (m *restoreModel) compareRanks() {
	ranks := map[string]listedRank{}
	for _, file := range m.readState().files {
		ranks[file.Path] = listedRank{exact: cmp.Or(file.RankTime, file.Modified)}
	}
	for images, err := range paging.WalkRepositories(m.t.Context(), m.remote, "team/") {
		require.NoError(m.t, err)
		for _, image := range images {
			for _, tag := range image.Tags {
				ranks[testRepository+":"+tag.Name] = newListedRank(tag)
			}
		}
	}
	for name, rank := range ranks {
		latest := slices.MaxFunc([]time.Time{rank.exact, rank.estimate, rank.laterPush}, time.Time.Compare)
		require.Less(m.t, m.items[name].ranked.Sub(latest), 5*time.Millisecond, "%s ranks before its last save", name)
		if rank.source != "" {
			started, err := time.Parse(time.RFC3339, rank.source)
			require.NoError(m.t, err)
			require.False(m.t, rank.estimate.After(started), name)
		}
		for olderName, older := range ranks {
			if isTagName(olderName) != isTagName(name) || !m.items[olderName].ranked.Before(m.items[name].ranked) {
				continue
			}
			require.Less(m.t, older.exact, latest, "%s displaces %s", olderName, name)
			if rank.exact.IsZero() && rank.laterPush.IsZero() && older.source == rank.source {
				require.Less(m.t, older.estimate, latest, "the estimate of %s displaces %s", olderName, name)
			}
		}
	}
}
