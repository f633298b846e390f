package directory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func TestAChainOfMergesCostsAJobOnePassOverItsOwner(t *testing.T) {
	for _, owners := range []int{20, 400} {
		s := founded(t, owners)
		for i := 2; i <= owners; i++ {
			do(t, s, merging(s, ownerName(1), ownerName(i)))
		}
		merged, visited := s.MergedOwners(nil), 0
		for members := range merged.since(0) {
			visited += len(members)
		}
		if visited != owners || len(merged.Roster().Merges()) != 1 {
			t.Errorf("a chain of %d enrollments takes %d steps", owners, visited)
		}
		if do(t, s, invitation(Owner, "later")); s.MergedOwners(merged) != merged {
			t.Error("the merges are gone through again, though there is no new one")
		}
		if do(t, s, merging(s, ownerName(2), "later")); s.MergedOwners(merged).Roster().Owner(ident.Enrollment(owners+1)) != 1 || merged.Roster().Merged(ident.Enrollment(owners+1)) {
			t.Error("a later merge is missed, or has changed the owners that a call had")
		}
	}
}

func TestMergedOwnersJudgeAsAPassOverEveryMergeWould(t *testing.T) {
	const owners = 40
	for seed := range uint64(20) {
		r, s := rand.New(rand.NewPCG(seed, 1)), founded(t, owners)
		var merged *MergedOwners
		for id := range byte(25) {
			pick := r.Perm(owners)
			var readers []ident.Enrollment
			for _, i := range pick[:1+r.IntN(8)] {
				readers = append(readers, s.OwnerOf(ident.Enrollment(i+1)))
			}
			archiveReadBy(t, s, id+1, 1+r.Uint32N(10), readersOf(readers...))
			do(t, s, merging(s, ownerName(pick[r.IntN(20)]+1), ownerName(pick[20]+1)))
			merged = s.MergedOwners(merged)
			suspects := perhapsOverCap(s, 0)
			for j := range s.AllJobs() {
				most := 0
				for _, record := range s.MergeLog[j.Archive.Merges:] {
					most = max(most, j.Archive.Readers.Among(s.Union(record.Enrollments)))
				}
				over := uint32(max(1, most))*j.Archive.Status.LargestExposure > j.Archive.Status.CapInForce()
				if merged.KeptStatusStands(j) != (most < 2) || slices.Contains(suspects, j.Order.ID) != over {
					t.Fatalf("seed %d misjudges job %d, of whose readers %d are one", seed, j.Order.ID[0], most)
				}
			}
		}
	}
}
