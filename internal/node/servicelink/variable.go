package servicelink

import "os"

// Variable names the environment variable that selects the parts of the machine service (supervisor.ServiceVariable).
const Variable = "LEASEKV_MACHINE_SERVICE"

// IsLogEnabled reports whether the service of this process stores and replicates entries, besides answering reads.
func IsLogEnabled() bool { return os.Getenv(Variable) == "1" }
