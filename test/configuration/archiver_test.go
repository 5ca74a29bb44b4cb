package configuration

import (
	"errors"
	"fmt"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestArchiverStoresBasesAfterAllMachinesAreReplaced(t *testing.T) {
	c := startCluster(t)
	testcluster.StartCommand(t, c.addFile([]string{"archive", "--archive", c.getPath("archive"), "--base-interval=1s"})...)
	// The first new base may have begun earlier.
	waitForBases := func() {
		const pattern = "archive/base/00000-*"
		expectedCount := len(c.listPaths(pattern)) + 2
		testcluster.WaitUntil(t, func() error {
			if len(c.listPaths(pattern)) < expectedCount {
				return errors.New("the archiver has stored no further base")
			}
			return nil
		})
	}
	c.startMachines("m4", "m5", "m6")
	for index, name := range firstMachines {
		waitForBases()
		c.requireSuccess("member", "move", "--from", name, fmt.Sprintf("m%d=127.0.0.1", index+4))
	}
	c.killMachines(firstMachines...)
	waitForBases()
}
