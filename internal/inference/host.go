package inference

import "capline/guest/workspace"

// A Host does a model's arithmetic.
type Host = workspace.Imports
