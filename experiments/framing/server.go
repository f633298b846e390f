package main

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A serveFunc accepts machines, and gives each request to the ledger.
type serveFunc func(net.Listener, *ledger)

const (
	commitEvery = 2 * time.Millisecond
	deliverers  = 8
	batchSize   = 64
)

// A ledger stands for the commit that a request waits for: it answers all that have gathered, every few milliseconds.
type ledger struct {
	mu      sync.Mutex
	waiting []question
	cycles  atomic.Int64
}

type question struct {
	size   int
	answer func(reply []byte)
}

// ask queues a request, whose first four bytes are the size of the reply that it wants.
func (l *ledger) ask(request []byte, answer func([]byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, question{int(binary.BigEndian.Uint32(request)), answer})
}

func (l *ledger) run() {
	batches := make(chan []question, deliverers)
	for range deliverers {
		go func() {
			for batch := range batches {
				l.deliver(batch)
			}
		}()
	}
	for range time.Tick(commitEvery) {
		l.mu.Lock()
		waiting := l.waiting
		l.waiting = nil
		l.mu.Unlock()
		for ; len(waiting) > batchSize; waiting = waiting[batchSize:] {
			batches <- waiting[:batchSize]
		}
		l.deliver(waiting)
	}
}

func (l *ledger) deliver(batch []question) {
	for _, q := range batch {
		q.answer(filler[:q.size])
	}
	l.cycles.Add(int64(len(batch)))
}

// A reading is what the server says of itself.
type reading struct {
	Address string
	Cycles  int64
	CPU     time.Duration
	// Live is heap and stacks in use, and Resident all that the runtime holds from the system.
	Live, Resident int64
}

// runServer answers each line of its input with a reading. The line "collect" runs the collector first.
func runServer(f framing) {
	listener, l := must(net.Listen("tcp", "127.0.0.1:0")), new(ledger)
	go l.run()
	go f.serve(listener, l)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if lines.Text() == "collect" {
			runtime.GC()
			runtime.GC() // the second empties the pools
		}
		var usage syscall.Rusage
		var memory runtime.MemStats
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		runtime.ReadMemStats(&memory)
		check(json.NewEncoder(os.Stdout).Encode(reading{
			Address: listener.Addr().String(), Cycles: l.cycles.Load(), CPU: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()),
			Live: int64(memory.HeapAlloc + memory.StackInuse), Resident: int64(memory.Sys - memory.HeapReleased),
		}))
	}
}
