package taskcache

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

const (
	// statBatchLength bounds the memory of a query's lookups.
	statBatchLength = 128
	maxHashCount    = 10_000
	// maxHeaderLength keeps the answer to a query proportional to the query.
	maxHeaderLength = 256
)

// artifactFields name the headers x-artifact-FIELD, which an entry keeps as its user metadata artifact-FIELD.
var artifactFields = []string{"duration", "tag", "sha", "dirty-hash"}

var turboBodyLimit = api.BodyLimit{
	MaxSize: 1 << 20, MemoryFactor: 32, ErrTooLarge: fmt.Errorf("%w: the body exceeds 1 MiB", core.ErrTooLarge),
}

// NewTurboHandler returns the handler of TurboRoute.
func NewTurboHandler(gate *access.Gate) http.Handler {
	return protocol{route: TurboRoute, clientRoute: "/v8/artifacts", serve: serveTurbo, writeError: writeTurboError}.newHandler(gate)
}

func serveTurbo(w http.ResponseWriter, r *request) error {
	// A signature covers the team, so teams cannot share an entry.
	if team := cmp.Or(r.URL.Query().Get("teamId"), r.URL.Query().Get("slug")); team != "" {
		if err := checkName("team", team); err != nil {
			return err
		}
		r.directory += team + "/"
	}
	hash, isEntry := strings.CutPrefix(r.resource, "/")
	switch isPost := r.Method == http.MethodPost; {
	case r.resource == "" && isPost:
		return serveArtifactQuery(w, r)
	case r.resource == "/events" && isPost:
		return discardEvents(w, r)
	case r.resource == "/status" && r.Method == http.MethodGet:
		api.RecordOperation(w, "status")
		api.WriteJSON(w, http.StatusOK, map[string]string{"status": "enabled"})
		return nil
	case r.resource == "" || r.resource == "/events":
		return r.rejectMethod(w, http.MethodPost)
	case r.resource == "/status":
		return r.rejectMethod(w, http.MethodGet)
	case !isEntry:
		return fmt.Errorf("%w: route %.80q is unknown", core.ErrInvalid, r.URL.Path)
	case r.Method == http.MethodPut:
		return saveArtifact(w, r, hash)
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return r.serveEntry(w, hash, setArtifactHeaders)
	}
	return r.rejectMethod(w, "GET, HEAD, PUT")
}

func getArtifactField(file *core.File, field string) string {
	if value := file.Attributes.Metadata[access.UserMetadataPrefix+"artifact-"+field]; len(value) <= maxHeaderLength {
		return value
	}
	return ""
}

func setArtifactHeaders(header http.Header, file core.File) {
	for _, field := range artifactFields {
		if value := getArtifactField(&file, field); value != "" {
			header.Set("x-artifact-"+field, value)
		}
	}
}

func saveArtifact(w http.ResponseWriter, r *request, hash string) error {
	metadata := map[string]string{}
	for _, field := range artifactFields {
		value := r.Header.Get("x-artifact-" + field)
		if len(value) > maxHeaderLength || strings.ContainsFunc(value, func(c rune) bool { return c < ' ' || c > '~' }) {
			return fmt.Errorf("%w: x-artifact-%s is not at most %d ASCII characters", core.ErrInvalid, field, maxHeaderLength)
		} else if value != "" {
			metadata[access.UserMetadataPrefix+"artifact-"+field] = value
		}
	}
	if text := r.Header.Get("x-artifact-duration"); text != "" {
		if _, err := strconv.ParseUint(text, 10, 64); err != nil {
			return fmt.Errorf("%w: x-artifact-duration %.40q is not a number of milliseconds", core.ErrInvalid, text)
		}
	}
	err := r.saveEntry(w, hash, volume.Target{Attributes: core.Attributes{Metadata: metadata}})
	if err == nil {
		api.WriteJSON(w, http.StatusAccepted, map[string][]string{"urls": {r.directory + hash}})
	}
	return err
}

// discardEvents accepts the client's report of its hits and misses, which the node's metrics have too.
func discardEvents(w http.ResponseWriter, r *request) error {
	api.RecordOperation(w, "events")
	_, err := io.Copy(io.Discard, io.LimitReader(api.WrapBufferedBody(w, r.Request), turboBodyLimit.MaxSize))
	if err == nil {
		w.WriteHeader(http.StatusOK)
	}
	return err
}

// artifactInfo describes a hit of a query.
type artifactInfo struct {
	Size           int64  `json:"size"`
	TaskDurationMs uint64 `json:"taskDurationMs"`
	Tag            string `json:"tag,omitempty"`
	SHA            string `json:"sha,omitempty"`
	DirtyHash      string `json:"dirtyHash,omitempty"`
}

// serveArtifactQuery maps each hash to its artifactInfo, or to null.
func serveArtifactQuery(w http.ResponseWriter, r *request) error {
	api.RecordOperation(w, "query")
	body, err := api.ReadBody(r.Context(), api.WrapBufferedBody(w, r.Request), r.ContentLength, turboBodyLimit)
	if err != nil {
		return err
	}
	var query struct {
		Hashes []string `json:"hashes"`
	}
	if err := json.Unmarshal(body, &query); err != nil {
		return fmt.Errorf("%w: the body is not a JSON object with a list of hashes: %s", core.ErrInvalid, err.Error())
	} else if len(query.Hashes) > maxHashCount {
		return fmt.Errorf("%w: %d hashes exceed the limit of %d", core.ErrTooLarge, len(query.Hashes), maxHashCount)
	}
	infos := map[string]*artifactInfo{}
	for hashes := range slices.Chunk(query.Hashes, statBatchLength) {
		if err := describeArtifacts(r, hashes, infos); err != nil {
			return err
		}
	}
	api.WriteJSON(w, http.StatusOK, infos)
	return nil
}

func describeArtifacts(r *request, hashes []string, infos map[string]*artifactInfo) (err error) {
	paths := make([]core.Path, len(hashes))
	for index, hash := range hashes {
		if paths[index], err = r.authorizeEntry(auth.Read, hash); err != nil {
			return err
		}
	}
	for index, outcome := range r.session.StatAll(r.Context(), paths) {
		switch file := &outcome.File; {
		case errors.Is(outcome.Err, core.ErrNotFound) || file.Tree != nil:
			infos[hashes[index]] = nil
		case outcome.Err != nil:
			return outcome.Err
		default:
			duration, _ := strconv.ParseUint(getArtifactField(file, "duration"), 10, 64) // zero if there is none
			infos[hashes[index]] = &artifactInfo{
				Size: file.Size, TaskDurationMs: duration, Tag: getArtifactField(file, "tag"),
				SHA: getArtifactField(file, "sha"), DirtyHash: getArtifactField(file, "dirty-hash"),
			}
		}
	}
	return nil
}

func writeTurboError(w http.ResponseWriter, class api.ErrorClass, err error) {
	body := api.ErrorBody{Code: class.Code, Message: err.Error()}
	api.WriteJSON(w, class.Status, struct { // The specification has the first form, and the client reads the second.
		api.ErrorBody
		Error api.ErrorBody `json:"error"`
	}{body, body})
}
