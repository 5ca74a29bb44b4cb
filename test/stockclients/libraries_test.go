// Package stockclients runs the client configurations of examples/clients against real clusters.
package stockclients

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/examples/clients"
)

const (
	nodeDirectory   = "../../examples/clients/node"
	pythonDirectory = "../../examples/clients/python"
)

type store interface {
	Get(ctx context.Context, key string) (string, error)
	Debit(ctx context.Context, key string, amount int64, requestID string) (clients.Decision, error)
	Close() error
}

type library struct {
	name string
	// probe is a command that fails if the runtime or the library is absent. It is empty for Go.
	probe       []string
	installHint string
	openPinned  func(t *testing.T, incarnation string, addresses []string) store
}

func listLibraries() []library {
	python := cmp.Or(os.Getenv("LEASEKV_TEST_PYTHON"), "python3")
	return []library{
		{name: "go-redis", openPinned: func(_ *testing.T, incarnation string, addresses []string) store {
			return clients.NewGoRedisStore(addresses).PinIncarnation(incarnation)
		}},
		{name: "rueidis", openPinned: func(t *testing.T, incarnation string, addresses []string) store {
			opened, err := clients.NewRueidisStore(addresses)
			require.NoError(t, err)
			return opened.PinIncarnation(incarnation)
		}},
		newNodeLibrary("ioredis"),
		newNodeLibrary("node-redis"),
		{
			name: "redis-py", probe: []string{python, "-B", pythonDirectory + "/limit_store.py"},
			installHint: "install redis-py 7.4 or later for python3, or for the interpreter in LEASEKV_TEST_PYTHON",
			openPinned:  newProcessOpener(python, "-B", "testdata/driver.py", pythonDirectory+"/limit_store.py"),
		},
	}
}

func newNodeLibrary(name string) library {
	module := nodeDirectory + "/" + name + ".js"
	return library{
		name: name, probe: []string{"node", module},
		installHint: "install Node.js 20 and run npm ci in examples/clients/node",
		openPinned:  newProcessOpener("node", "testdata/driver.mjs", module),
	}
}

func newProcessOpener(program string, arguments ...string) func(*testing.T, string, []string) store {
	return func(t *testing.T, incarnation string, addresses []string) store {
		return startProcessStore(t, program, slices.Concat(arguments, []string{incarnation}, addresses)...)
	}
}

func (l library) openStore(t *testing.T, addresses []string) store {
	return l.openPinned(t, "", addresses)
}

// findInstalledLibraries reports each absent library as a skipped subtest, or as a failed one if CI=true.
func findInstalledLibraries(t *testing.T) (installed []library) {
	for _, candidate := range listLibraries() {
		var output []byte
		var err error
		if candidate.probe != nil {
			output, err = exec.Command(candidate.probe[0], candidate.probe[1:]...).CombinedOutput()
		}
		if err == nil {
			installed = append(installed, candidate)
			continue
		}
		t.Run(candidate.name, func(t *testing.T) {
			if os.Getenv("CI") == "true" {
				t.Fatalf("%s is required when CI=true: %s: %v\n%s", candidate.name, candidate.installHint, err, output)
			}
			t.Skipf("%s: %v", candidate.installHint, err)
		})
	}
	return installed
}
