package quota

import "errors"

// usageError is a refusal whose text has the usage of a prefix.
type usageError struct {
	error
	withoutUsage error
}

func (e usageError) Unwrap() error { return e.error }

// HideUsage returns the form of err that any token may see.
func HideUsage(err error) error {
	if refused, hasUsage := errors.AsType[usageError](err); hasUsage {
		return refused.withoutUsage
	}
	return err
}
