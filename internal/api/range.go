package api

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
)

// ParseRange resolves a Range header against a file of size bytes. As RFC 9110 permits, a header
// that is malformed or has several ranges selects the whole file, with isPartial false. A range
// that selects no byte is access.ErrRangeNotSatisfiable.
func ParseRange(header string, size int64) (selected volume.Range, isPartial bool, err error) {
	whole := volume.Range{Length: size}
	unit, specification, _ := strings.Cut(header, "=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(specification), "-")
	if !hasDash || !strings.EqualFold(unit, "bytes") {
		return whole, false, nil
	}
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case firstText == "" && hasLast:
		first, last = max(size-last, 0), size
	case hasFirst && lastText == "":
		last = size
	case !hasFirst || !hasLast || last < first:
		return whole, false, nil
	}
	if first >= size {
		return volume.Range{}, false, fmt.Errorf("%w: %.80q of %d bytes", access.ErrRangeNotSatisfiable, header, size)
	}
	return volume.Range{Offset: first, Length: min(last, size-1) - first + 1}, true, nil
}

// parseOffset decodes decimal digits, saturating at math.MaxInt64.
func parseOffset(text string) (int64, bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	offset, _ := strconv.ParseInt(text, 10, 64) // The only possible error is overflow, which saturates.
	return offset, true
}
