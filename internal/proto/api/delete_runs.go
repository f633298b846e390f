package api

import "capline/internal/proto/ident"

// DeleteRuns records the deletion of a job and of the reruns that need it. Delete then tells how far each has got.
var DeleteRuns = Method[DeleteRunsRequest, None]{Name: "delete-runs", Roles: customers, Dated: true}

// A DeleteRunsRequest names the reruns, latest first, so that none goes which the customer has not seen.
type DeleteRunsRequest struct {
	Job    ident.Job   `json:"job"`
	Reruns []ident.Job `json:"reruns"`
}
