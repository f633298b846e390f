// Package ident holds the identifiers that every part of Capline shares.
package ident

import (
	"encoding/hex"
	"fmt"
	"strconv"
)

// An Enrollment is one invitation's worth of machines. An owner is one enrollment, or several after a merge,
// and is then known by the lowest of them. The directory numbers enrollments densely from 1.
type Enrollment uint32

// A Machine is one enrolled agent. The directory numbers machines densely from 1.
type Machine uint32

// MaxEnrollment and MaxMachine bound the tables that are indexed by these numbers.
const (
	MaxEnrollment Enrollment = 1<<24 - 1
	MaxMachine    Machine    = 1<<24 - 1
)

// A Shard is one replicated group of whole jobs, numbered from 1. Zero means none.
type Shard uint32

// A Job is named by a hash of its secret, so one secret can never open two budgets.
type Job [16]byte

// ParseJob reads the form that String writes.
func ParseJob(text string) (Job, error) {
	var job Job
	err := job.UnmarshalText([]byte(text))
	return job, err
}

func (j Job) String() string { return hex.EncodeToString(j[:]) }

// MarshalText writes the job as hex.
func (j Job) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, j[:]), nil }

// UnmarshalText reads the job from hex.
func (j *Job) UnmarshalText(text []byte) error { return unhex(j[:], text, "job ID") }

// A Hash is a SHA-256 digest.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes the hash as hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads the hash from hex.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text, "hash") }

func unhex(dst, text []byte, what string) error {
	if len(text) == 2*len(dst) {
		if _, err := hex.Decode(dst, text); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%.80q is not a %s, which has %d hex digits", text, what, 2*len(dst))
}

// A Task is a group's own task or a combine, within one job. The lowest bit tells which,
// so that small numbers of both kinds stay short as varints.
type Task uint32

// GroupTask returns the task that computes a group.
func GroupTask(group uint32) Task { return Task(group << 1) }

// CombineTask returns a job's nth combine.
func CombineTask(n uint32) Task { return Task(n<<1 | 1) }

// IsCombine reports whether the task combines results.
func (t Task) IsCombine() bool { return t&1 == 1 }

// Index is the number of the group, or of the combine.
func (t Task) Index() uint32 { return uint32(t >> 1) }

// String gives "g17" for group 17's task and "c3" for combine 3.
func (t Task) String() string {
	kind := "g"
	if t.IsCombine() {
		kind = "c"
	}
	return kind + strconv.FormatUint(uint64(t.Index()), 10)
}
