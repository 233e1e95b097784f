package core

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// MaxPathLength is the length limit of a user's path, in bytes.
const MaxPathLength = 1024

// HiddenPrefix starts the paths that hold a front end's own state, such as multipart parts. It is
// not valid UTF-8, so no user can name such a path, and it sorts after every user's path.
const HiddenPrefix Path = "\xff"

// MaxHiddenPathLength is the length limit of a hidden path, in bytes.
const MaxHiddenPathLength = 2048

// Path names a file. It is never normalized and contains no NUL byte.
type Path string

// ParsePath validates a path that a user supplied.
func ParsePath(text string) (Path, error) {
	if text == "" {
		return "", fmt.Errorf("%w: path is empty", ErrInvalidPath)
	}
	return ParsePrefix(text)
}

// ParsePrefix validates a path prefix that a user supplied. It may be empty.
func ParsePrefix(text string) (Path, error) {
	switch {
	case len(text) > MaxPathLength:
		return "", fmt.Errorf("%w: length %d exceeds the limit of %d bytes", ErrInvalidPath, len(text), MaxPathLength)
	case !utf8.ValidString(text):
		return "", fmt.Errorf("%w: %q is not valid UTF-8", ErrInvalidPath, text)
	case strings.Contains(text, "\x00"):
		return "", fmt.Errorf("%w: %q contains a NUL byte", ErrInvalidPath, text)
	}
	return Path(text), nil
}

// HasPrefix reports whether p starts with prefix.
func (p Path) HasPrefix(prefix Path) bool { return strings.HasPrefix(string(p), string(prefix)) }

// IsHidden reports whether p starts with HiddenPrefix.
func (p Path) IsHidden() bool { return p.HasPrefix(HiddenPrefix) }

// Validate accepts a valid user's path or hidden path.
func (p Path) Validate() error {
	if !p.IsHidden() {
		_, err := ParsePath(string(p))
		return err
	}
	if len(p) > MaxHiddenPathLength || strings.Contains(string(p), "\x00") {
		return fmt.Errorf("%w: %.80q contains a NUL byte or exceeds %d bytes", ErrInvalidPath, p, MaxHiddenPathLength)
	}
	return nil
}
