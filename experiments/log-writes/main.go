//go:build linux

// Command log-writes compares ways of making a log append durable. It runs 18
// writers at once, as three nodes with six groups do. See journal/log-storage.md.
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	writers = 18
	segment = 16 << 20
	block   = 4096
)

type method struct {
	name    string
	flags   int
	prepare func(*os.File)
}

func main() {
	nothing := func(*os.File) {}
	allocate := func(f *os.File) { check(syscall.Fallocate(int(f.Fd()), 0, 0, segment)) }
	fill := func(f *os.File) {
		_, err := f.Write(aligned(segment))
		check(err)
		check(f.Sync())
	}
	direct := syscall.O_DIRECT | syscall.O_DSYNC
	for _, size := range []int{block, 4 * block, 64 * block} {
		for _, m := range []method{
			{"append", 0, nothing}, {"fallocate", 0, allocate}, {"reused file", 0, fill},
			{"direct append", direct, nothing}, {"direct fallocate", direct, allocate}, {"direct reused file", direct, fill},
		} {
			measure(m, size)
		}
	}
}

// measure leaves out the cost of preparing the files.
func measure(m method, size int) {
	dir, err := os.MkdirTemp("", "log-writes")
	check(err)
	defer func() { check(os.RemoveAll(dir)) }()
	var files []*os.File
	for i := range writers {
		f, err := os.OpenFile(filepath.Join(dir, fmt.Sprint(i)), os.O_CREATE|os.O_WRONLY|m.flags, 0o600)
		check(err)
		m.prepare(f)
		files = append(files, f)
	}
	count, data := min(400, segment/size), aligned(size)
	start, startCPU := time.Now(), cpuTime()
	var group sync.WaitGroup
	for _, f := range files {
		group.Go(func() {
			for i := range count {
				_, err := f.WriteAt(data, int64(i*size))
				check(err)
				if m.flags == 0 {
					check(syscall.Fdatasync(int(f.Fd())))
				}
			}
			check(f.Close())
		})
	}
	group.Wait()
	fmt.Printf("%7d bytes  %-19s %5d µs CPU  %5d µs each\n", size, m.name,
		(cpuTime()-startCPU).Microseconds()/int64(count*writers), time.Since(start).Microseconds()/int64(count))
}

func aligned(size int) []byte {
	b, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE|syscall.MAP_POPULATE)
	check(err)
	return b
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
