// Command delivery compares three ways for placers to get records out of a blob store, on uneven traffic:
// whole packs in an LRU cache, a ranged read for each record, and the product's mix of the two.
//
//	go run . -store 's3://bucket?endpoint=http://127.0.0.1:8333'
//
// It writes 2 GB to the store and removes it again. journal/ciphertext-delivery.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/placer/supply"
	"capline/internal/proto/pack"
)

const machines = 64

// A placer is one way to deliver records.
type placer interface {
	appendRecord(ctx context.Context, dst []byte, j *storedJob, group uint32) ([]byte, error)
	close()
}

type product struct{ *supply.Supply }

func (p product) appendRecord(ctx context.Context, dst []byte, j *storedJob, group uint32) ([]byte, error) {
	if full, atHand := p.TryAppend(dst, j.name, []uint32{group}); atHand {
		return full, nil
	}
	return p.Complete(ctx, dst, supply.NewBatch(j.name, []uint32{group}))
}

func (p product) close() { p.Close() }

type design struct {
	name string
	open func(store blob.Store, cacheBytes int64) placer
}

var designs = []design{
	{"whole packs, LRU", func(store blob.Store, cacheBytes int64) placer { return newLRU(store, cacheBytes) }},
	// With no room for a pack, the product keeps only indexes and reads each record by its range.
	{"ranged reads", func(store blob.Store, _ int64) placer {
		return product{supply.New(store, supply.Options{CacheBytes: 1})}
	}},
	{"rent, then buy", func(store blob.Store, cacheBytes int64) placer {
		return product{supply.New(store, supply.Options{CacheBytes: cacheBytes})}
	}},
}

// metered counts what is read from a store.
type metered struct {
	blob.Store
	requests, bytes atomic.Int64
}

func (m *metered) ReadAt(ctx context.Context, key string, p []byte, off int64) error {
	m.requests.Add(1)
	m.bytes.Add(int64(len(p)))
	return m.Store.ReadAt(ctx, key, p, off)
}

func (m *metered) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	m.requests.Add(1)
	body, err := m.Store.Get(ctx, key)
	return meteredBody{body, m}, err
}

type meteredBody struct {
	io.ReadCloser
	meter *metered
}

func (b meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.meter.bytes.Add(int64(n))
	return n, err
}

func main() {
	location := flag.String("store", "", "the blob store")
	limit := flag.Duration("limit", 8*time.Second, "the longest that one design runs on one scene")
	flag.Parse()
	if err := compare(context.Background(), *location, *limit); err != nil {
		log.Fatal(err)
	}
}

func compare(ctx context.Context, location string, limit time.Duration) error {
	store, err := blob.Open(location)
	if err != nil {
		return err
	}
	jobs := map[byte]*storedJob{}
	defer func() {
		for _, j := range jobs {
			_ = store.DeletePrefix(ctx, pack.Prefix(j.ID))
		}
	}()
	fmt.Println("| traffic | design | records/s | MB/s | p99 ms | requests a record | bytes read per byte delivered |")
	for _, s := range scenes() {
		for _, shape := range s.jobs {
			if jobs[shape.id] == nil {
				j, err := shape.store(ctx, store)
				if err != nil {
					return err
				}
				jobs[shape.id] = j
			}
		}
		for _, d := range designs {
			if err := measure(ctx, &metered{Store: store}, s, d, jobs, limit); err != nil {
				return err
			}
			debug.FreeOSMemory()
		}
	}
	return nil
}

// measure starts cold, and has each machine ask its placer for one record after another.
func measure(ctx context.Context, store *metered, s scene, d design, jobs map[byte]*storedJob, limit time.Duration) error {
	placers := make([]placer, s.placers)
	for i := range placers {
		placers[i] = d.open(store, s.cacheBytes)
		defer placers[i].close()
	}
	var delivered atomic.Int64
	var fleet errgroup.Group
	waits, start := make([][]time.Duration, machines), time.Now()
	for m := range machines {
		fleet.Go(func() (err error) {
			random, record := rand.New(rand.NewPCG(uint64(m), 2)), []byte(nil)
			for len(waits[m]) < s.draws/machines && time.Since(start) < limit && err == nil {
				job, group := s.draw(random)
				asked := time.Now()
				record, err = placers[m%s.placers].appendRecord(ctx, record[:0], jobs[job], group)
				waits[m] = append(waits[m], time.Since(asked))
				delivered.Add(int64(len(record)))
			}
			return err
		})
	}
	if err := fleet.Wait(); err != nil {
		return err
	}
	seconds, all := time.Since(start).Seconds(), slices.Concat(waits...)
	slices.Sort(all)
	records, bytes := float64(len(all)), float64(delivered.Load())
	fmt.Printf("| %s | %s | %.0f | %.0f | %.1f | %.3f | %.1f |\n", s.name, d.name, records/seconds, bytes/seconds/1e6,
		all[len(all)*99/100].Seconds()*1e3, float64(store.requests.Load())/records, float64(store.bytes.Load())/bytes)
	return nil
}
