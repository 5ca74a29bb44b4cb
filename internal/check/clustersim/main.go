// Package clustersim runs a whole cluster under seeded faults, and checks its promises. The supervisors, nodes,
// gateways, commands and clients are the real ones, as processes of package simkernel. See docs/testing/cluster-simulator.md.
package clustersim

import (
	"encoding/json"
	"flag"
	"os"
	"strings"
)

// RunMain is the main function of the program of package simbuild. It runs one seed, and prints a sim.Result as JSON.
// program is the main function of leasekv.
func RunMain(program func()) {
	seed := flag.Uint64("seed", 1, "seed of the run")
	isTraced := flag.Bool("trace", false, "print the faults, the requests and the output of all processes on standard error")
	focus := flag.String("focus", "", "names of faults and commands to make frequent, separated by spaces")
	flag.Parse()
	if json.NewEncoder(os.Stdout).Encode(runSeed(*seed, strings.Fields(*focus), program, *isTraced)) != nil {
		os.Exit(1)
	}
}
