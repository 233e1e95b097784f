package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/api/admin/schema"
	"github.com/wutong-build/dedupvol/internal/api/registry"
	"github.com/wutong-build/dedupvol/internal/coordinator/trees"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/service/index"
	"github.com/wutong-build/dedupvol/internal/service/namespace"
)

// findPageSize is the number of readable refs at which a page ends.
const findPageSize = 1000

// findContent lists what holds a content within the token's prefixes.
func (h *Handler) findContent(r *http.Request) (any, error) {
	fingerprint, err := core.ParseFingerprint(r.URL.Query().Get("sha256"))
	if err != nil {
		return nil, err
	}
	if fingerprint == core.EmptyFingerprint {
		return nil, fmt.Errorf("%w: %s is the SHA-256 of empty files, which are not indexed",
			core.ErrInvalid, fingerprint)
	}
	after, err := parseRefCursor(r.URL.Query().Get("after"))
	if err != nil {
		return nil, err
	}
	search := contentSearch{config: &h.config, token: getToken(r), fingerprint: fingerprint, trees: h.config.Trees.NewSearch()}
	// An acquisition leaves its outbox only after the index has its ref, so this order misses no link.
	if after == (core.RefID{}) {
		if err := cmp.Or(search.addQueuedRefs(r.Context()), h.config.Trees.WaitForRefs(r.Context())); err != nil {
			return nil, err
		}
	}
	next, err := search.addIndexedRefs(r.Context(), after)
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

// contentSearch collects the refs of one content whose paths the token can read.
type contentSearch struct {
	config      *Config
	token       *auth.Token
	fingerprint core.Fingerprint
	trees       *trees.Search
	refs        []index.Ref
	// members has the trees.Occurrence.Member of each of refs.
	members []string
}

func (s *contentSearch) addRef(ref index.Ref, member string) {
	ref.Path = ref.Path.TrimStripe()
	if policyPath, isCovered := ref.Path.GetPolicyPath(); isCovered && s.token.Authorize(auth.Read, policyPath) == nil {
		s.refs, s.members = append(s.refs, ref), append(s.members, member)
	}
}

func (s *contentSearch) addQueuedRefs(ctx context.Context) error {
	for records, err := range namespace.Acquisitions.ScanShards(ctx, s.config.Router) {
		if err != nil {
			return err
		}
		for _, record := range records {
			if record.Value.Content.Fingerprint == s.fingerprint {
				s.addRef(index.Ref{ID: record.ID, Path: core.Path(record.Key)}, "")
			}
		}
	}
	return nil
}

// addIndexedRefs counts only readable paths toward the page, or its cursor would reveal the others.
func (s *contentSearch) addIndexedRefs(ctx context.Context, after core.RefID) (next string, _ error) {
	for ref, err := range index.NewClient(s.config.Router).ListRefs(ctx, s.fingerprint, after) {
		if err != nil {
			return "", err
		}
		occurrences := []trees.Occurrence{{Link: ref}}
		if namespace.IsGroup(ref.Path) {
			if occurrences, err = s.trees.FindOccurrences(ctx, ref); err != nil {
				return "", err
			}
		}
		for _, occurrence := range occurrences {
			s.addRef(occurrence.Link, occurrence.Member)
		}
		if len(s.refs) >= findPageSize {
			return hex.EncodeToString(ref.ID[:]), nil
		}
	}
	return "", nil
}

// resolveMatches reads the links, because a ref outlives its link in the trash, or until its release is delivered.
func (s *contentSearch) resolveMatches(ctx context.Context) ([]schema.Match, error) {
	var paths []core.Path
	for _, ref := range s.refs {
		paths = append(paths, ref.Path)
	}
	resolutions, err := namespace.NewClient(s.config.Router).ResolveAll(ctx, paths)
	if err != nil {
		return nil, err
	}
	matches, linksByRepository := []schema.Match{}, map[string][]core.File{}
	for position, ref := range s.refs {
		file := resolutions[position].File
		if file.Ref != ref.ID {
			trashed, err := s.config.Volume.StatTrashed(ctx, ref.Path, ref.ID)
			if err == nil {
				match := registry.MatchTrashedLink(trashed)
				match.Member = s.members[position]
				matches = append(matches, match)
			} else if !errors.Is(err, core.ErrNotFound) {
				return nil, err
			}
		}
		if ref.IsSubtree && file.Tree != nil && ref.Fingerprint == file.Fingerprint {
			matches = append(matches, schema.Match{
				Kind: schema.TreeMatch, Path: string(file.Path), Member: s.members[position], Modified: file.Modified.Time(),
			})
		}
		if ref.IsSubtree || file.Tree != nil || file.Fingerprint != s.fingerprint {
			continue
		}
		if name, _, isInRepository := file.Path.SplitRepository(); isInRepository {
			linksByRepository[name] = append(linksByRepository[name], file)
		} else {
			matches = append(matches, schema.Match{
				Kind: schema.FileMatch, Path: string(file.Path), Modified: file.Modified.Time(),
			})
		}
	}
	for name, links := range linksByRepository {
		found, err := registry.MatchLinks(ctx, s.config.Volume, name, links)
		if err != nil {
			return nil, err
		}
		matches = append(matches, found...)
	}
	return schema.SortMatches(matches), nil
}
