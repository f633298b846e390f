// Package migrate opens what release 84cb0bb and those before it stored, and hands it to the kernel.
//
// Their logs hold requests, not draws, so only the code that wrote a log can tell which keys went out. The packages
// below are that code. They are frozen: a change to what they compute would charge owners for other groups than
// those that they have read. Package replay holds them to what each release recorded.
package migrate

import (
	"bufio"
	"io"

	"capline/internal/kernel"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
)

// A Machine is a shard's replicated state, whichever release began its log.
type Machine struct {
	kernel *kernel.Kernel
	// earlier is the state until the kernel takes over, and nil if the log has yet to show one.
	earlier *shard.State
	current bool
}

// Shard returns the state machine that keeps k, which must be empty.
//
// While the log is an earlier release's, k stays empty. The first entry of this release converts the state and then
// applies. That is one place in the log for every replica, and nothing is written for it, so a kill cannot leave it half done.
func Shard(k *kernel.Kernel) *Machine { return &Machine{kernel: k} }

// Apply runs one committed entry. An earlier release's has no outcome, as nobody can be waiting for it.
func (m *Machine) Apply(entry []byte, wanted bool) kernel.Outcome {
	if entry[0] == shard.CommandVersion {
		m.applyEarlier(entry)
		return kernel.Outcome{}
	}
	m.Convert()
	version := m.kernel.Version()
	outcome := m.kernel.Apply(entry, wanted)
	if m.kernel.Version() != version {
		m.storeUploadedJobs()
	}
	return outcome
}

func (m *Machine) applyEarlier(entry []byte) {
	if m.current {
		panic("a ledger of an earlier release has written to this log since the upgrade: stop every ledger, and upgrade them all")
	}
	if m.earlier == nil {
		m.earlier = shard.New()
	}
	m.earlier.Apply(entry, false)
}

// storeUploadedJobs is for a job that an earlier release took whole, and that reaches its shard only now. No pack will come for it.
func (m *Machine) storeUploadedJobs() {
	for _, j := range m.kernel.Jobs() {
		if order := j.Order(); order.Terms.Documents == 0 && j.Counts().Stored == 0 {
			m.kernel.Apply(kernel.NewEntry(nil).Store(order.ID, 0, order.Terms.Groups, order.Manifest), false)
		}
	}
}

// Convert makes the kernel current without an entry. It is for a copy of the state that no replica keeps, as in a restore.
func (m *Machine) Convert() {
	earlier := m.earlier
	if m.earlier, m.current = nil, true; earlier != nil {
		m.kernel.Assemble(earlier.HandOn())
	}
}

// OfFirstRelease reports whether the state has yet to be converted, and has known only the first release's rules.
func (m *Machine) OfFirstRelease() bool {
	return m.earlier != nil && m.earlier.Rules() == job.FirstRules
}

// Snapshot captures the state in the form that it has, and returns the function that writes it.
func (m *Machine) Snapshot() func(io.Writer) error {
	if m.earlier != nil {
		return m.earlier.Snapshot()
	}
	return m.kernel.Snapshot()
}

// Restore replaces the state with a snapshot of any release.
func (m *Machine) Restore(r io.Reader) error {
	in := bufio.NewReader(r)
	m.earlier, m.current = nil, !startsWith(in, shard.SnapshotHeaders()...)
	if m.current {
		return m.kernel.Restore(in)
	}
	*m.kernel, m.earlier = kernel.Kernel{}, shard.New()
	return m.earlier.Restore(in)
}

// startsWith leaves a stream that fails to the load, which meets the same failure.
func startsWith(in *bufio.Reader, headers ...string) bool {
	for _, header := range headers {
		if found, _ := in.Peek(len(header)); string(found) == header {
			return true
		}
	}
	return false
}
