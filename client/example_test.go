package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/launcher"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func Example() {
	address, stopCluster := startExampleCluster() // or run leasekv local, and use 127.0.0.1:7000
	defer stopCluster()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()

	// In production, set Incarnation to that of the cluster file instead.
	store, err := client.Dial(ctx, client.Options{Addresses: []string{address}, AllowAnyIncarnation: true})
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
	directory, err := os.MkdirTemp("", "leasekv-example-")
	if err != nil {
		log.Fatal(err)
	}
	binary := filepath.Join(directory, "leasekv")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../cmd/leasekv").CombinedOutput(); err != nil {
		log.Fatalf("%v: %s", err, output)
	}
	cluster, err := launcher.LaunchCluster(context.Background(), launcher.Options{
		Executable: binary, Directory: supervisor.Directory(filepath.Join(directory, "data")), ShardCount: 1, ReplicaCount: 1, DisableFaults: true,
	})
	if err != nil {
		log.Fatal(err)
	}
	return cluster.GetAddresses()[0], func() {
		cluster.Close()
		os.RemoveAll(directory)
	}
}
