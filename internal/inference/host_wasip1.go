package inference

import "capline/guest/workspace"

// OpenHost returns the sandbox's.
func OpenHost() Host { return workspace.Open() }
