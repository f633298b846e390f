// Package tensorhost does the operations of packages tensor and workspace on this machine's processors.
//
// Their arguments are a stranger's. Each operation checks them all before it writes anything, and package vector
// checks again before its assembly runs. A result owes nothing to the set of instructions, to the number of cores, or
// to what the scratch memory held: work is split only between outputs, and never within one sum.
//
// journal/tensor-operations.md has the measurements.
package tensorhost

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

const lanes = vector.Lanes

// A Host is a tensor.Host for one goroutine. It panics with a tensorop.Misuse if an argument breaks a rule.
type Host struct {
	data []byte
	set  *vector.Set
	// cores has the scratch of each that has worked, and mayUse is how many may now.
	cores  []*core
	mayUse int

	// These are here so that an operation allocates nothing: a sandbox collects no garbage during a call.
	product   product
	attention attention
	norm      norm
	storing   storing
	recall    recall
	task      task
	pieces    int
	next      atomic.Int64
	helpers   sync.WaitGroup
}

var _ tensor.Host = (*Host)(nil)

// New returns a host that uses one core, and the fastest instructions here. It never writes to data.
func New(data []byte) *Host { return NewWith(data, vector.Sets()[0]) }

// NewWith is New for a set of instructions.
func NewWith(data []byte, set *vector.Set) *Host { return &Host{data: data, set: set, mayUse: 1} }

// MaxCores is the most that a Host uses.
const MaxCores = 64

// UseCores lets later operations use so many cores, where they have work enough.
func (h *Host) UseCores(n int) { h.mayUse = min(max(n, 1), MaxCores) }

// ScratchBytes is the most memory that a Host takes with so many cores, whatever it is asked.
func ScratchBytes(cores int) int64 {
	return int64(unsafe.Sizeof(block{})) + int64(min(max(cores, 1), MaxCores))*int64(unsafe.Sizeof(core{}))
}

// A core is the scratch of one goroutine. Its size makes Go start it on a page, so its lines are those of the cache.
type core struct {
	productScratch
	attentionScratch
	bandScratch
	tile vector.Tile
	// recall is nil until it is needed.
	recall   *recallScratch
	to, from [vector.Side][]float32
	// help is the body of its goroutine, made once.
	help func()
}

// A task is work in pieces, of which no two write the same output.
type task interface{ do(c *core, piece int) }

// workForACore, in products of bytes, takes a few times as long as waking one does.
const workForACore = 32 << 20

// run does all the pieces of a task, which take about as long as so many products of bytes.
func (h *Host) run(t task, pieces int, work int64) {
	cores := int(max(1, min(int64(min(h.mayUse, pieces)), work/workForACore)))
	for len(h.cores) < cores {
		c := new(core)
		c.help = func() {
			h.take(c)
			h.helpers.Done()
		}
		h.cores = append(h.cores, c)
	}
	h.task, h.pieces = t, pieces
	h.helpers.Add(cores - 1)
	h.next.Store(0)
	for _, c := range h.cores[1:cores] {
		go c.help()
	}
	h.take(h.cores[0])
	h.helpers.Wait()
}

func (h *Host) take(c *core) {
	for piece := h.next.Add(1) - 1; piece < int64(h.pieces); piece = h.next.Add(1) - 1 {
		h.task.do(c, int(piece))
	}
}

// count is how many units it takes to hold n.
func count(n, unit int) int { return (n + unit - 1) / unit }
