# Restarted nodes ran the former target of a link

Found by a model tester of the operator's tools. `os.Executable` resolved the link once, at the start of the supervisor.

The supervisor keeps the path by which it was started, if that names its own binary.

Test: `TestInstalledExecutableKeepsASymbolicLink`. The case passes on real processes. No cost.
