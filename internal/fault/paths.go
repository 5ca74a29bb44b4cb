package fault

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// The files of this package are beside the node's data directory, not inside it, so that
// wiping or restoring that directory changes neither the faults nor the record.

func getSettingsPath(dataDirectory string) string { return getSiblingPath(dataDirectory, ".faults") }

func getRecordPath(dataDirectory string) string { return getSiblingPath(dataDirectory, ".served") }

func getSiblingPath(dataDirectory, suffix string) string {
	if absolute, err := filepath.Abs(dataDirectory); err == nil {
		dataDirectory = absolute
	}
	return dataDirectory + suffix
}

// RemoveState deletes the stored settings and the serving intervals of the node with the given
// data directory. A supervisor calls it before it first starts the node.
func RemoveState(dataDirectory string) error {
	for _, path := range []string{getSettingsPath(dataDirectory), getRecordPath(dataDirectory)} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
