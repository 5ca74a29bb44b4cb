package grant

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The service runs only after a signal or an answer, so a lost signal would block a reader forever.
func TestEveryRequestGetsALaterRound(t *testing.T) {
	const readerCount, requestCount = 4, 2000
	var rounds ReaderRounds
	var readers sync.WaitGroup
	signals := make(chan struct{}, readerCount*requestCount)
	go func() {
		for range signals {
			for rounds.BeginRound() {
				rounds.ConfirmRound(rounds.GetSentRound())
			}
		}
	}()
	for range readerCount {
		readers.Go(func() {
			for range requestCount {
				sentRound := rounds.GetSentRound()
				round, needsSignal := rounds.RequestRound()
				if assert.Greater(t, round, sentRound); needsSignal {
					signals <- struct{}{}
				}
				for rounds.GetConfirmedRound() < round {
					runtime.Gosched()
				}
			}
		})
	}
	readers.Wait()
	close(signals)
}

func TestEveryPublishedCommitPrecedesTheClose(t *testing.T) {
	for closingCommit := range uint64(200) {
		segment, done := newTestSegment(t), make(chan struct{})
		var acknowledged atomic.Uint64
		go func() {
			for commit := uint64(1); segment.Commit.RaisePosition(commit); commit++ {
				acknowledged.Store(commit)
			}
			close(done)
		}()
		for acknowledged.Load() < closingCommit {
			runtime.Gosched()
		}
		segment.Close()
		consumed := segment.Commit.GetPosition()
		<-done
		require.Equal(t, acknowledged.Load(), consumed)
	}
}
