package supervisor

import (
	"os/exec"
	"runtime"
	"sync"
	"syscall"
)

// spawnerThreadCount is the number of concurrent starts. A start blocks its thread until exec.
const spawnerThreadCount = 8

var getSpawnQueue = sync.OnceValue(func() chan<- func() { return startSpawnerThreads(spawnerThreadCount) })

// mainThreadQueue starts the gateways, and runs ExecuteSupervisor. execve ends every other thread, and with it the
// processes that the thread has started. Its caller becomes the main thread, which is therefore the parent of inherited gateways.
var mainThreadQueue = make(chan func())

// ServeMainThread never returns. A program that calls RunLocal or RunMachine must call it on its main thread.
func ServeMainThread() {
	for task := range mainThreadQueue {
		task()
	}
}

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
