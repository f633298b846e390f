package gate

import (
	"testing"

	"capline/internal/proto/ident"
)

// BenchmarkPass is all that an honest request pays for the bound on junk, over a fleet too large for the nearest caches.
func BenchmarkPass(b *testing.B) {
	const machines = 400_000
	p := new(passes)
	for i := uint64(0); b.Loop(); i++ {
		p.issue(ident.Machine(i*7919%machines), i/machines+1, 1)
		if earlier := i - machines/2; i >= machines/2 && !p.use(ident.Machine(earlier*7919%machines), earlier/machines+2, 1) {
			b.Fatal("an honest request had no pass")
		}
	}
}
