package api

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"

	"github.com/wutong-build/dedupvol/internal/core"
)

// StreamResponse answers with status 200, header, and the body that send writes. If it returns an error, nothing was
// sent and the caller responds. A failure after the first byte aborts the connection.
func StreamResponse(w http.ResponseWriter, r *http.Request, header http.Header, send func(io.Writer) error) error {
	response := &streamedResponse{writer: w, header: header}
	var err error
	if r.Method != http.MethodHead {
		err = send(response)
	}
	switch {
	case err == nil:
		response.start()
	case response.hasStarted:
		_ = http.NewResponseController(w).Flush() // The last bytes may tell a decoder that the body is incomplete.
		RecordError(w, fmt.Errorf("response aborted: %w", err))
		panic(http.ErrAbortHandler)
	}
	return err
}

type streamedResponse struct {
	writer     http.ResponseWriter
	header     http.Header
	hasStarted bool
}

func (s *streamedResponse) start() {
	if !s.hasStarted {
		s.hasStarted = true
		maps.Copy(s.writer.Header(), s.header)
		s.writer.WriteHeader(http.StatusOK)
	}
}

func (s *streamedResponse) Write(data []byte) (int, error) {
	s.start()
	return s.writer.Write(data)
}

// AnswerReadConditions responds with 304 if the conditional headers of r say so, and then returns true.
func AnswerReadConditions(w http.ResponseWriter, r *http.Request, file *core.File) (isNotModified bool, _ error) {
	err := CheckReadConditions(r.Header, file)
	if !errors.Is(err, errNotModified) {
		return false, err
	}
	w.WriteHeader(http.StatusNotModified)
	return true, nil
}
