package configuration

import (
	"errors"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestArchiveFollowsEachChangeOfUsersAndSettings(t *testing.T) {
	c, _ := startClusterWithUsers(t, "former")
	arguments := c.addFile([]string{"archive", "--archive", c.getPath("archive")})
	requireNewBase := func(change func()) {
		previousCount := len(c.listPaths("archive/base/00000-*"))
		change()
		testcluster.WaitUntil(t, func() error {
			if len(c.listPaths("archive/base/00000-*")) <= previousCount {
				return errors.New("the archiver has stored no further base")
			}
			return nil
		})
	}
	archiver := testcluster.StartCommand(t, arguments...)
	testcluster.WaitForOutput(t, archiver, "the archive is current")
	requireNewBase(func() { c.requireSuccess("user", "remove", "former") })
	requireNewBase(func() { c.requireSuccess("setting", "set", "memory_limit_mib=64") })
	archiver.Kill()
	requireNewBase(func() {
		c.requireSuccess("setting", "set", "memory_limit_mib=128")
		testcluster.StartCommand(t, arguments...)
	})
}
