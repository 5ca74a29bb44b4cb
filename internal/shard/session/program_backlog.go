package session

import "errors"

// A gateway sends the programs of all its clients on one connection, and cannot cancel them. After a refusal it resends
// the remaining writes in their order, except those whose client has closed or whose retry timeout has expired.

var errProgramBacklog = errors.New("the script has waited for request_timeout behind the earlier scripts of this connection")

// beginProgram reports whether r, the next write, may run. The first program of a connection always may, so that each
// attempt of a gateway makes progress.
func (s *Session) beginProgram(r *Request) bool {
	if !r.program.hasBegun && s.hasBegunProgram && s.library.ResendsUncertainWrites && s.group.Host.Now().Sub(r.arrivalTime) >= s.group.RequestTimeout {
		return false
	}
	r.program.hasBegun, s.hasBegunProgram = true, true
	return true
}
