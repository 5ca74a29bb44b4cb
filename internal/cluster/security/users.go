package security

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/sys/textfile"
)

const (
	usersFormatVersion = 1
	// maxSecretCount allows the current and the previous secret.
	maxSecretCount = 2
	// MaxUserCount keeps the users file below credentials.MaxFileSize.
	MaxUserCount = 2000
)

// SecretHash is the SHA-256 of a secret. Secrets are generated, with 130 random bits, so a slow hash
// would add no protection, and a check is cheap enough for the event loop (journal/authentication.md).
type SecretHash [sha256.Size]byte

// HashSecret returns the hash of secret.
func HashSecret(secret []byte) SecretHash { return sha256.Sum256(secret) }

// User is one entry of the users file.
type User struct {
	Name string
	Role Role
	// Rules, unless nil, reduces the permissions of Role.
	Rules *Rules
	// SecretHashes holds the accepted secrets, the newest first.
	SecretHashes []SecretHash
}

// Users is the content of a users file. It is immutable once it is shared.
type Users struct {
	byName map[string]User
	// revision orders the versions that commands have stored in a configuration group. It is 0 before the first.
	revision uint64
}

// FindRole returns RoleNone unless hash belongs to a secret of the named user. Its duration reveals
// neither whether the user exists nor how much of hash matches.
func (u *Users) FindRole(name string, hash SecretHash) Role {
	user, matchCount := u.byName[name], 0
	var candidates [maxSecretCount]SecretHash
	copy(candidates[:], user.SecretHashes)
	for index := range candidates {
		matchCount += subtle.ConstantTimeCompare(candidates[index][:], hash[:])
	}
	if matchCount == 0 {
		return RoleNone
	}
	return user.Role
}

// GetRules returns nil for an unrestricted or unknown user.
func (u *Users) GetRules(name string) *Rules { return u.byName[name].Rules }

// FilterName returns "" unless a user has name. Any other name may be a misplaced secret, and must not be logged.
func (u *Users) FilterName(name string) string { return u.byName[name].Name }

// ListUsers returns the users in the order of their names.
func (u *Users) ListUsers() []User {
	var users []User
	for _, name := range slices.Sorted(maps.Keys(u.byName)) {
		users = append(users, u.byName[name])
	}
	return users
}

// gatewayRules with RoleReadWrite are the stored form of RoleGateway.
var gatewayRules = []string{"@read,@write", "@feed=role:gateway"}

type usersFile struct {
	FormatVersion int    `toml:"format_version"`
	Revision      uint64 `toml:"revision"`
	// UserCount detects a file that is only partly copied.
	UserCount int `toml:"user_count"`
	Users     []struct {
		Name         string   `toml:"name"`
		Role         string   `toml:"role"`
		Rules        []string `toml:"allow"`
		SecretHashes []string `toml:"secret_sha256"`
	} `toml:"user"`
}

// ReadUsers reads and validates the users file.
func (d Directory) ReadUsers() (*Users, error) { return ReadUsersFile(d.GetUsersFile()) }

// ReadUsersFile is ReadUsers for any path.
func ReadUsersFile(path string) (*Users, error) {
	data, err := credentials.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("users file: %w", err)
	}
	users, err := ParseUsers(data)
	if err != nil {
		return nil, fmt.Errorf("users file %s: %w", path, err)
	}
	return users, nil
}

// ParseUsers validates the content of a users file. Errors quote no line, which could hold a pasted secret.
func ParseUsers(data []byte) (*Users, error) {
	var file usersFile
	err := textfile.DecodeTOML(data, &file)
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return nil, fmt.Errorf("line %d has invalid syntax, an unknown key or a value of the wrong type", line)
	}
	switch {
	case err != nil:
		return nil, errors.New("it has an unknown or duplicate key")
	case file.FormatVersion != usersFormatVersion:
		return nil, fmt.Errorf("format_version %d must be %d", file.FormatVersion, usersFormatVersion)
	case file.UserCount != len(file.Users):
		return nil, fmt.Errorf("user_count is %d, but the file has %d [[user]] tables", file.UserCount, len(file.Users))
	}
	users := &Users{byName: map[string]User{}, revision: file.Revision}
	for index, table := range file.Users {
		if err := users.addParsedUser(table.Name, table.Role, table.Rules, table.SecretHashes); err != nil {
			return nil, fmt.Errorf("[[user]] table %d: %w", index+1, err)
		}
	}
	return users, users.validateUsers()
}

func (u *Users) addParsedUser(name, roleName string, ruleTexts, hashes []string) error {
	role, err := ParseRole(roleName)
	rules, rulesErr := ParseRules(ruleTexts)
	if err := errors.Join(checkName("user", name), err, rulesErr); err != nil {
		return err
	}
	if role == RoleReadWrite && slices.Equal(ruleTexts, gatewayRules) {
		role, rules = RoleGateway, nil
	} else if ruleTexts != nil && rules == nil {
		return errors.New("allow is empty: omit it to allow all commands of the role")
	}
	if _, found := u.byName[name]; found {
		return fmt.Errorf("another user has the name %q", name)
	}
	if len(hashes) < 1 || len(hashes) > maxSecretCount {
		return fmt.Errorf("secret_sha256 has %d elements, expected 1 to %d", len(hashes), maxSecretCount)
	}
	user := User{Name: name, Role: role, Rules: rules}
	for _, text := range hashes {
		hash, err := hex.DecodeString(text)
		if err != nil || len(hash) != sha256.Size {
			return fmt.Errorf("each element of secret_sha256 must be %d hexadecimal digits", 2*sha256.Size)
		}
		user.SecretHashes = append(user.SecretHashes, SecretHash(hash))
	}
	u.byName[name] = user
	return nil
}

func (u *Users) validateUsers() error {
	if len(u.byName) > MaxUserCount {
		return fmt.Errorf("user count %d must be at most %d", len(u.byName), MaxUserCount)
	}
	if !slices.ContainsFunc(u.ListUsers(), func(user User) bool { return user.Role == RoleAdmin }) {
		return fmt.Errorf("at least one user must have the role %s", RoleAdmin)
	}
	for _, user := range u.byName {
		if user.Role == RoleAdmin && user.Rules != nil {
			return fmt.Errorf("user %q cannot have rules and the role %s, with which it could remove them", user.Name, RoleAdmin)
		} else if user.Role == RoleGateway && user.Rules != nil {
			return fmt.Errorf("user %q cannot have rules and the role %s: give the rules to the users of its clients", user.Name, RoleGateway)
		}
	}
	// The reserve is for the revision.
	if size, maxSize := len(u.Format()), credentials.MaxFileSize-64; size > maxSize && u.revision == 0 || size > credentials.MaxFileSize {
		return fmt.Errorf("the users and their rules have %d bytes, the maximum is %d", size, maxSize)
	}
	return nil
}

// Format returns the file from which ParseUsers returns equal users.
func (u *Users) Format() []byte {
	data := fmt.Appendf(nil, "# Written by leasekv user. Every machine needs the same content.\nformat_version = %d\nuser_count = %d\n",
		usersFormatVersion, len(u.byName))
	if u.revision > 0 {
		data = fmt.Appendf(data, "revision = %d\n", u.revision)
	}
	for _, user := range u.ListUsers() {
		role, ruleTexts := user.Role, user.Rules.ListRules()
		if role == RoleGateway {
			role, ruleTexts = RoleReadWrite, gatewayRules
		}
		data = fmt.Appendf(data, "\n[[user]]\nname = %q\nrole = %q\n", user.Name, role)
		// The rules precede the secrets, so that a partly copied file is invalid instead of unrestricted.
		if ruleTexts != nil {
			data = append(data, "allow = [\n"...)
			for _, rule := range ruleTexts {
				data = fmt.Appendf(data, "  %q,\n", rule)
			}
			data = append(data, "]\n"...)
		}
		data = append(data, "secret_sha256 = [\n"...)
		for _, hash := range user.SecretHashes {
			data = fmt.Appendf(data, "  \"%x\",\n", hash)
		}
		data = append(data, "]\n"...)
	}
	return data
}
