package routing

const (
	// hedgeCost is the number of answered reads that pay for one copy.
	hedgeCost = 10
	// budgetLifetime is the number of monitor intervals over which unspent budget decays. Each interval
	// also adds one copy, so the budget is a tenth of the last second's reads plus 20.
	budgetLifetime = 20
)

// hedgeID is common to all copies of one read. It is 0 for a request that has no copy.
type hedgeID uint32

// hedgeLedger limits the copies of overdue reads, and lets only one copy of each end the read.
type hedgeLedger struct {
	budget  int // in answered reads
	pending map[hedgeID]bool
	lastID  hedgeID
}

func newHedgeLedger() hedgeLedger {
	return hedgeLedger{budget: hedgeCost * budgetLifetime, pending: map[hedgeID]bool{}}
}

// updateBudget runs every MonitorInterval.
func (l *hedgeLedger) updateBudget() { l.budget += hedgeCost - l.budget/budgetLifetime }

func (l *hedgeLedger) registerRead() hedgeID {
	l.lastID = max(l.lastID+1, 1)
	l.pending[l.lastID] = true
	return l.lastID
}

// isObsolete reports whether another copy has ended the read. The host may have reused the
// payload since, so it must not see this copy again.
func (l *hedgeLedger) isObsolete(id hedgeID) bool { return id != 0 && !l.pending[id] }

// claimResult reports whether this copy ends the request, and makes all others obsolete.
func (l *hedgeLedger) claimResult(id hedgeID) bool {
	if id == 0 {
		return true
	}
	isPending := l.pending[id]
	delete(l.pending, id)
	return isPending
}

// hedgeRequests queues one copy of each read in flight on c, oldest first, as far as the budget allows.
// The reads of a silent connection cost nothing: an overloaded node keeps sending replies.
func (p *pipeline[P]) hedgeRequests(c *Connection[P]) {
	cost := hedgeCost
	if c.isSilent() {
		cost = 0
	}
	for read := range c.deferred.IterateRequests() {
		if !read.isHedged && p.hedges.budget >= cost {
			read.isHedged = true
			p.hedgeRequest(&read.request, cost)
		}
	}
	for c.hedgedCount = max(c.hedgedCount, c.answeredCount); c.hedgedCount < c.countSent() && p.hedges.budget >= cost; c.hedgedCount++ {
		p.hedgeRequest(c.inFlight.PeekAt(c.hedgedCount-c.answeredCount), cost)
	}
}

func (p *pipeline[P]) hedgeRequest(request *Request[P], cost int) {
	if request.hedgeID == 0 {
		request.hedgeID = p.hedges.registerRead()
	}
	if !p.hedges.isObsolete(request.hedgeID) {
		p.hedges.budget -= cost
		p.router.host.RecordRetry(*request)
		p.retries.Push(*request)
	}
}
