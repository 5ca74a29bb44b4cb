package supervisor

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
)

// ErrReload, as the cause that ends the context of RunMachine, leaves the gateway running for ExecuteSupervisor.
var ErrReload = errors.New("the supervisor is reloading")

// childrenVariable lists the processes that a supervisor has inherited from the one that executed it.
const childrenVariable = "LEASEKV_INHERITED_CHILDREN"

// ExecuteSupervisor replaces this program by executable, with the same arguments, and returns only if that fails.
// The gateway of the new program then takes over from the present one.
func ExecuteSupervisor(executable string) error {
	// execve ends every other thread, and with it the processes that the thread has started.
	result := make(chan error)
	getGatewayQueue() <- func() { result <- syscall.Exec(executable, os.Args, os.Environ()) }
	return fmt.Errorf("execute %s: %w", executable, <-result)
}

func passChild(processID int) {
	_ = os.Setenv(childrenVariable, fmt.Sprint(os.Getenv(childrenVariable), " ", processID)) // The name is valid.
}

// reapInheritedChildren keeps the processes of passChild from becoming zombies.
func reapInheritedChildren() {
	for field := range strings.FieldsSeq(os.Getenv(childrenVariable)) {
		if processID, err := strconv.Atoi(field); err == nil && processID > 0 {
			process, _ := os.FindProcess(processID) // It always succeeds on Unix.
			go func() { _, _ = process.Wait() }()
		}
	}
	_ = os.Unsetenv(childrenVariable)
}
