package adminserver

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
)

// emptyConfiguration panics at any call except GetConfiguration.
type emptyConfiguration struct{ ConfigurationBackend }

func (emptyConfiguration) GetConfiguration(context.Context, ConfigurationQuery) (adminapi.ConfigurationResponse, error) {
	return adminapi.ConfigurationResponse{}, nil
}

func TestOnlyTrustedRolesStateARevisionOfTheUsers(t *testing.T) {
	const statedRevision = 9000000000000
	directory := securitytest.CreateDirectory(t, "cluster", "m1")
	for role, expected := range map[security.Role]uint64{
		security.RoleReadOnly: 0, security.RoleFeed: 0, security.RoleReadWrite: 0, security.RoleGateway: statedRevision, security.RoleAdmin: statedRevision,
	} {
		user := "user-" + role.String()
		require.NoError(t, directory.AddUser(user, role))
		secret, err := os.ReadFile(directory.GetSecretFile(user))
		require.NoError(t, err)
		h := newHandler(Options{
			Backend: &transferBackend{}, Configuration: emptyConfiguration{}, Logger: slog.New(slog.DiscardHandler),
			Security: securitytest.OpenStore(t, directory, "cluster", "m1"),
		})
		request, response := httptest.NewRequest(http.MethodGet, adminapi.ConfigurationPath+"?users=9000000000000", nil), httptest.NewRecorder()
		request.SetBasicAuth(user, strings.TrimSpace(string(secret)))
		h.serveConfiguration(response, request)
		require.Equal(t, role >= security.RoleReadWrite, response.Code == http.StatusOK, role)
		var details adminapi.NodeDetails
		h.polls.fillDetails(&details, time.Now())
		require.Equal(t, expected, details.PolledUsersRevision, role)
	}
}
