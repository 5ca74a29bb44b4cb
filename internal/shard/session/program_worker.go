package session

import "slices"

// Programs get the background worker in the order of their first request for it, and keep that position for their later runs.
// One that waits for the worker reserves no slot, so no write waits for an unrelated program.

// workerRequest is an element of programSchedule.workerQueue.
type workerRequest struct {
	session *Session
	run     *programRun
}

// removeIfFinished reports whether the program has been proposed or answered. The caller must then remove r.
func (r workerRequest) removeIfFinished() bool {
	s := r.session
	r.run.isInWorkerQueue = !s.isClosed && s.nextWrite != nil && s.nextWrite.program == r.run
	return !r.run.isInWorkerQueue
}

// isReady is false while the program waits for anything but the worker and the unapplied writes of its keys.
func (r workerRequest) isReady() bool {
	s := r.session
	return r.run.isReadyForWorker && !s.isClosed && s.nextWrite != nil && s.nextWrite.program == r.run &&
		!s.connection.IsOutputFull() && s.group.mayWriteSlot(s.nextWrite) && !s.isBehindReservation()
}

// requestWorker returns nil if run, the next write, may start in the background now, and otherwise errBlocked.
func (s *Session) requestWorker(run *programRun) error {
	programs := &s.group.programs
	if run.isReadyForWorker = true; !run.isInWorkerQueue {
		run.isInWorkerQueue, programs.workerQueue = true, append(programs.workerQueue, workerRequest{s, run})
	}
	for len(programs.workerQueue) > 0 && programs.workerQueue[0].removeIfFinished() {
		programs.workerQueue[0], programs.workerQueue = workerRequest{}, programs.workerQueue[1:]
	}
	if !programs.isWorkerBusy {
		if index := slices.IndexFunc(programs.workerQueue, workerRequest.isReady); index < 0 || programs.workerQueue[index].run == run {
			return nil
		}
	}
	s.releaseSlot()
	return s.blockNextWrite()
}

func (p *programSchedule) releaseWorker() {
	p.isWorkerBusy, p.workerQueue = false, slices.DeleteFunc(p.workerQueue, workerRequest.removeIfFinished)
	p.wakeBlocked()
}
