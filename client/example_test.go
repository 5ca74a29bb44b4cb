package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func Example() {
	address, stopCluster := startExampleCluster() // or run leasekv local, and use 127.0.0.1:7000
	defer stopCluster()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	store, err := client.Dial(ctx, client.Options{Addresses: []string{address}})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()
	if err := store.Set(ctx, "card:42", []byte("100")); err != nil {
		log.Fatal(err)
	}

	// The second call repeats the first one's request ID, so it changes nothing.
	for _, requestID := range []string{"swipe-1", "swipe-1", "swipe-2"} {
		decision, err := store.DebitWithID(ctx, "card:42", 60, requestID)
		switch {
		case errors.Is(err, client.ErrUnknownOutcome):
			fmt.Println(requestID, "may have been charged: repeat it later with the same ID")
		case err != nil:
			fmt.Println(requestID, "was not charged:", err)
		default:
			fmt.Println(requestID, "approved:", decision.IsApproved, "remaining:", decision.Remaining)
		}
	}
	// Output:
	// swipe-1 approved: true remaining: 40
	// swipe-1 approved: true remaining: 40
	// swipe-2 approved: false remaining: 40
}

func startExampleCluster() (address string, stop func()) {
	directory, directoryErr := os.MkdirTemp("", "leasekv-example-")
	ports, portsErr := supervisor.ReservePorts(topology.PortsPerNode)
	if err := errors.Join(directoryErr, portsErr); err != nil {
		log.Fatal(err)
	}
	binary := filepath.Join(directory, "leasekv")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../cmd/leasekv").CombinedOutput(); err != nil {
		log.Fatalf("%v: %s", err, output)
	}
	port := strconv.Itoa(ports.BasePort)
	process, err := supervisor.StartCommand(exec.Command(binary, "local", "--shards", "1", "--replicas", "1",
		"--data-dir", filepath.Join(directory, "data"), "--base-port", port))
	if err == nil {
		err = process.WaitUntilReady(context.Background())
	}
	if err != nil {
		log.Fatal(err)
	}
	return "127.0.0.1:" + port, func() {
		process.Kill()
		ports.Release()
		os.RemoveAll(directory)
	}
}
