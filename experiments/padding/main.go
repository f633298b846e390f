// Command padding prints what a set of documents takes when its groups are compressed and padded in several ways.
//
//	go run . PATH
package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"math/bits"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/worker/function"
)

// overhead is a record's lengths, nonce, tag and input MAC, and its place in a pack.
const header, overhead = 9, 28 + 16 + 8

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: padding PATH")
	}
	in := must.Get(intake.Scan(context.Background(), os.Args[1], intake.Options{}))
	var groups [][]byte
	for docs, err := range in.All(context.Background()) {
		var contents [][]byte
		for _, doc := range must.Get(docs, err) {
			contents = append(contents, doc.Bytes)
		}
		groups = append(groups, must.Get(function.AppendGroup(nil, contents)))
	}
	fmt.Printf("%d documents, %d bytes, %d groups\n", in.Documents, in.Bytes, len(groups))
	for _, level := range []zstd.EncoderLevel{zstd.SpeedFastest, zstd.SpeedDefault, zstd.SpeedBetterCompression} {
		lengths, took := compress(groups, level)
		fmt.Printf("%s, at %.0f MB/s:\n", level, float64(in.Bytes)/took.Seconds()/1e6)
		for _, stepBits := range []int{0, 2, 3, 4, 5, 30} {
			stored, shown := pad(lengths, stepBits)
			fmt.Printf("  2^%-2d steps to a doubling: %.1f%% stored, %.1f bits shown\n", stepBits, 100*float64(stored)/float64(in.Bytes), shown)
		}
	}
}

// compress returns each group's length, and the least time that one core took for all of them.
func compress(groups [][]byte, level zstd.EncoderLevel) (lengths []int, took time.Duration) {
	encoder := must.Get(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1)))
	var packed []byte
	for _, group := range groups {
		least := time.Hour
		for range 5 {
			began := time.Now()
			packed = encoder.EncodeAll(group, packed[:0])
			least = min(least, time.Since(began))
		}
		lengths, took = append(lengths, header+len(packed)), took+least
	}
	return lengths, took
}

// pad returns the bytes stored, and the entropy of one padded length.
func pad(lengths []int, stepBits int) (stored int, shown float64) {
	counts := map[int]int{}
	for _, length := range lengths {
		step := 1 << max(0, bits.Len(uint(length))-1-stepBits)
		length = (length + step - 1) &^ (step - 1)
		stored += length + overhead
		counts[length]++
	}
	for _, count := range counts {
		share := float64(count) / float64(len(lengths))
		shown -= share * math.Log2(share)
	}
	return stored, shown
}
