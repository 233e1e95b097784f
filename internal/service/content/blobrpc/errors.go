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
