package admin

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/oci"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// findPageSize is the number of readable paths at which a page takes no further refs.
const findPageSize = 1000

// findContent lists what holds a content within the token's prefixes.
func (h *Handler) findContent(r *http.Request) (any, error) {
	fingerprint, err := core.ParseFingerprint(r.URL.Query().Get("sha256"))
	if err != nil {
		return nil, err
	}
	if fingerprint == core.EmptyFingerprint {
		return nil, fmt.Errorf("%w: %s is the SHA-256 of empty files, which are not indexed", core.ErrInvalid, fingerprint)
	}
	after, err := parseRefCursor(r.URL.Query().Get("after"))
	if err != nil {
		return nil, err
	}
	search := contentSearch{config: &h.config, token: getToken(r), fingerprint: fingerprint, paths: map[core.Path]bool{}}
	// An acquisition leaves its outbox only after the index has its ref, so this order misses no link.
	if after == (core.RefID{}) {
		if err := search.addQueuedPaths(r.Context()); err != nil {
			return nil, err
		}
	}
	next, err := search.addIndexedPaths(r.Context(), after)
	if err != nil {
		return nil, err
	}
	matches, err := search.resolveMatches(r.Context())
	return schema.MatchList{Matches: matches, Next: next}, err
}

func parseRefCursor(text string) (id core.RefID, _ error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || text != "" && len(decoded) != len(id) {
		return id, fmt.Errorf("%w: after %.40q is not the field next of a response", core.ErrInvalid, text)
	}
	copy(id[:], decoded)
	return id, nil
}

// contentSearch collects the paths that the token can read and that have a ref of one content.
type contentSearch struct {
	config      *Config
	token       *auth.Token
	fingerprint core.Fingerprint
	paths       map[core.Path]bool
}

func (s *contentSearch) addPath(path core.Path) {
	if policyPath, isCovered := path.GetPolicyPath(); isCovered && s.token.Authorize(auth.Read, policyPath) == nil {
		s.paths[path] = true
	}
}

func (s *contentSearch) addQueuedPaths(ctx context.Context) error {
	for records, err := range namespace.Acquisitions.ScanShards(ctx, s.config.Router) {
		if err != nil {
			return err
		}
		for _, record := range records {
			if record.Value.Content.Fingerprint == s.fingerprint {
				s.addPath(core.Path(record.Key))
			}
		}
	}
	return nil
}

// addIndexedPaths counts only readable paths toward the page, or its cursor would reveal the others.
func (s *contentSearch) addIndexedPaths(ctx context.Context, after core.RefID) (next string, _ error) {
	for ref, err := range index.NewClient(s.config.Router).ListRefs(ctx, s.fingerprint, after) {
		if err != nil {
			return "", err
		}
		if s.addPath(ref.Path); len(s.paths) >= findPageSize {
			return hex.EncodeToString(ref.ID[:]), nil
		}
	}
	return "", nil
}

// resolveMatches reads the links, because a ref outlives its link until its release is delivered.
func (s *contentSearch) resolveMatches(ctx context.Context) ([]schema.Match, error) {
	resolutions, err := namespace.NewClient(s.config.Router).ResolveAll(ctx, slices.Collect(maps.Keys(s.paths)))
	if err != nil {
		return nil, err
	}
	matches, linksByRepository := []schema.Match{}, map[string][]core.File{}
	for _, resolution := range resolutions {
		file := resolution.File
		if file.Fingerprint != s.fingerprint {
			continue
		}
		if name, _, isInRepository := file.Path.SplitRepository(); isInRepository {
			linksByRepository[name] = append(linksByRepository[name], file)
		} else {
			matches = append(matches, schema.Match{Kind: schema.FileMatch, Path: string(file.Path), Modified: file.Modified.Time()})
		}
	}
	for name, links := range linksByRepository {
		found, err := oci.MatchLinks(ctx, s.config.Volume, name, links)
		if err != nil {
			return nil, err
		}
		matches = append(matches, found...)
	}
	slices.SortFunc(matches, schema.CompareMatches)
	return matches, nil
}
