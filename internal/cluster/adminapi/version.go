package adminapi

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// sourceVersion is the number of the release that this source belongs to.
const sourceVersion = "v0.6.0"

// OldestFeatureVersion is that of release 0.5.0, the oldest that may run beside this one.
const OldestFeatureVersion = raft.FeatureVersionCorrections

// UpgradeAdvice ends each refusal of an older program.
const UpgradeAdvice = "upgrade every machine to 0.5.0 first, or stop all machines and start them with this release"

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
