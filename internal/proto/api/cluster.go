package api

import "capline/internal/proto/layout"

// ClusterStatus describes every ledger and its replicas. Changes to the cluster itself are not calls:
// they need a ledger's config, because a new ledger must be given the cluster secret.
var ClusterStatus = Method[None, layout.Health]{Name: "cluster", Roles: operators}
