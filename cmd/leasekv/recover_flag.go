package main

import (
	"errors"
	"regexp"
	"strconv"

	"github.com/spf13/pflag"
)

// recoveryIDPattern keeps a --recover without a value from taking the next flag as its ID.
var recoveryIDPattern = regexp.MustCompile(`^[[:alnum:]][[:graph:]]{0,127}$`)

func registerRecoverFlag(flags *pflag.FlagSet, recoveryID *string) {
	const usage = "catch up before voting, once for each `ID`; after each rollback or copy of the volume, give a new ID or run leasekv mark-restored"
	flags.Var((*recoveryIDValue)(recoveryID), "recover", usage)
}

// recoveryIDValue implements pflag.Value.
type recoveryIDValue string

func (v *recoveryIDValue) String() string { return string(*v) }

func (*recoveryIDValue) Type() string { return "string" }

func (v *recoveryIDValue) Set(value string) error {
	if _, err := strconv.ParseBool(value); err == nil || !recoveryIDPattern.MatchString(value) {
		return errors.New("expected an ID that is new for each restore, as in --recover=2027-01-31T14:05: up to 128 ASCII characters " +
			"without spaces, starting with a letter or digit, and not a Boolean value")
	}
	*v = recoveryIDValue(value)
	return nil
}
