package job

import "testing"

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
