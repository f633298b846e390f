//go:build ignore

// Choke loads an S3 store as eight ledgers do when many small jobs end, and prints what that does to their marks.
// Its arguments are an empty store's URL, and a number of readers of ranges.
package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/base/must"
)

const ledgers, shards, jobs, ended = 8, 24, 3000, 800

func folder(job int) string { return fmt.Sprintf("keys/cluster/incarnation/%032x", job*7919%jobs) }

func main() {
	ctx, readers := context.Background(), must.Get(strconv.Atoi(os.Args[2]))
	var stores []blob.Store
	for range ledgers {
		stores = append(stores, must.Get(blob.Open(os.Args[1])))
	}
	var filling errgroup.Group
	filling.SetLimit(32)
	for job := range jobs {
		filling.Go(func() error { return stores[0].Create(ctx, folder(job)+"/key", make([]byte, 32)) })
	}
	filling.Go(func() error { return stores[0].Create(ctx, "jobs/pack", make([]byte, 1<<20)) })
	must.Get(0, filling.Wait())

	var mu sync.Mutex
	var marks []time.Duration
	var reads, destroyed, failed atomic.Int64
	for shard := range shards {
		go func() {
			var version blob.Version
			for i, cell := 0, 0; ; i++ {
				began := time.Now()
				var err error
				if version, err = stores[shard%ledgers].Swap(ctx, fmt.Sprintf("marks/%d-%d", shard, cell), version, []byte(strconv.Itoa(i))); err != nil {
					version, cell = "", cell+1
				}
				mu.Lock()
				marks = append(marks, time.Since(began))
				mu.Unlock()
				time.Sleep(200*time.Millisecond - time.Since(began))
			}
		}()
	}
	for i := range readers {
		go func() {
			for record := make([]byte, 250); ; reads.Add(1) {
				_ = stores[i%ledgers].ReadAt(ctx, "jobs/pack", record, reads.Load()%4000*250)
			}
		}()
	}
	report := func(when string, span time.Duration) {
		time.Sleep(span)
		mu.Lock()
		defer mu.Unlock()
		marks = append(marks, 0)
		slices.Sort(marks)
		fmt.Printf("%s: %d marks, median %v, longest %v; %d reads; %d keys destroyed, %d failures\n", when, len(marks)-1,
			marks[len(marks)/2].Round(time.Millisecond), marks[len(marks)-1].Round(time.Millisecond), reads.Swap(0), destroyed.Swap(0), failed.Swap(0))
		marks = nil
	}
	report("5 s before", 5*time.Second)
	for shard := range shards {
		slots := make(chan struct{}, 16)
		for job := shard; job < ended; job += shards {
			go func() {
				for {
					slots <- struct{}{}
					trying, cancel := context.WithTimeout(ctx, 10*time.Second)
					err := stores[shard%ledgers].DeletePrefix(trying, folder(job))
					cancel()
					if <-slots; err == nil {
						destroyed.Add(1)
						return
					}
					failed.Add(1)
					time.Sleep(5 * time.Second)
				}
			}()
		}
	}
	for i := range 3 {
		report(fmt.Sprint("to ", 12*(i+1), " s"), 12*time.Second)
	}
}
