package admin

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/wutong-build/dedupvol/internal/core"
)

// checkParameters refuses a malformed query, and any parameter that is not one of names. Routes whose options
// limit what they delete call it, because a misspelled option would be dropped.
func checkParameters(r *http.Request, names ...string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fmt.Errorf("%w: query: %w", core.ErrInvalid, err)
	}
	for name := range query {
		if !slices.Contains(names, name) {
			return fmt.Errorf("%w: the parameter %.40q is not one of %s",
				core.ErrInvalid, name, strings.Join(names, ", "))
		}
	}
	return nil
}

// parseDuration accepts days, weeks and years too, unlike time.ParseDuration.
func parseDuration(name, text string) (time.Duration, error) {
	duration, err := model.ParseDuration(text)
	if err != nil || time.Duration(duration) < time.Second {
		return 0, fmt.Errorf("%w: %s %.40q is not a duration of at least 1s, such as 90m, 12h or 30d",
			core.ErrInvalid, name, text)
	}
	return time.Duration(duration), nil
}

// parsePolicyPrefix requires the parameter, so that a misspelled one cannot select all paths.
func parsePolicyPrefix(r *http.Request) (core.Path, error) {
	if !r.URL.Query().Has("prefix") {
		return "", fmt.Errorf("%w: the parameter prefix is missing", core.ErrInvalid)
	}
	return core.ParsePrefix(r.URL.Query().Get("prefix"))
}

// parseFlag returns false for an absent parameter, and refuses one without a value.
func parseFlag(r *http.Request, name string) (bool, error) {
	query := r.URL.Query()
	isSet, err := strconv.ParseBool(query.Get(name))
	if err != nil && query.Has(name) {
		return false, fmt.Errorf("%w: %s %.40q is not true or false", core.ErrInvalid, name, query.Get(name))
	}
	return isSet, nil
}
