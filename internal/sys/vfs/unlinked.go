package vfs

import (
	"errors"
	"fmt"
	"os"
)

// CreateUnlinkedFile returns a temporary file in directory that does not outlast a killed process.
func CreateUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "leasekv-archive-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// GetDescriptorPath returns a path that opens file again while it is open, even if it is unlinked.
func GetDescriptorPath(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }
