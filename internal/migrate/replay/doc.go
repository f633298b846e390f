// Package replay has only tests. They replay logs that each release recorded, and demand what that release computed.
// They also upgrade those logs at many points, and demand that the kernel then holds all that the release did.
//
// A ledger rebuilds its state from its log at every start, the first start after an upgrade included.
// The log holds requests, not draws. So a change to what an existing command does charges owners for other groups
// than those whose keys they hold, and the cap is lost without any error.
package replay
