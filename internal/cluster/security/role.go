package security

import (
	"fmt"
	"slices"
)

// Role is a set of permissions. Each role includes those before it.
type Role uint8

// The roles. RoleNone is that of a connection that has not authenticated.
const (
	RoleNone Role = iota
	RoleReadOnly
	RoleReadWrite
	RoleAdmin
)

var roleNames = []string{"none", "read-only", "read-write", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole returns the role of a user with the given name.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index <= int(RoleNone) {
		return RoleNone, fmt.Errorf("role %.20q must be %s, %s or %s", name, RoleReadOnly, RoleReadWrite, RoleAdmin)
	}
	return Role(index), nil
}
