package main

import (
	"path/filepath"

	"github.com/spf13/pflag"
)

// registerServiceFlag adds the flag that a supervisor passes under supervisor.ServiceVariable.
func registerServiceFlag(flags *pflag.FlagSet, directory *string) {
	flags.Func("service-dir", "`DIR` of the machine service", func(value string) (err error) {
		*directory, err = filepath.Abs(value)
		return err
	})
	flags.Lookup("service-dir").Hidden = true
}
