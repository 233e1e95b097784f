package admin

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// maxRankAttempts bounds the versions of one path whose rank a request tries to raise.
const maxRankAttempts = 8

// raiseRank makes a file rank under core.Policy.KeepLastCount as if it had been saved again at the parameter time,
// unless it ranks later. It returns core.ErrPrecondition if the file lacks the parameter sha256.
func (h *Handler) raiseRank(r *http.Request) (any, error) {
	query := r.URL.Query()
	path, pathErr := core.ParsePath(query.Get("path"))
	fingerprint, hashErr := core.ParseFingerprint(query.Get("sha256"))
	if err := cmp.Or(pathErr, hashErr, checkParameters(r, "path", "sha256", "time")); err != nil {
		return nil, err
	}
	parsed, err := time.Parse(time.RFC3339, query.Get("time"))
	if err != nil {
		return nil, fmt.Errorf("%w: time %.40q is not an RFC 3339 time", core.ErrInvalid, query.Get("time"))
	}
	if err := getToken(r).Authorize(auth.Read|auth.Write, path); err != nil {
		return nil, err
	}
	ctx, files, rank := r.Context(), h.config.Volume, core.NewTimestamp(parsed)
	for range maxRankAttempts {
		file, err := files.Stat(ctx, path)
		switch {
		case err != nil:
			return nil, err
		case file.Fingerprint != fingerprint:
			return nil, fmt.Errorf("%w: the file does not have the SHA-256 %s", core.ErrPrecondition, fingerprint)
		case file.GetRankTime() >= rank:
			return nil, nil
		}
		target := volume.Target{
			Path: path, Attributes: file.Attributes, Precondition: core.Precondition{Ref: file.Ref},
			Modified: max(file.Modified, rank), RankTime: rank,
		}
		if file.IsFromTrash { // The namespace then takes Modified as the rank. An identical link is never trashed.
			target.Modified, target.FallbackTrashAge = rank, fallbackTrashAge
		}
		err = api.UseListedContent(ctx, files, []core.File{file}, func() error {
			_, err := files.Link(ctx, volume.NewRelink(target, file))
			return err
		})
		if !errors.Is(err, core.ErrPrecondition) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: %q was overwritten during %d attempts to raise its rank",
		core.ErrUnavailable, path, maxRankAttempts)
}
