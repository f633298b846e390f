package custody_test

import (
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/custody"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

// A channel holds the agreement with its machine, which costs a hundred replies to make again.
func TestNoMachineTakesAnothersPlaceInTheCache(t *testing.T) {
	v, channels := custody.NewVault(custody.Secret{1}, ident.Hash{1}), map[ident.Machine]keys.Channel{}
	machines := []ident.Machine{0, math.MaxUint32}
	for bit := range 32 {
		machines = append(machines, 1<<bit)
	}
	for _, m := range machines {
		must.Get(v.OpenRequest(nil, m, 1, 1, v.Channel(m, 1).SealRequest(nil, 1, nil)))
		channels[m] = v.Channel(m, 1)
	}
	for m, channel := range channels {
		if _, err := v.OpenRequest(nil, m, 2, 1, make([]byte, 100)); err == nil || v.Channel(m, 1) != channel {
			t.Errorf("machine %d has lost its channel, or a forgery opened", m)
		}
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkAMillionMachines has a new ledger open a request of each and seal the reply, twice over. It takes minutes.
func BenchmarkAMillionMachines(b *testing.B) {
	const machines = 1_000_000
	letters, text := make([][]byte, machines), make([]byte, 200)
	for m := range letters {
		letters[m] = vault.MachineSecret(ident.Machine(m), 1).Channel().SealRequest(nil, 1, text)
	}
	order := rand.New(rand.NewPCG(1, 1)).Perm(machines)
	var plain, reply []byte
	for b.Loop() {
		v, empty := custody.NewVault(custody.Secret{1}, ident.Hash{1}), liveBytes()
		for _, unit := range []string{"cpu-ns/first", "cpu-ns/later"} {
			began := processorTime(b)
			for _, m := range order {
				plain = must.Get(v.OpenRequest(plain[:0], ident.Machine(m), 1, 1, letters[m]))
				reply = v.Channel(ident.Machine(m), 1).SealReply(reply[:0], keys.ReceiptOf(letters[m]), plain)
			}
			b.ReportMetric(float64(processorTime(b)-began)/machines, unit)
		}
		b.ReportMetric((liveBytes()-empty)/machines, "B/machine")
		runtime.KeepAlive(v)
	}
}
