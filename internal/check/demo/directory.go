package demo

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// removalScript waits for the end of its input. The second attempt covers nodes that were still
// creating files while the kernel killed them.
const removalScript = `read -r line; rm -rf -- "$1" 2>/dev/null || { sleep 2; rm -rf -- "$1"; }`

// createTemporaryDirectory returns a directory that is deleted by remove or, failing that, when this
// process ends, even by SIGKILL: a shell in another session waits for a pipe from this process to close.
func createTemporaryDirectory() (path string, remove func() error, err error) {
	if path, err = os.MkdirTemp("", "leasekv-demo-"); err != nil {
		return "", nil, err
	}
	shell := exec.Command("/bin/sh", "-c", removalScript, "leasekv-demo-cleanup", path)
	shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := shell.StdinPipe()
	if err == nil {
		err = shell.Start()
	}
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("start the cleanup process: %w", err), os.Remove(path))
	}
	return path, func() error {
		if err := errors.Join(pipe.Close(), shell.Wait()); err != nil {
			return fmt.Errorf("delete %s: %w", path, err)
		}
		return nil
	}, nil
}
