package blobrpc

import (
	"errors"
	"fmt"

	"github.com/wutong-build/dedupvol/internal/core"
)

// ClassifyWriteError turns the failures of a target host into core.ErrUnavailable.
func ClassifyWriteError(err error) error {
	if errors.Is(err, core.ErrNoSpace) || core.IsLost(err) || errors.Is(err, core.ErrUnavailable) {
		return err
	}
	return NewUnavailableError(err)
}

// NewUnavailableError keeps the text of err and drops its class.
func NewUnavailableError(err error) error {
	return fmt.Errorf("%w: %s", core.ErrUnavailable, err.Error())
}

// TargetError is the failure of a job to write a fragment to Node.
type TargetError struct {
	Node core.NodeID
	Err  error
}

func (e *TargetError) Error() string { return e.Err.Error() }
func (e *TargetError) Unwrap() error { return e.Err }
