// Package taskcache serves the remote cache protocols of Nx and Turborepo (docs/reference/task-caches.md). An entry is an
// ordinary file, whose name is the hash of a task.
package taskcache

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/coordinator/volume"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// The base URL of a cache is one of these routes, a slash and a prefix.
const (
	NxRoute    = "/v1/nx"
	TurboRoute = "/v1/turbo"
)

var namePattern = regexp.MustCompile(`^[0-9A-Za-z_-][0-9A-Za-z_.-]{0,127}$`)

// request is an authenticated request. A function that returns an error for it has sent nothing.
type request struct {
	*http.Request
	session *access.Session
	// directory is the prefix of the base URL, with a final slash. resource follows the client's own part of the URL.
	directory, resource string
}

// protocol describes the URLs and the errors of a client.
type protocol struct {
	// A URL consists of route, the prefix, clientRoute and the resource.
	route, clientRoute string
	serve              func(http.ResponseWriter, *request) error
	writeError         func(http.ResponseWriter, api.ErrorClass, error)
}

func (p protocol) newHandler(gate *access.Gate) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := p.serveRequest(w, r, gate); err != nil {
			class := api.PrepareError(w, err)
			if class.Status == http.StatusUnauthorized {
				w.Header().Set("WWW-Authenticate", `Bearer realm="dedupvol"`)
			}
			p.writeError(w, class, err)
		}
	}
}

func (p protocol) serveRequest(w http.ResponseWriter, r *http.Request, gate *access.Gate) error {
	session, err := api.Authenticate(r, gate)
	if err != nil {
		return err
	}
	// A 404 would read as a miss, and hide the wrong URL.
	path := strings.TrimPrefix(r.URL.Path, p.route)
	index := strings.LastIndex(path, p.clientRoute)
	prefix := strings.Trim(path[:max(index, 0)], "/")
	if prefix == "" {
		return fmt.Errorf("%w: route %.80q does not start with %s/PREFIX%s", core.ErrInvalid, r.URL.Path, p.route, p.clientRoute)
	}
	return p.serve(w, &request{Request: r, session: session, directory: prefix + "/", resource: path[index+len(p.clientRoute):]})
}

func checkName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%w: %s %.80q is not 1 to 128 letters, digits, '-', '_' and inner '.'", core.ErrInvalid, kind, name)
	}
	return nil
}

// authorizeEntry returns the path of the entry of hash.
func (r *request) authorizeEntry(grants auth.Grant, hash string) (core.Path, error) {
	if err := checkName("hash", hash); err != nil {
		return "", err
	}
	return r.session.AuthorizePath(grants, r.directory+hash)
}

// serveEntry answers a GET or a HEAD. amendHeader may be nil.
func (r *request) serveEntry(w http.ResponseWriter, hash string, amendHeader func(http.Header, core.File)) error {
	path, err := r.authorizeEntry(auth.Read, hash)
	if err != nil {
		return err
	}
	return api.ServeFile(w, r.Request, r.session, path, amendHeader)
}

// saveEntry saves the body at target, whose Path it sets.
func (r *request) saveEntry(w http.ResponseWriter, hash string, target volume.Target) (err error) {
	if target.Path, err = r.authorizeEntry(auth.Write, hash); err != nil {
		return err
	}
	if err := api.CheckBodyLength(r.Request); err != nil {
		return err
	}
	_, err = r.session.Put(r.Context(), volume.PutRequest{Target: target, Body: api.WrapBody(w, r.Request), Size: r.ContentLength})
	return err
}

func (r *request) rejectMethod(w http.ResponseWriter, allowed string) error {
	w.Header().Set("Allow", allowed)
	return fmt.Errorf("%w: %.20q is not one of %s", access.ErrMethodNotAllowed, r.Method, allowed)
}
