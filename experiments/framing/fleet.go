package main

import (
	"context"
	"encoding/binary"
	"log"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A dialFunc connects one machine until ctx ends, and returns its way to make a round trip.
type dialFunc func(ctx context.Context, address string) (roundTrip func(request []byte) error, err error)

const (
	reportBytes, keyBytes = 70, 35
	largestHand           = 64
	largestRecord         = 32 << 10
)

var filler = make([]byte, largestHand*(keyBytes+largestRecord))

// startFleet connects all the machines and then sets them going. wait returns once ctx has ended and they have stopped.
func startFleet(ctx context.Context, dial dialFunc, address string, machines int, think time.Duration) (wait func(), err error) {
	var dialing errgroup.Group
	dialing.SetLimit(64)
	roundTrips := make([]func([]byte) error, machines)
	for i := range roundTrips {
		dialing.Go(func() (err error) {
			roundTrips[i], err = dial(ctx, address)
			return err
		})
	}
	if err := dialing.Wait(); err != nil {
		return nil, err
	}
	var running sync.WaitGroup
	for i, roundTrip := range roundTrips {
		running.Go(func() { live(ctx, roundTrip, rand.New(rand.NewPCG(uint64(i), 0)), think) })
	}
	return running.Wait, nil
}

// live is one machine. Machines differ sixteenfold in pace. Most hands are a few tasks and some are dozens,
// and one hand in a hundred is of records of real size.
func live(ctx context.Context, roundTrip func([]byte) error, dice *rand.Rand, think time.Duration) {
	pace := float64(think) * math.Pow(4, 2*dice.Float64()-1)
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(pace * dice.ExpFloat64())):
		}
		hand, record := int(math.Pow(largestHand, math.Pow(dice.Float64(), 3))), 200+dice.IntN(800)
		if dice.IntN(100) == 0 {
			record = largestRecord
		}
		request := make([]byte, 50+hand*reportBytes)
		binary.BigEndian.PutUint32(request, uint32(hand*(keyBytes+record)))
		if err := roundTrip(request); err != nil && ctx.Err() == nil {
			log.Fatal(err)
		}
	}
}
