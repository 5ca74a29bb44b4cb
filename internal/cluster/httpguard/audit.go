package httpguard

import (
	"net/http"
	"net/url"

	"github.com/bellhaven-pay/leasekv/internal/cluster/auditlog"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

// recordRequest records a refusal, or an accepted request that needs security.RoleAdmin.
func (g *Guard) recordRequest(request *http.Request, required security.Role, refusal error) {
	if refusal == nil && required != security.RoleAdmin {
		return
	}
	user, _, _ := request.BasicAuth()
	record := auditlog.Request{User: g.store.GetState().Users.FilterName(user), Address: request.RemoteAddr, Name: request.Method + " " + request.URL.Path}
	if g.isFromOperator(request) {
		record.User = security.OperatorName
	}
	record.CommandLine, _ = url.QueryUnescape(request.Header.Get(auditlog.CommandHeader)) // An invalid one is omitted.
	if refusal == nil {
		g.auditLog.RecordCommand(record)
	} else {
		g.auditLog.RecordRefusal(record, refusal.Error())
	}
}
