// Package job is the budget and the deck of one job, as release 84cb0bb kept them.
package job

import proto "capline/internal/proto/job"

// What the release shares with today's code.
type (
	Terms       = proto.Terms
	Order       = proto.Order
	Plan        = proto.Plan
	State       = proto.State
	Hold        = proto.Hold
	Status      = proto.Status
	Overrun     = proto.Overrun
	Exposure    = proto.Exposure
	MergeEffect = proto.MergeEffect
	Result      = proto.Result
)

// The same, of values.
const (
	Running, Held, Finished, Cancelled                 = proto.Running, proto.Held, proto.Finished, proto.Cancelled
	HoldOwners, HoldOverrun, HoldFailing, HoldDisputed = proto.HoldOwners, proto.HoldOverrun, proto.HoldFailing, proto.HoldDisputed
	MaxWeight, MaxGroups, MaxChecks                    = proto.MaxWeight, proto.MaxGroups, proto.MaxChecks
)

// The same, of functions.
var (
	OwnersFor   = proto.OwnersFor
	ReadResults = proto.ReadResults
	CapGroups   = proto.CapGroups
)
