package gate

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"sync/atomic"
	"time"

	"capline/internal/ledger/custody"
	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
)

// A bid is refused once it is between one and two of these old.
const bidLifePulses = uint64(10 * time.Minute / wire.PulseEvery)

// dates keeps a placer from spending an owner's budget with the bids of a machine that left long ago.
//
// The directory's leader dates each heartbeat with its term and a count of its own pulses, and a machine copies the last
// date into its bids. A shard's leader refuses those that are older than one which it saw ten minutes ago.
// No two clocks are compared, so a wrong one does no harm.
type dates struct {
	key          [32]byte
	term, pulses atomic.Uint64
	issued       atomic.Pointer[exchange.Date]
	// newest is the latest genuine date that a bid has borne. It becomes next, and then oldest.
	newest, oldest atomic.Uint64
	next           uint64
}

func newDates(vault *custody.Vault) *dates {
	return &dates{key: vault.Derive("dates of bids " + vault.Incarnation().String())}
}

func (d *dates) prove(at uint64) uint64 {
	mac := hmac.New(sha256.New, d.key[:])
	mac.Write(binary.BigEndian.AppendUint64(nil, at))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (d *dates) issue() exchange.Date {
	date, at := d.issued.Load(), d.term.Load()<<32|d.pulses.Load()
	if date == nil || date.At != at {
		date = &exchange.Date{At: at, Proof: d.prove(at)}
		d.issued.Store(date)
	}
	return *date
}

// admit needs proof only of a date that would move the others on. A machine that claims a false one only keeps its own bids alive.
func (d *dates) admit(date exchange.Date) bool {
	if newest := d.newest.Load(); date.At > newest && date.Proof == d.prove(date.At) {
		d.newest.CompareAndSwap(newest, date.At)
	}
	// Dates of one term differ by their pulses, so a ledger that has just begun to deal can tell their age too.
	newest := d.newest.Load()
	return date.At >= d.oldest.Load() && (date.At>>32 != newest>>32 || date.At+2*bidLifePulses >= newest)
}

func (d *dates) pulse() {
	if d.pulses.Add(1)%bidLifePulses == 0 {
		d.oldest.Store(d.next)
		d.next = d.newest.Load()
	}
}
