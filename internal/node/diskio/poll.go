package diskio

// PollWrites calls the done functions of the writes that the kernel has completed during this iteration of the loop.
func (e *Executor) PollWrites() { e.finishWrites() }
