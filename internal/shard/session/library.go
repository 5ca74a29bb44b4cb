package session

// Library describes how the client's library handles a refusal. The zero value suits an unknown library.
type Library struct {
	// ResendsSeparately is true if the library routes each request anew after MOVED, and resends none after TRYAGAIN.
	ResendsSeparately bool
	// SplitsAtClose is true if, after a close inside a pipeline, the library resends its redirected and its
	// unanswered requests concurrently. After a malformed reply it resends only the redirected ones.
	SplitsAtClose bool
	// SplitsAtTimeout is true if it does the same after its read timeout. It requires SplitsAtClose.
	SplitsAtTimeout bool
	// SplitsAtSelfRedirect is true if a MOVED that names the replying node, or the node that first got the request, makes
	// the library replace that connection, even while it assigns the redirected requests of another pipeline to it.
	// After TRYAGAIN it resends reads, and the writes that the program has marked as retryable.
	SplitsAtSelfRedirect bool
	// SharesConnectionAtRetry is true if the library can give one connection to two threads when it resends a request
	// to the same node, as it does after TRYAGAIN. It gets UNCERTAIN, which only the application retries, because
	// after CLUSTERDOWN it repeats other writes (journal/bugs/redis-py-threads-swap-replies.md).
	SharesConnectionAtRetry bool
	// ResumesWrites is true if the library spends an attempt on each connection that is closed or refuses writes, and
	// never resends a pipeline as a whole, so that a lasting refusal would preserve no order.
	ResumesWrites bool
	// ResendsUncertainWrites is true if the library resends a write after UNCERTAIN. Its connection then writes in one
	// term only, because a write of a later term could commit although the uncertain one before it was dropped.
	ResendsUncertainWrites bool
	// ResendsLostPipelines is true if the library resends writes whose replies were lost, and expects them to keep their order. Nothing
	// remembers an OOM, so its connection executes no write behind one.
	ResendsLostPipelines bool
	// RefreshesMapLate is true if the library keeps sending to a node for up to 1 s after its MOVED, and fails
	// those writes if the node has exited.
	RefreshesMapLate bool
	// KeepsFormerMasters is true if the library can list a former master beside its successor, and add up their key counts.
	KeepsFormerMasters bool
	// DemotesMasterLate is true if it does so only from a MOVED until it has reloaded its slot map, and then sends READONLY.
	DemotesMasterLate bool
	// RoutesMultiSeparately is true if the library can send MULTI to another node than the commands of that transaction.
	RoutesMultiSeparately bool
	// StopsReadingAtRefusedMulti is true if it can reuse the connection without having read the replies behind that error.
	StopsReadingAtRefusedMulti bool
	// IgnoresLastWatchRedirect is true if the library skips a transaction and reports success when the last attempt of its WATCH
	// gets MOVED. Redirects must then form no cycle, and refusals use up no attempt (journal/bugs/go-redis-watch-skips-transaction.md).
	IgnoresLastWatchRedirect bool
}

func (l Library) acceptsSelfRedirect() bool {
	return !l.SplitsAtSelfRedirect && !l.SharesConnectionAtRetry
}

// GetLibrary returns the argument of the last SetLibrary.
func (s *Session) GetLibrary() Library { return s.library }

// SetLibrary has no effect after a refusal, because that must end by the rule under which it began.
func (s *Session) SetLibrary(library Library) {
	if !s.refusal.isActive {
		s.setLateRefresh(library.RefreshesMapLate)
		s.library = library
	}
}

func (s *Session) setLateRefresh(isLate bool) {
	if s.library.RefreshesMapLate {
		s.group.lateRefreshCount--
	}
	if s.library.RefreshesMapLate = isLate; isLate {
		s.group.lateRefreshCount++
	}
}

// HasLateRefreshClient reports whether an open session has Library.RefreshesMapLate.
func (g *Group) HasLateRefreshClient() bool { return g.lateRefreshCount > 0 }

// MayCountFormerMaster reports whether the client could take a follower's key count for that of another shard.
// After READONLY, it may be asking a follower on purpose.
func (s *Session) MayCountFormerMaster() bool {
	return s.library.KeepsFormerMasters && !s.acceptsFollower
}

// IsDemotionPending reports whether the client may still list this node as a master beside the target of its MOVED.
func (s *Session) IsDemotionPending() bool {
	return s.library.DemotesMasterLate && s.isRedirectedSinceRoleChange && !s.acceptsFollower
}

// MayBypassTransaction reports whether the client could have another node execute the commands behind an accepted MULTI.
func (s *Session) MayBypassTransaction() bool { return s.library.RoutesMultiSeparately }

// MayLeaveRepliesUnread reports whether a refusal of MULTI must close the connection.
func (s *Session) MayLeaveRepliesUnread() bool { return s.library.StopsReadingAtRefusedMulti }

// MarkReadsIndependent declares that no write will depend on earlier reads, so that refused reads alone close no connection.
func (s *Session) MarkReadsIndependent() { s.hasIndependentReads = true }

// MayCloseReorder reports whether a plain close could make the client reorder a redirected pipeline.
func (s *Session) MayCloseReorder() bool {
	return s.library.SplitsAtClose && s.isRedirectedAway() && (s.hasPipelinedWrites || s.hasRefusedOnlyReads())
}

// IsInputIdle reports whether the client appears to have sent all of its pipeline.
func (s *Session) IsInputIdle() bool { return !s.isPipelineArriving() }
