package security

import (
	"fmt"
	"slices"
)

// Role is a set of permissions. Each role includes those before it, except that RoleReadWrite lacks RoleFeed.
type Role uint8

// The roles. RoleNone is that of a connection that has not authenticated.
const (
	RoleNone Role = iota
	RoleReadOnly
	RoleFeed
	RoleReadWrite
	// RoleGateway is for the own user of a gateway beside an application, which forwards writes and reads of the feed.
	RoleGateway
	RoleAdmin
)

var roleNames = []string{"none", "read-only", "feed", "read-write", "gateway", "admin"}

func (r Role) String() string { return roleNames[r] }

// Includes reports whether r has the permissions of required.
func (r Role) Includes(required Role) bool {
	return r >= required && (r != RoleReadWrite || required != RoleFeed)
}

// CheckUserName returns an error unless a user can have this name.
func CheckUserName(name string) error { return checkName("user", name) }

// ParseRole returns the role of a user with the given name.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames, name)
	if index <= int(RoleNone) {
		return RoleNone, fmt.Errorf("role %.20q must be %s, %s, %s, %s or %s", name, RoleFeed, RoleReadOnly, RoleReadWrite, RoleGateway, RoleAdmin)
	}
	return Role(index), nil
}
