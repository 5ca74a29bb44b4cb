package adminapi

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// sourceVersion is the number of the release that this source belongs to.
const sourceVersion = "v0.6.0"

// releaseVersion is set by packaging/build.sh through the linker's -X flag.
var releaseVersion string

// GetVersion returns releaseVersion, or else sourceVersion with the commit that the go command recorded.
func GetVersion() string {
	if releaseVersion != "" {
		return releaseVersion
	}
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", sourceVersion, setting.Value)
			}
		}
	}
	return sourceVersion
}

// DescribeBuild returns the version, the toolchain and the platform on one line.
func DescribeBuild() string {
	return fmt.Sprintf("%s %s %s/%s", GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
