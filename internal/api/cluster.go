package api

import "capline/internal/core/layout"

// ClusterStatus is answered even while the directory has no leader, which is when it is needed most.
// Changing the cluster is not a call: it takes a ledger's own config.
var ClusterStatus = Method[None, layout.Health]{Name: "cluster", Roles: operators}
