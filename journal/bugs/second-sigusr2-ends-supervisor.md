# SIGUSR2 during a reload ended the supervisor

**Found by** a model tester of the core. Repeated signals reproduced it within a second.

**Cause.** `execve` resets a handled signal to its default action, which applied until the Go runtime of the new program had started.

**Fix.** The supervisor ignores SIGUSR2 before `execve`, which the new program inherits until it installs its handler.

**Test.** `TestSIGUSR2DoesNotEndTheProgramThatAReloadExecutes`.

**Open.** The same interval remains at a first start and in a reload by a supervisor of 0.4.0, because no code of this release has run by then: `TestKnownIssueSIGUSR2EndsTheProgramThatRelease040Executes`. No node runs in that interval.
