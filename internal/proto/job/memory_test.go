package job

import (
	"testing"

	"capline/internal/proto/spec"
)

func TestALargeJobCountsItsTablesAtAnyNumberOfOwners(t *testing.T) {
	const owners, grants = 2_000_000, 1_000_000
	early := Order{Terms: Terms{Groups: 600_000, Cap: 3000, Checks: 1}, Owners: 1000}
	late := early
	late.Owners = owners
	tables := late.Reservation() - early.Reservation()
	if tables < 3*4*owners || late.Overgrowth(grants, owners+1) != 0 {
		t.Errorf("it reserves %d bytes for its owners, and outgrows that by %d", tables, late.Overgrowth(grants, owners+1))
	}
	if outgrown := early.Overgrowth(grants, owners+1); outgrown != tables {
		t.Errorf("owners who came after the job count for %d bytes, and those before it for %d", outgrown, tables)
	}
}

func TestALargeJobsMemoryDoesNotDependOnItsRecords(t *testing.T) {
	placed := func(groups, resultBytes uint32, combine bool) Terms {
		terms := Terms{Groups: groups, Documents: 5 * uint64(groups), Cap: groups / 200, Checks: 1, Combine: combine}
		terms.Function = spec.Spec{Module: spec.Hash{1}, Format: spec.Current, ResultBytes: resultBytes, SummaryBytes: 320, Large: resultBytes > spec.MaxLabelBytes}
		terms.PlaceResults()
		return terms
	}
	for combine, most := range map[bool]int64{false: 175, true: 630} {
		const groups = 20_000_000
		want := placed(groups, spec.MaxResultBytes, combine).Reservation()
		t.Logf("with combine %v: %d bytes", combine, want)
		for _, resultBytes := range []uint32{16, 112, 255, 256} {
			if got := placed(groups, resultBytes, combine).Reservation(); got != want || got > groups*most {
				t.Errorf("with combine %v, records of %d bytes take %d, and the longest %d", combine, resultBytes, got, want)
			}
		}
		if f := placed(100_000, 112, combine).Function; f.Large || f.Unsummed {
			t.Error("a smaller job's short records leave memory")
		}
	}
}
