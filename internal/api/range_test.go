package api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
)

// FuzzParseRange checks the bounds of every result, and compares well-formed ranges with net/http.
func FuzzParseRange(f *testing.F) {
	for _, specification := range []string{
		"0-0", "2-5", "9-", "10-", "-3", "-30", "-0", "5-2", "-", "+1-2", "0-1,4-5", "3-99999999999999999999",
	} {
		f.Add("bytes="+specification, uint16(10))
		f.Add("bytes="+specification, uint16(0))
	}
	wellFormed := regexp.MustCompile(`^bytes=(\d{1,9}-\d{0,9}|-[1-9]\d{0,8})$`)
	f.Fuzz(func(t *testing.T, header string, size uint16) {
		selected, isPartial, err := ParseRange(header, int64(size))
		switch {
		case err != nil:
			require.ErrorIs(t, err, access.ErrRangeNotSatisfiable)
		case isPartial:
			require.True(t, selected.Offset >= 0 && selected.Length > 0 &&
				selected.Length <= int64(size)-selected.Offset)
		default:
			require.Equal(t, volume.Range{Length: int64(size)}, selected)
		}
		if size == 0 || !wellFormed.MatchString(header) {
			return
		}
		expected := httptest.NewRecorder()
		http.ServeContent(expected, &http.Request{Header: http.Header{"Range": {header}}}, "", time.Time{},
			strings.NewReader(strings.Repeat("x", int(size))))
		require.Equal(t, expected.Code == http.StatusPartialContent, isPartial)
		if isPartial {
			require.Equal(t, expected.Header().Get("Content-Range"),
				fmt.Sprintf("bytes %d-%d/%d", selected.Offset, selected.Offset+selected.Length-1, size))
		}
	})
}
