// Package spec names the function that a job runs, and the limits that bind
// every function. It has no dependencies, so the ledger's core can carry it.
package spec

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
)

// Limits on what a function is given and what it returns.
const (
	// MaxResult is the most bytes in a combine's output, or in a group's result unless its job is Large.
	MaxResult = 16 << 10
	// MaxGroupBytes is the most bytes in the documents of one group.
	MaxGroupBytes = 64 << 20
	// MaxGroupDocs is the most documents in one group. Each takes a byte or two
	// of the result, and the rest is left for a module's records and summary.
	MaxGroupDocs = 2048
	// MaxModuleBytes is the size of the largest WASI module.
	MaxModuleBytes = 32 << 20
)

// Defaults and upper bounds of a Spec's settings.
const (
	DefaultCost      = 1
	MaxCost          = 100_000
	DefaultMemoryMiB = 256
	// LeastMemory is the least that a worker lends. It fits the largest group beside a module at its default limit.
	LeastMemory    = 2*MaxGroupBytes + DefaultMemoryMiB<<20
	MaxMemoryMiB   = 2048
	DefaultSeconds = 60
	MaxSeconds     = 24 * 3600
)

// Spec says which function to run and under what limits. A zero setting means
// its default, so the zero Spec is the built-in classifier at cost 1.
type Spec struct {
	// Cost multiplies the built-in classifier's work. Modules ignore it.
	Cost uint32 `json:"cost,omitzero"`
	// Module is the SHA-256 of a WASI module, or zero for the built-in.
	Module Hash `json:"module,omitzero"`
	// MemoryMiB and Seconds limit one run of a module.
	MemoryMiB uint32 `json:"memory_mib,omitzero"`
	Seconds   uint32 `json:"seconds,omitzero"`
	// Format is the encoding of the job's groups and results. The client sets it.
	Format Format `json:"format,omitzero"`
	// ResultBytes is the longest line that a module may print for a document, and SummaryBytes the room
	// for a group's summary. While ResultBytes is zero, any group has UndeclaredRoom for both.
	ResultBytes  uint32 `json:"result_bytes,omitzero"`
	SummaryBytes uint32 `json:"summary_bytes,omitzero"`
	// Large results have their records in the blob store. With Varies, the records' length is rounded, and not fixed.
	Large  bool `json:"large,omitzero"`
	Varies bool `json:"varies,omitzero"`
	// Unsummed ones have no summary, since their job has no combine to give it to.
	Unsummed bool `json:"unsummed,omitzero"`
	// Needs is what a machine must be able to do to run the module. The client sets it.
	Needs Abilities `json:"needs,omitzero"`
	// Data is the file that the module reads, if it has one.
	Data Data `json:"data,omitzero"`
}

// IsBuiltIn reports whether s names the built-in classifier.
func (s Spec) IsBuiltIn() bool { return s.Module == Hash{} }

// WithDefaults fills in the zero settings that apply to s's kind of function.
func (s Spec) WithDefaults() Spec {
	if s.IsBuiltIn() {
		s.Cost = cmp.Or(s.Cost, DefaultCost)
	} else {
		s.MemoryMiB = cmp.Or(s.MemoryMiB, DefaultMemoryMiB)
		s.Seconds = cmp.Or(s.Seconds, DefaultSeconds)
	}
	return s
}

// Validate reports a setting that is out of range.
func (s Spec) Validate() error {
	switch {
	case s.Cost > MaxCost:
		return fmt.Errorf("a function's cost is at most %d, not %d", MaxCost, s.Cost)
	case s.MemoryMiB > MaxMemoryMiB:
		return fmt.Errorf("a function's memory limit is at most %d MiB, not %d", MaxMemoryMiB, s.MemoryMiB)
	case s.Seconds > MaxSeconds:
		return fmt.Errorf("a function's time limit is at most %d seconds, not %d", MaxSeconds, s.Seconds)
	case s.Format > LastFormat:
		return fmt.Errorf("the job is in format %d, and this capline knows up to %d: upgrade it", s.Format, LastFormat)
	case s.Needs&^AllAbilities != 0:
		return errors.New("the function needs an ability that this capline does not know: upgrade it")
	case s.Format >= Fitted && s.Needs&Fits == 0:
		return fmt.Errorf("a job in format %d must need the ability to run that", s.Format)
	case s.ResultBytes > MaxResultBytes:
		return fmt.Errorf("a document's result is at most %d bytes, not %d", MaxResultBytes, s.ResultBytes)
	case s.SummaryBytes > MaxSummaryBytes:
		return fmt.Errorf("a group's summary is at most %d bytes, not %d", MaxSummaryBytes, s.SummaryBytes)
	case (s.Varies || s.Unsummed) && (!s.Large || s.IsBuiltIn()) || s.Large && (s.Format == 0 || s.ResultBytes == 0):
		return errors.New("only a function that declares the size of its records can have large results, and only those can vary")
	}
	return s.validateData()
}

// String describes the function for people.
func (s Spec) String() string {
	s = s.WithDefaults()
	if s.IsBuiltIn() {
		return fmt.Sprintf("built-in classifier (cost %d)", s.Cost)
	}
	data := ""
	if !s.Data.IsZero() {
		data = fmt.Sprintf(" with data %.12s", s.Data.SHA256)
	}
	return fmt.Sprintf("WASI module %.12s%s (%d MiB, %d s)", s.Module, data, s.MemoryMiB, s.Seconds)
}

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

// String returns the digest in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	digest, err := hex.AppendDecode(nil, text)
	if err != nil || len(digest) != len(h) {
		return errors.New("a module's hash is 64 hexadecimal digits")
	}
	*h = Hash(digest)
	return nil
}
