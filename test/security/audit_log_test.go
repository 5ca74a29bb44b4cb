package security_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditLogNamesTheUsersOfCommandsAndRefusals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, reader := c.WaitForLeader(0), c.readCredentials("reader")
	c.waitForAuditRecord("commands", `user=admin address=\S+ request="POST /v1/configuration" command_line="leasekv user add reader read-only `)

	adminURL := "https://" + leader.GetAdminAddress()
	statusCode, _ := sendHTTP(t, reader, http.MethodGet, adminURL+"/v1/configuration")
	require.Equal(t, http.StatusOK, statusCode)
	sendHTTP(t, reader, http.MethodPost, adminURL+"/v1/stop%0Atime=0%20msg=audit-command%20user=forged")
	c.waitForAuditRecord("refusals", `user=reader address=\S+ request="POST /v1/stop\\ntime=0 .*needs the role admin`)
	require.NotContains(t, c.readAuditLog("refusals"), "/v1/configuration")
	require.NotContains(t, c.readAuditLog("commands"), "forged")

	port, _ := c.Topology.FindMonitorPort(leader.Machine)
	swapped := reader
	swapped.User, swapped.Secret = reader.Secret, reader.User
	sendHTTP(t, swapped, http.MethodGet, fmt.Sprintf("https://%s:%d/metrics", leader.Host, port))
	c.waitForAuditRecord("refusals", `user="" address=\S+ request="GET /metrics"`)

	c.openSession(leader, "").expectReplies(reader.Secret+"\r\nAUTH "+reader.Secret+" reader\r\nAUTH reader guess\r\nGET a", "NOAUTH", "WRONGPASS", "WRONGPASS", "NOAUTH")
	c.waitForAuditRecord("refusals", `user=reader address=\S+ request=auth .*\n.*user="" address=\S+ request=get cause="NOAUTH`)
	require.NotContains(t, c.readLogs(), reader.Secret)
}
