package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// The files of this package are beside the node's data directory, not inside it, so that
// wiping or restoring that directory changes neither the faults nor the record.

func getSettingsPath(dataDirectory string) string { return getSiblingPath(dataDirectory, ".faults") }

func getRecordPath(dataDirectory string) string { return getSiblingPath(dataDirectory, ".served") }

func getSharedRecordPath(dataDirectory string) string {
	return getSiblingPath(dataDirectory, ".shared.served")
}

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

// storeSettings needs no sync, because the settings have to outlive only the process.
func storeSettings(dataDirectory string, settings faultapi.Settings) error {
	// A disk failure ends the process, so a stored one would end every later process too.
	settings.Disk.IsFailing = false
	data, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	path := getSettingsPath(dataDirectory)
	if err := os.WriteFile(path+".tmp", data, 0o644); err != nil {
		return fmt.Errorf("store fault settings: %w", err)
	}
	return os.Rename(path+".tmp", path)
}

func loadSettings(dataDirectory string) (faultapi.Settings, error) {
	var settings faultapi.Settings
	path := getSettingsPath(dataDirectory)
	data, err := os.ReadFile(path)
	// A power loss can leave the unsynced file empty.
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(data) == 0) {
		return settings, nil
	}
	if err != nil {
		return settings, err
	}
	if err = json.Unmarshal(data, &settings); err == nil {
		err = settings.Validate()
	}
	if err != nil {
		return faultapi.Settings{}, fmt.Errorf("fault settings %s: %w", path, err)
	}
	return settings, nil
}
