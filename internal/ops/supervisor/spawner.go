package supervisor

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// spawnerThreadCount is the number of concurrent starts. A start blocks its thread until exec.
const spawnerThreadCount = 8

// getSpawnQueue returns the queue of the spawner threads. The kernel sends Pdeathsig when the
// parent thread exits, not the parent process, so these threads are never released.
var getSpawnQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	for range spawnerThreadCount {
		go func() {
			runtime.LockOSThread()
			for spawn := range queue {
				spawn()
			}
		}()
	}
	return queue
})

// startProcess starts command so that the kernel kills it when this process ends. The command
// gets its own process group, so that Ctrl-C in a terminal reaches only this process.
func startProcess(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	getSpawnQueue() <- func() { result <- command.Start() }
	return <-result
}
