package main

import (
	"path/filepath"

	"github.com/spf13/pflag"
)

// absolutePath is a pflag.Value.
type absolutePath struct{ path *string }

func (p absolutePath) String() string { return *p.path }

func (absolutePath) Type() string { return "string" }

func (p absolutePath) Set(value string) (err error) {
	*p.path, err = filepath.Abs(value)
	return err
}

// registerServiceFlag adds the flag that a supervisor passes under supervisor.ServiceVariable.
func registerServiceFlag(flags *pflag.FlagSet, directory *string) {
	flags.Var(absolutePath{directory}, "service-dir", "`DIR` of the machine service")
	flags.Lookup("service-dir").Hidden = true
}
