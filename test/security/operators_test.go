package security_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/bench/benchtest"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func TestHTTPPortsEnforceRoles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.Topology.Nodes[0]
	port, _ := c.Topology.FindMonitorPort(node.Machine)
	adminURL, monitorURL := "https://"+node.GetAdminAddress(), fmt.Sprintf("https://%s:%d", node.Host, port)
	anonymous, wrongSecret := credentials.Credentials{TLS: c.readCredentials("admin").TLS}, c.readCredentials("reader")
	wrongSecret.User = "admin"
	machine, err := c.files.GetMachineSource(c.Topology.ID, "m2")()
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error { // The supervisor reloads the users on its own schedule.
		if statusCode, body := sendHTTP(t, c.readCredentials("reader"), http.MethodGet, monitorURL+"/metrics"); statusCode != http.StatusOK {
			return errors.New(body)
		}
		return nil
	})
	senders := map[security.Role][]credentials.Credentials{
		security.RoleNone: {anonymous, wrongSecret}, security.RoleReadOnly: {c.readCredentials("reader"), machine},
		security.RoleReadWrite: {c.readCredentials("writer")}, security.RoleAdmin: {c.readCredentials("admin")},
	}
	// A command that passes the check of the role fails the next one, because it names no target node.
	const noTarget = http.StatusMisdirectedRequest
	for _, test := range []struct {
		method, url string
		role        security.Role
		statusCode  int
	}{
		{"GET", monitorURL + "/livez", security.RoleNone, http.StatusOK},
		{"GET", monitorURL + "/metrics", security.RoleReadOnly, http.StatusOK},
		{"GET", monitorURL + "/", security.RoleReadOnly, http.StatusOK},
		{"GET", adminURL + "/v1/status", security.RoleReadOnly, http.StatusOK},
		{"GET", adminURL + "/v1/members", security.RoleReadOnly, http.StatusOK},
		{"GET", adminURL + "/v1/faults", security.RoleAdmin, http.StatusOK},
		{"GET", adminURL + "/debug/pprof/heap", security.RoleAdmin, http.StatusOK},
		{"GET", adminURL + "/v1/unlisted", security.RoleAdmin, http.StatusNotFound},
		{"POST", adminURL + "/v1/members", security.RoleAdmin, noTarget},
		{"POST", adminURL + "/v1/backup/export", security.RoleAdmin, noTarget},
		{"POST", adminURL + "/v1/backup/feed", security.RoleAdmin, noTarget},
	} {
		for role, list := range senders {
			expected := test.statusCode
			if role < test.role {
				expected = map[bool]int{true: http.StatusUnauthorized, false: http.StatusForbidden}[role == security.RoleNone]
			}
			for _, sender := range list {
				if sender.TLS == machine.TLS && test.method == "POST" && test.url == adminURL+"/v1/members" {
					expected = test.statusCode // A supervisor runs the reconciler. machine is the last of its list.
				}
				if actual, body := sendHTTP(t, sender, test.method, test.url); actual != expected {
					t.Errorf("%s %s with role %v: expected status %d, actual %d: %.100s", test.method, test.url, role, expected, actual, body)
				}
			}
		}
	}
	node.Machine = "m2"
	_, err = c.Admin.GetStatus(t.Context(), node)
	assert.ErrorContains(t, err, `belongs to machine "m1", expected "m2"`)
}

func TestRotationFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	ctx := testcluster.NewContext(t)
	var finishFunctions []func()
	for index, driver := range []bench.Driver{bench.DriverLoop, bench.DriverClient} {
		options := bench.NewDefaultOptions()
		options.Addresses, options.Driver, options.KeyPrefix = c.GetAddresses(), driver, "load"+strconv.Itoa(index)+":"
		options.KeyCount, options.ReadRate, options.WriteRate = 500, 2000, 200
		// The application receives a new secret only after the nodes have loaded it.
		options.GetCredentials = credentials.NewFileSource(c.files.GetAuthorityFile(), "writer", c.deploySecret("writer"))
		finishFunctions = append(finishFunctions, benchtest.StartLoad(ctx, t, options))
	}
	node := c.Topology.Nodes[0]
	before, err := c.Admin.GetSecurityStatus(ctx, node)
	require.NoError(t, err)
	c.changeFiles("certs", "add-authority")
	c.changeFiles("certs", "--renew")
	c.changeFiles("certs", "remove-old-authorities")
	c.changeFiles("user", "rotate", "writer")
	c.deploySecret("writer")
	c.changeFiles("user", "revoke-previous", "writer")
	c.runCommand("restart", "m1")
	after, err := c.Admin.GetSecurityStatus(ctx, node)
	if err != nil || after.Certificate == before.Certificate || after.Authorities == before.Authorities || after.Users == before.Users {
		t.Errorf("expected every digest of %+v to change, actual %+v and %v", before, after, err)
	}

	require.NoError(t, os.WriteFile(c.files.GetMachineFile(node.Machine), []byte("damaged"), 0o600))
	testcluster.WaitUntil(t, func() error {
		if output, err := c.tryCommand("certs", "status"); err == nil || !strings.Contains(output, "failed to find any PEM data") {
			return errors.New(output)
		}
		return nil
	})
	c.openSession(node, "reader").expectReplies("PING", "PONG")
	for _, finish := range finishFunctions {
		finish()
	}
}

// deploySecret copies the secret of user to the file of an application, and returns that path.
func (c *securedCluster) deploySecret(user string) string {
	path := filepath.Join(string(c.Directory), "application.secret")
	require.NoError(c.t, os.WriteFile(path+".new", []byte(c.readCredentials(user).Secret), 0o600))
	require.NoError(c.t, os.Rename(path+".new", path))
	return path
}

func TestOperatorCommandsWork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.openSession(c.WaitForLeader(0), "writer").expectReplies("SET key value", "OK")
	c.runCommand("status")
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.runCommand("backup", "--output", backupDirectory)
	restored := &securedCluster{Cluster: testcluster.Start(t, testcluster.Options{UsesTLS: true}), t: t}
	restored.files = adminapi.GetSecurityDirectory(restored.Topology)
	restored.runCommand("restore", "--input", backupDirectory)
	restored.openSession(restored.WaitForLeader(0), "admin").expectReplies("GET key", "value")
	for _, driver := range []string{"loop", "client"} {
		output, err := testcluster.RunCommand(t, "bench", "--address", c.GetAddresses()[0], "--security-dir", string(c.files), "--driver", driver,
			"--keys", "100", "--read-rate", "500", "--write-rate", "50", "--threads", "1", "--warm-up", "0", "--duration", "200ms")
		if err != nil {
			t.Errorf("bench with driver %s: %v\n%s", driver, err, output)
		}
	}
	require.NoError(t, c.Process.Stop())
	c.Reopen()
	c.openSession(c.WaitForLeader(0), "reader").expectReplies("GET key", "value")
}

func TestCommandsWithInsufficientRoleFailWithoutRetrying(t *testing.T) {
	c := startCluster(t, 1)
	t.Setenv(security.UserVariable, "writer")
	c.runCommand("status")
	for _, arguments := range [][]string{{"drain", "m1"}, {"transfer", "--shard", "0"}, {"backup", "--output", filepath.Join(t.TempDir(), "backup")}} {
		const expected = "access denied: this request needs the role admin"
		if actual, err := c.tryCommand(arguments...); err == nil || !strings.Contains(actual, expected) || strings.Contains(actual, "signal") {
			t.Errorf("leasekv %q: expected %q, actual %v and:\n%s", arguments, expected, err, actual)
		}
	}
}

// Each machine has a directory of its own, without the authority's key or any secret.
func TestMachinesRunWithOnlyTheirOwnFiles(t *testing.T) {
	t.Parallel()
	runCommand := func(arguments ...string) string {
		t.Helper()
		output, err := testcluster.RunCommand(t, arguments...)
		if err != nil {
			t.Fatalf("leasekv %q: %v\n%s", arguments, err, output)
		}
		return output
	}
	basePort := testcluster.ReservePorts(t, 12)
	content := runCommand("config", "--tls", "--shards", "1", "--replicas", "3", "--profile", "fast", "--base-port", strconv.Itoa(basePort), "127.0.0.1", "127.0.0.1", "127.0.0.1")
	clusterFile := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(clusterFile, []byte(content), 0o600))
	runCommand("certs", "--config", clusterFile)
	cluster, err := topology.LoadCluster(clusterFile)
	require.NoError(t, err)
	files := adminapi.GetSecurityDirectory(cluster)
	startMachine := func(name string, arguments ...string) {
		directory := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(directory, "security"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.toml"), []byte(content), 0o600))
		for _, path := range []string{files.GetAuthorityFile(), files.GetUsersFile(), files.GetMachineFile(name)} {
			require.NoError(t, os.Link(path, filepath.Join(directory, "security", filepath.Base(path))))
		}
		arguments = append([]string{"machine", "--config", filepath.Join(directory, "cluster.toml"), "--name", name, "--data-dir", directory}, arguments...)
		require.NoError(t, testcluster.StartCommand(t, arguments...).WaitUntilReady(testcluster.NewContext(t)))
	}
	for _, name := range cluster.GetMachineNames() {
		startMachine(name)
	}
	runCommand("init", "--config", clusterFile)
	runCommand("certs", "--config", clusterFile, "--validity", time.Hour.String(), "m4=127.0.0.1")
	startMachine("m4", "--join")
	runCommand("member", "move", "--config", clusterFile, "--from", "m2", "m4=127.0.0.1")
	if actual := runCommand("certs", "status", "--config", clusterFile); !strings.Contains(actual, "m4 ") || strings.Contains(actual, "m2 ") {
		t.Errorf("expected machine m4 in place of m2, actual:\n%s", actual)
	}
}
