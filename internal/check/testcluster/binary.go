package testcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

var getBinaryOnce = sync.OnceValues(buildBinary)

// GetBinary returns the path of a leasekv binary built from this checkout, or the value of the
// environment variable LEASEKV_TEST_BINARY. Under go test -race the binary has the race detector too,
// and its reports fail the test.
func GetBinary(t testing.TB) string {
	t.Helper()
	if hasRaceDetector() {
		failOnRaceReports(t)
	}
	if path := os.Getenv("LEASEKV_TEST_BINARY"); path != "" {
		return path
	}
	path, err := getBinaryOnce()
	if err != nil {
		t.Fatalf("build leasekv: %v", err)
	}
	return path
}

// buildBinary builds bin/test/leasekv. Test packages run concurrently and share that file, so
// the build holds a lock; go build leaves the file alone if it is up to date.
func buildBinary() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	lock, err := os.Open(filepath.Join(root, "cmd"))
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(root, "bin", "test", "leasekv")
	if hasRaceDetector() {
		path = filepath.Join(root, "bin", "test", "race", "leasekv")
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-race="+strconv.FormatBool(hasRaceDetector()), "-o", path, "./cmd/leasekv")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return path, errors.Join(listSources(filepath.Join(root, "cmd")), listSources(filepath.Join(root, "internal")))
}

// listSources opens every directory under root. go test records the entries of each directory that
// a test opens, and so does not reuse a cached result after the sources of the binary have changed.
func listSources(root string) error {
	return filepath.WalkDir(root, func(_ string, _ fs.DirEntry, err error) error { return err })
}
