package auth

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wutong-build/dedupvol/internal/core"
)

// Grant is a set of permitted actions.
type Grant uint8

// The actions that a token can be granted.
const (
	Read   Grant = 1 << iota // get, stat and list
	Write                    // save and overwrite
	Delete                   // delete
	Link                     // save by hash without the bytes, and learn whether content was stored
	Admin                    // status, fsck, nodes, tokens and retention

	AllGrants = Read | Write | Delete | Link | Admin
)

// grantNames is indexed by bit position.
var grantNames = []string{"read", "write", "delete", "link", "admin"}

// ParseGrants combines action names of either letter case.
func ParseGrants(names []string) (Grant, error) {
	var grants Grant
	for _, name := range names {
		bit := slices.Index(grantNames, strings.ToLower(strings.TrimSpace(name)))
		if bit < 0 {
			return 0, fmt.Errorf("%w: grant %q is not one of %s", core.ErrInvalid, name, AllGrants)
		}
		grants |= 1 << bit
	}
	return grants, nil
}

// ListNames is the inverse of ParseGrants.
func (g Grant) ListNames() []string {
	var names []string
	for bit, name := range grantNames {
		if g&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (g Grant) String() string { return strings.Join(g.ListNames(), ",") }
