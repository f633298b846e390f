package exchange

import (
	"encoding/binary"
	"math/rand/v2"

	"capline/internal/proto/ident"
)

// A Filter holds any number of jobs in a fixed size. It never lacks one of them, and may seem to have others:
// one in 20,000 beside 100 jobs, and one in 35 beside 1,000. It is a salt and a Bloom filter, or empty.
type Filter string

const (
	saltBytes, filterBits = 4, 8192
	filterBytes           = saltBytes + filterBits/8
	bitsPerJob            = 3
)

// FilterOf takes a salt that should vary, so that no job is left out by every filter in error.
func FilterOf(jobs []ident.Job, salt uint32) Filter {
	if len(jobs) == 0 {
		return ""
	}
	filter := make([]byte, filterBytes)
	binary.BigEndian.PutUint32(filter, salt)
	for _, job := range jobs {
		for _, bit := range bitsOf(job, salt) {
			filter[saltBytes+bit/8] |= 1 << (bit % 8)
		}
	}
	return Filter(filter)
}

// MayHave is true of every job that the filter was made of.
func (f Filter) MayHave(job ident.Job) bool {
	if f == "" {
		return false
	}
	for _, bit := range bitsOf(job, binary.BigEndian.Uint32([]byte(f[:saltBytes]))) {
		if f[saltBytes+bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// bitsOf is part of the protocol. PCG's output is fixed for all versions of Go.
func bitsOf(job ident.Job, salt uint32) (bits [bitsPerJob]uint64) {
	var mix rand.PCG
	mix.Seed(binary.BigEndian.Uint64(job[:]), binary.BigEndian.Uint64(job[8:])^uint64(salt))
	for i := range bits {
		bits[i] = mix.Uint64() % filterBits
	}
	return bits
}
