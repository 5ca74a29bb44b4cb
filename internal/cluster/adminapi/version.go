package adminapi

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
)

// releaseVersion is set by packaging/build.sh through the linker's -X flag.
var releaseVersion string

// GetVersion returns the release version, or else the module version that the go command recorded.
func GetVersion() string {
	info, found := debug.ReadBuildInfo()
	if !found {
		return cmp.Or(releaseVersion, "(devel)")
	}
	return cmp.Or(releaseVersion, info.Main.Version)
}

// DescribeBuild returns the version, the toolchain and the platform on one line.
func DescribeBuild() string {
	return fmt.Sprintf("%s %s %s/%s", GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
