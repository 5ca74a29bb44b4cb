package clustersim

import (
	"context"
	"net"
	"path"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

const restrictedUser = "restricted"

// accessPrefixes start the keys that restrictedUser may first use. The run withdraws them from the end, and then removes the user.
var accessPrefixes = []string{"access-a:", "access-b:", "access-c:"}

// access is the state of restrictedUser.
type access struct {
	// withdrawnCount is the number of accessPrefixes whose withdrawal a command has attempted.
	withdrawnCount int
	isChangingUser bool
	// withdrawalTimes holds the time from which a prefix must be refused: the end of a command that has succeeded.
	withdrawalTimes map[string]time.Duration
}

func formatRules(prefixes []string) (arguments []string) {
	for _, prefix := range prefixes {
		arguments = append(arguments, "--allow", "get,set="+prefix)
	}
	return arguments
}

func (r *run) createUsers() {
	if r.settings.UsesTLS {
		r.withdrawalTimes = map[string]time.Duration{staticPrefix: 0}
		r.requireCommand(append([]string{"user", "add", restrictedUser, "read-write", "--config", clusterFile}, formatRules(accessPrefixes)...)...)
	}
}

// changeUser withdraws one more prefix.
func (r *run) changeUser() bool {
	if r.withdrawnCount == len(accessPrefixes) || r.isChangingUser {
		return false
	}
	r.isChangingUser = true
	defer func() { r.isChangingUser = false }()
	r.withdrawnCount++
	keptCount, arguments := len(accessPrefixes)-r.withdrawnCount, []string{"user", "remove", restrictedUser}
	if keptCount > 0 {
		arguments = append([]string{"user", "set-rules", restrictedUser}, formatRules(accessPrefixes[:keptCount])...)
	}
	if _, isSuccess := r.executeCommand(append(arguments, "--config", clusterFile)...); !isSuccess {
		return false
	}
	for _, prefix := range accessPrefixes[keptCount:] {
		if _, isWithdrawn := r.withdrawalTimes[prefix]; !isWithdrawn {
			r.withdrawalTimes[prefix] = simkernel.GetTime()
		}
	}
	return true
}

// startAccessProbes keeps a connection of restrictedUser to each gateway, and to one node of each machine.
func (r *run) startAccessProbes() {
	if !r.settings.UsesTLS {
		return
	}
	directory := r.cluster.ResolveSecurityDirectory()
	dial := respconn.NewSecureDialer(respconn.DialTCP, credentials.NewFileSource(path.Join(directory, "ca.pem"), restrictedUser, path.Join(directory, restrictedUser+".secret")))
	dialWithBackoff := func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(r.random.drawInterval(10 * r.settings.RequestInterval)) // A handshake is the most expensive part of a run.
		return dial(ctx, address)
	}
	for _, m := range r.machines {
		for _, address := range []string{r.getGatewayAddress(m), drawElement(r.random, r.cluster.Nodes...).GetClientAddress()} {
			connection := &respconn.Conn{Address: address, Dial: dialWithBackoff}
			r.startWorker(func() { r.repeatRequest(4*r.settings.RequestInterval, func() { r.probeAccess(connection) }) })
		}
	}
}

func (r *run) probeAccess(connection *respconn.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), r.settings.FaultDuration/2)
	defer cancel()
	if connection.Connect(ctx) != nil {
		return
	}
	prefix, startTime := drawElement(r.random, append([]string{staticPrefix}, accessPrefixes...)...), simkernel.GetTime()
	key := prefix + r.getHashTag(r.random.IntN(r.settings.ShardCount))
	command := drawElement(r.random, []string{"GET", key}, []string{"SET", key, "1"})
	reply, err := connection.Execute(ctx, command...)
	if err != nil || reply.Kind == resp.KindError {
		r.countPath("access/refused")
		return
	}
	r.countPath("access/granted")
	if withdrawalTime, isWithdrawn := r.withdrawalTimes[prefix]; isWithdrawn && withdrawalTime < startTime {
		r.failCheck(CheckAccess, "%s has executed %q, sent at %v, for a user who has lacked that right since %v", connection.Address, command, startTime, withdrawalTime)
	}
}
