// Package statuspage serves the operator's web page, which is embedded in the binary.
//
// The page's files are public and hold no data. Its scripts call the /v1/ routes with the token that
// the operator enters. No cookie is set, so no other page can act with that token.
package statuspage

import (
	"crypto/rand"
	"embed"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/wutong-build/dedupvol/internal/api"
	"github.com/wutong-build/dedupvol/internal/api/access"
	"github.com/wutong-build/dedupvol/internal/core"
	"github.com/wutong-build/dedupvol/internal/platform/auth"
)

// securityPolicy admits scripts by nonce and not by origin, because the origin also serves stored files.
const securityPolicy = "default-src 'none'; script-src 'nonce-%[1]s'; style-src 'nonce-%[1]s'; connect-src 'self'; " +
	"img-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
	"trusted-types 'none'"

const maxFormBytes = 16 << 10

var (
	//go:embed assets index.html
	files    embed.FS
	document = template.Must(template.ParseFS(files, "index.html"))
)

// NewHandler returns the handler of /-/ui.
func NewHandler(gate *access.Gate) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /-/ui/{$}", serveDocument)
	mux.Handle("GET /-/ui/assets/{name}", http.StripPrefix("/-/ui", http.FileServerFS(files)))
	mux.HandleFunc("POST /-/ui/download", func(w http.ResponseWriter, r *http.Request) {
		if err := serveDownload(w, r, gate); err != nil {
			// A browser may show this response as a page.
			http.Error(w, "The download failed: "+err.Error(), api.PrepareError(w, err).Status)
		}
	})
	return mux
}

func serveDocument(w http.ResponseWriter, _ *http.Request) {
	header, nonce := w.Header(), rand.Text()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", fmt.Sprintf(securityPolicy, nonce))
	header.Set("Cache-Control", "no-store")
	header.Set("Referrer-Policy", "no-referrer")
	if err := document.Execute(w, nonce); err != nil {
		api.RecordError(w, err)
	}
}

// serveDownload takes the token from a form body. A browser streams the response to a form to disk,
// whereas a script that sets the Authorization header would have to buffer the file.
func serveDownload(w http.ResponseWriter, r *http.Request, gate *access.Gate) error {
	r.Body = http.MaxBytesReader(w, io.NopCloser(api.WrapBody(w, r)), maxFormBytes)
	if err := r.ParseForm(); err != nil {
		return fmt.Errorf("%w: form: %w", core.ErrInvalid, err)
	}
	id, secret := auth.SplitBearer(r.PostForm.Get("token"))
	session, err := gate.Authenticate(r.Context(), id, secret)
	if err != nil {
		return err
	}
	filePath, err := core.ParsePath(r.URL.Query().Get("path"))
	if err != nil {
		return err
	}
	return api.ServeFile(w, r, session, filePath, func(header http.Header, _ core.File) {
		header.Del("Content-Encoding") // the browser would decode the stored bytes
		header.Set("Content-Type", "application/octet-stream")
		header.Set("Content-Disposition", formatDisposition(path.Base(string(filePath))))
	})
}

// formatDisposition always uses the encoding of RFC 8187, because browsers decode "%2B" in a plain filename too.
func formatDisposition(name string) string {
	return "attachment; filename*=UTF-8''" + strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
}
