package audit_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/migrate"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
)

// noteFindings writes down all that some seeded series of merges find in an archive.
func noteFindings(w io.Writer, archive []byte, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	for range 20 {
		merges := make([]roster.Merge, 1+random.IntN(25))
		for i := range merges {
			for range 2 + random.IntN(5)/4 {
				merges[i] = append(merges[i], ident.Enrollment(1+random.IntN(30)))
			}
		}
		j := must(migrate.LoadArchive(bytes.NewReader(archive), merges, nil))
		must(fmt.Fprint(w, j.Transcript(), slices.Collect(j.Exposures()), j.Counts().Reads, j.Findings(), j.Doubted(kernel.Rechecking), j.Doubted(kernel.Disputed)))
		for _, o := range j.Overruns() {
			must(fmt.Fprint(w, o.Owner, o.Enrollments, o.Groups, o.Acknowledged))
		}
	}
}

// The digests were taken from those releases' code, which made a pass over the job for each merge.
func TestEarlierReleasesArchivesFindAfterManyMergesWhatThoseReleasesFound(t *testing.T) {
	first, second := sha256.New(), sha256.New()
	for seed := range uint64(8) {
		f := shardtest.New(seed)
		f.Enroll(30, 2)
		j := f.Submit(shardtest.Terms(150, 40))
		f.Storm(time.Minute)
		j.Cancel("archived")
		var archive bytes.Buffer
		must(0, j.Snapshot()(&archive))
		noteFindings(first, archive.Bytes(), seed)
	}
	eachStoppedShard(t, func(_ *testing.T, seed uint64, shard stopped) { noteFindings(second, shard.Archive, seed) })
	if got := fmt.Sprintf("%.8x %.8x", first.Sum(nil), second.Sum(nil)); got != "23d83a2c335641a1 42c83005514ca47d" {
		t.Errorf("the findings in archives of 84cb0bb and 59ac79b have the digests %s", got)
	}
}
