package shard

import (
	"capline/internal/migrate/job"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
)

// An Update is news from the directory, as the log has it.
type Update struct {
	From        uint64         `json:"from"`
	To          uint64         `json:"to"`
	Enrollments []Enrollment   `json:"enrollments,omitempty"`
	Machines    []Machine      `json:"machines,omitempty"`
	FirstMerge  int            `json:"first_merge,omitempty"`
	Merges      []roster.Merge `json:"merges,omitempty"`
	Open        []job.Order    `json:"open,omitempty"`
	Drop        []ident.Job    `json:"drop,omitempty"`
}

// An Enrollment is the standing of one enrollment.
type Enrollment struct {
	ID       ident.Enrollment `json:"id"`
	Presence roster.Presence  `json:"presence,omitempty"`
	Barred   bool             `json:"barred,omitempty"`
}

// A Machine is the standing of a machine that has been suspended or revoked at some time.
type Machine struct {
	ID     ident.Machine `json:"id"`
	Barred bool          `json:"barred,omitempty"`
}
