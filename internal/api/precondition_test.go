package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/core"
)

func TestDateConditionsNoticeARestoreFromABackup(t *testing.T) {
	saved := time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
	file := &core.File{Modified: core.NewTimestamp(saved), LastWrite: core.NewTimestamp(saved.Add(2 * time.Hour))}
	for offset, isModified := range map[time.Duration]bool{-time.Hour: true, 0: false, time.Hour: true, 2 * time.Hour: false} {
		date := []string{saved.Add(offset).Format(http.TimeFormat)}
		require.Equal(t, isModified, CheckReadConditions(http.Header{"If-Modified-Since": date}, file) == nil, offset)
		require.Equal(t, isModified, CheckReadConditions(http.Header{"If-Unmodified-Since": date}, file) != nil, offset)
	}
}
