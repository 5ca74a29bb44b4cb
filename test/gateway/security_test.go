package gateway_test

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func TestUsersAndRolesApplyAsOnNodes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1, UsesTLS: true})
	files, machine := adminapi.GetSecurityDirectory(cluster.Topology), cluster.Topology.Machines[0].Name
	testcluster.RequireSuccess(t, "user", "add", "reader", "read-only", "--data-dir", string(cluster.Directory))
	readLogin := func(user string) credentials.Credentials {
		login, err := credentials.NewFileSource(files.GetAuthorityFile(), user, files.GetSecretFile(user))()
		require.NoError(t, err)
		return login
	}
	admin, reader := readLogin("admin"), readLogin("reader")
	dialTLS := func(address string, protocols ...string) *connection {
		c, config := dialServer(t, address), admin.ConfigureTLS(address)
		config.NextProtos = protocols
		c.Conn = tls.Client(c.Conn, config)
		return c
	}
	var readers []*connection
	for _, started := range []gateway{
		runGateway(t, "--config", cluster.Directory.GetClusterFile(), "--machine", machine),
		startGateway(t, cluster, "--security-dir", string(files), "--certificate", files.GetMachineFile(machine)),
	} {
		dialServer(t, started.address).runScript("PING => ERR this port requires TLS")
		dialTLS(started.address).runScript(`
			GET a => NOAUTH...
			AUTH admin ` + reader.Secret + ` => WRONGPASS...
			AUTH admin ` + admin.Secret + ` => OK
			SET a 1 => OK
			SET b 2 => OK`)
		readers = append(readers, dialTLS(started.address))
		readers[len(readers)-1].runScript(`
			AUTH reader ` + reader.Secret + ` => OK
			SET a 2 => NOPERM...
			FCALL debit 1 a 1 id => NOPERM...
			MGET a b => [1 2]`)
	}
	// TLS connections keep their requests, users and roles through replacements.
	arguments := []string{"--config", cluster.Directory.GetClusterFile(), "--machine", machine}
	first := runGateway(t, arguments...)
	var admins []*connection
	dialAdmin := func() *connection {
		admins = append(admins, dialTLS(first.address))
		admins[len(admins)-1].runScript("AUTH admin " + admin.Secret + " => OK")
		return admins[len(admins)-1]
	}
	load, transaction, relayedReader := startWorkload(t, true, dialAdmin), dialAdmin(), dialTLS(first.address)
	relayedReader.runScript("AUTH reader " + reader.Secret + " => OK")
	slotMap, largeValue := relayedReader.executeCommand("CLUSTER SLOTS"), strings.Repeat("x", 1<<20)
	for range 2 {
		transaction.runScript("MULTI => OK\nSET large " + largeValue + " => QUEUED")
		successor := runGateway(t, append(arguments, "--listen", first.address, "--replace")...)
		testcluster.WaitForOutput(t, successor.Process, fmt.Sprint("adopted_connections=", len(admins)+1))
		transaction.runScript("EXEC => [OK]\nGET large => " + largeValue)
		relayedReader.runScript("GET a => 1\nSET a 2 => NOPERM...\nCLUSTER SLOTS => " + slotMap)
		load.waitForProgress()
	}
	load.stopWorkers()
	for _, c := range admins {
		c.Close()
	}

	dialTLS(cluster.GetAddresses()[0], "leasekv-gateway").runScript("GET a => closed: ...")
	testcluster.RequireSuccess(t, "user", "remove", "reader", "--data-dir", string(cluster.Directory))
	for _, c := range append(readers, relayedReader) {
		require.Regexp(t, "^closed: .*EOF", c.readReply())
	}
	require.NoError(t, first.WaitForExit(testcluster.NewContext(t)))
}
