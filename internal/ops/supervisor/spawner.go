package supervisor

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// spawnerThreadCount is the number of concurrent starts. A start blocks its thread until exec.
const spawnerThreadCount = 8

// getSpawnQueue and getGatewayQueue return the queues of the spawner threads. ExecuteSupervisor needs the gateways on one thread.
var (
	getSpawnQueue   = sync.OnceValue(func() chan<- func() { return startSpawnerThreads(spawnerThreadCount) })
	getGatewayQueue = sync.OnceValue(func() chan<- func() { return startSpawnerThreads(1) })
)

// startSpawnerThreads never releases the threads, because the kernel sends Pdeathsig when the parent thread exits, not the parent process.
func startSpawnerThreads(count int) chan<- func() {
	queue := make(chan func())
	for range count {
		go func() {
			runtime.LockOSThread()
			for spawn := range queue {
				spawn()
			}
		}()
	}
	return queue
}

// startProcess starts command so that the kernel kills it when this process ends. The command
// gets its own process group, so that Ctrl-C in a terminal reaches only this process.
func startProcess(command *exec.Cmd) error { return startOnThread(getSpawnQueue(), command) }

func startOnThread(queue chan<- func(), command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	result := make(chan error)
	queue <- func() { result <- command.Start() }
	return <-result
}
