// Package migrate opens what earlier releases stored, and hands it to the kernel.
//
// Their logs hold requests, not draws, so only the code that wrote a log can tell which keys went out. The packages
// below are that code. They are frozen: a change to what they compute would charge owners for other groups than
// those that they have read. Package shard is release 84cb0bb and those before it, and hands on to kernel1, which is
// release 59ac79b. Package replay holds them to what each release recorded.
package migrate

import (
	"bufio"
	"io"

	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/migrate/job"
	"capline/internal/migrate/kernel1"
	"capline/internal/migrate/shard"
)

// A Machine is a shard's replicated state, whichever release began its log.
type Machine struct {
	kernel *kernel.Kernel
	// Until the kernel takes over, the state is in one of these, or in neither if the log has yet to show one.
	earlier *shard.State
	kernel1 *kernel1.Kernel
	current bool
}

// Shard returns the state machine that keeps k, which must be empty.
//
// While the log is an earlier release's, k stays empty. The first entry of this release converts the state and then
// applies. That is one place in the log for every replica, and nothing is written for it, so a kill cannot leave it half done.
func Shard(k *kernel.Kernel) *Machine { return &Machine{kernel: k} }

// Apply runs one committed entry. An earlier release's has no outcome, as nobody can be waiting for it.
func (m *Machine) Apply(entry []byte, wanted bool) kernel.Outcome {
	switch entry[0] {
	case shard.CommandVersion:
		m.applyEarlier(entry)
		return kernel.Outcome{}
	case kernel1.EntryVersion:
		refuseIf(m.current)
		m.Kernel1().Apply(entry)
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

func refuseIf(upgraded bool) {
	if upgraded {
		panic("a ledger of an earlier release has written to this log since the upgrade: stop every ledger, and upgrade them all")
	}
}

func (m *Machine) applyEarlier(entry []byte) {
	if refuseIf(m.current || m.kernel1 != nil); m.earlier == nil {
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

// Kernel1 brings a state that is not current as far as release 59ac79b, and returns it.
func (m *Machine) Kernel1() *kernel1.Kernel {
	if m.kernel1 == nil {
		m.kernel1 = new(kernel1.Kernel)
	}
	if earlier := m.earlier; earlier != nil {
		m.earlier = nil
		m.kernel1.Assemble(earlier.HandOn())
	}
	return m.kernel1
}

// Convert makes the kernel current without an entry. It is for a copy of the state that no replica keeps, as in a restore.
func (m *Machine) Convert() {
	if m.earlier != nil || m.kernel1 != nil {
		write := m.Kernel1().HandOn()
		m.kernel1 = nil
		must.Get(0, pipe(write, m.kernel.Restore))
	}
	m.current = true
}

// pipe gives read what write writes, without holding all of it in memory.
func pipe(write func(io.Writer) error, read func(io.Reader) error) error {
	from, to := io.Pipe()
	go func() { to.CloseWithError(write(to)) }()
	defer from.CloseWithError(nil)
	return read(from)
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
	if m.kernel1 != nil {
		return m.kernel1.Snapshot()
	}
	return m.kernel.Snapshot()
}

// Restore replaces the state with a snapshot of any release.
func (m *Machine) Restore(r io.Reader) error {
	in := bufio.NewReader(r)
	*m, *m.kernel = Machine{kernel: m.kernel}, kernel.Kernel{}
	switch {
	case startsWith(in, shard.SnapshotHeaders()...):
		m.earlier = shard.New()
		return m.earlier.Restore(in)
	case startsWith(in, kernel1.SnapshotHeader):
		return m.Kernel1().Restore(in)
	}
	m.current = true
	return m.kernel.Restore(in)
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
