package security

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// UserEdit changes users that nobody else holds yet.
type UserEdit func(*Users) error

// ApplyEdit also validates the result.
func (u *Users) ApplyEdit(edit UserEdit) error {
	if err := edit(u); err != nil {
		return err
	}
	return u.validateUsers()
}

// AddUser is NewUserAddition for the users file.
func (d Directory) AddUser(name string, role Role) error {
	return d.EditUsers(d.NewUserAddition(name, role))
}

// NewUserAddition creates a user, and stages its generated secret for InstallSecrets.
func (d Directory) NewUserAddition(name string, role Role) UserEdit {
	return func(users *Users) error { return d.addUser(users, name, role) }
}

func (d Directory) addUser(users *Users, name string, role Role) error {
	if err := checkName("user", name); err != nil {
		return err
	}
	if _, found := users.byName[name]; found {
		return fmt.Errorf("user %q exists already", name)
	}
	hash, err := d.generateSecret(name)
	users.byName[name] = User{Name: name, Role: role, SecretHashes: []SecretHash{hash}}
	return err
}

// NewRoleChange changes the role of a user.
func NewRoleChange(name string, role Role) UserEdit {
	return newUserChange(name, func(user *User) error {
		user.Role = role
		return nil
	})
}

// NewRulesChange replaces the rules of a user. nil removes them.
func NewRulesChange(name string, rules *Rules) UserEdit {
	return newUserChange(name, func(user *User) error {
		user.Rules = rules
		return nil
	})
}

// NewSecretRotation stages a new secret for InstallSecrets. The previous one is valid until NewSecretRevocation.
func (d Directory) NewSecretRotation(name string) UserEdit {
	return newUserChange(name, func(user *User) error {
		if len(user.SecretHashes) == maxSecretCount {
			return fmt.Errorf("user %q has %d secrets already: revoke the previous one first", name, maxSecretCount)
		}
		hash, err := d.generateSecret(name)
		user.SecretHashes = []SecretHash{hash, user.SecretHashes[0]}
		return err
	})
}

// NewSecretRevocation keeps only the newest secret of a user.
func NewSecretRevocation(name string) UserEdit {
	return newUserChange(name, func(user *User) error {
		user.SecretHashes = user.SecretHashes[:1]
		return nil
	})
}

// NewUserRemoval deletes a user.
func NewUserRemoval(name string) UserEdit {
	return func(users *Users) error {
		_, err := users.findUser(name)
		delete(users.byName, name)
		return err
	}
}

func (u *Users) findUser(name string) (User, error) {
	user, found := u.byName[name]
	if !found {
		return user, fmt.Errorf("user %.70q does not exist", name)
	}
	return user, nil
}

func newUserChange(name string, edit func(*User) error) UserEdit {
	return func(users *Users) error {
		user, err := users.findUser(name)
		if err == nil {
			err = edit(&user)
			users.byName[name] = user
		}
		return err
	}
}

// SaveUsers replaces the users file.
func (d Directory) SaveUsers(users *Users) error {
	return d.runLocked(func() error { return d.writeUsers(users) })
}

// SaveUsersUnlessOlder is SaveUsers, unless the file has a revision above that of users and of replaced, as after a concurrent command.
// replaced is the revision that the file had when the caller began.
func (d Directory) SaveUsersUnlessOlder(users *Users, replaced uint64) error {
	return d.runLocked(func() error {
		if current, _ := d.ReadUsers(); current.GetRevision() > max(users.revision, replaced) { // A missing or invalid file is replaced.
			return nil
		}
		return d.writeUsers(users)
	})
}

// EditUsers applies edit to the users file, and installs the staged secrets of the file before and after that.
func (d Directory) EditUsers(edit UserEdit) error {
	return d.runLocked(func() error {
		users, err := d.ReadUsers()
		if err == nil {
			_, err = d.installSecrets(users)
		}
		if err != nil {
			return err
		}
		if err := edit(users); err != nil {
			return err
		}
		if err = d.writeUsers(users); err == nil {
			_, err = d.installSecrets(users)
		}
		return err
	})
}

func (d Directory) writeUsers(users *Users) error {
	if err := users.validateUsers(); err != nil {
		return err
	}
	return vfs.ReplaceFile(d.GetUsersFile(), users.Format(), privateFileMode)
}
