package gate

import (
	"sync/atomic"

	"capline/internal/proto/ident"
)

// A pass is one word: a sequence number, the bits of the machine that its slot does not give, and a count of reports.
const (
	slotBits  = 19
	countBits = 8
	seqShift  = 32 - slotBits + countBits
	countMask = 1<<countBits - 1
)

// passes lets honest reports into the log without a look at the shard. Each hand that is dealt earns one pass:
// for one request, under the next number, with no more reports than the hand has tasks. That request closes the hand.
//
// A pass that is missing or out of date only sends a request through screening, so nothing here needs to survive
// a restart or to be put right after a change of leader.
type passes [1 << slotBits]atomic.Uint64

// find returns a machine's slot and its used pass for a number, unless the number is too large to have one.
func (p *passes) find(machine ident.Machine, seq uint64) (slot *atomic.Uint64, used uint64, fits bool) {
	return &p[machine%(1<<slotBits)], seq<<seqShift | uint64(machine>>slotBits)<<countBits, seq < 1<<(64-seqShift)
}

// issue notes the hand that was dealt under a number. Sending a hand again earns nothing.
func (p *passes) issue(machine ident.Machine, seq uint64, tasks int) {
	if slot, used, fits := p.find(machine, seq); fits && slot.Load()&^countMask != used {
		slot.Store(used | uint64(tasks))
	}
}

// use spends the machine's pass, if it covers a request with this number and so many reports.
func (p *passes) use(machine ident.Machine, seq uint64, reports int) bool {
	slot, used, fits := p.find(machine, seq-1)
	pass := slot.Load()
	return fits && pass&^countMask == used && uint64(reports) <= pass&countMask && slot.CompareAndSwap(pass, used)
}
