// Package presence answers machines' heartbeats at the directory's leader, and logs which owners are reachable or were seen.
// It also says what else heartbeats show: outdated workers, the memory that machines lend, and signs that two owners are one.
package presence

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/ledger/clock"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// A Tracker is one ledger's knowledge of the fleet. It hears no machine unless the ledger leads the directory.
type Tracker struct {
	Node      layout.NodeID
	Mesh      *mesh.Mesh
	Directory *dirlog.Host
	Clock     *clock.Clock
	// HearWatermark, if set, takes the watermarks that a heartbeat shows, and returns those fields of its reply.
	HearWatermark func(ident.Enrollment, exchange.Beat) (watermark exchange.Watermark, settled bool)
	heard         atomic.Pointer[presence]
	census        atomic.Pointer[Census]
	tagged        atomic.Pointer[map[job.Tags]Census]
	unfit         sharedPasses[memoryNeed, Unfit]
	cores         sharedPasses[callNeed, []float64]
	gpus          sharedPasses[job.Readers, int]

	mu   sync.Mutex
	told map[teller]hearsay
}

// New returns a Tracker that has heard nothing.
func New(node layout.NodeID, m *mesh.Mesh, directory *dirlog.Host, clock *clock.Clock) *Tracker {
	return &Tracker{Node: node, Mesh: m, Directory: directory, Clock: clock, told: map[teller]hearsay{}}
}

// NoteEnrolled counts a machine's first enrollment as a heartbeat.
func (t *Tracker) NoteEnrolled(machine ident.Machine, enrollment ident.Enrollment, from netip.Addr) {
	if p := t.heard.Load(); p != nil {
		p.enrolled(machine, enrollment, from, time.Now())
	}
}

// IsYoung reports whether this leader has listened too briefly for a machine's silence to mean anything.
func (t *Tracker) IsYoung() bool { return t.heard.Load().isYoung(time.Now()) }
