// Package replay has only tests. They replay logs that each release recorded, and demand what that release computed.
//
// A ledger rebuilds its state from its log at every start, and during an upgrade two releases apply the same entries.
// The log holds requests, not draws. So a change to what an existing command does charges owners for other groups
// than those whose keys they hold, and the cap is lost without any error.
package replay
