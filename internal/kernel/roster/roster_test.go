package roster_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"capline/internal/base/image"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

type enrollments = []ident.Enrollment

func reload(t *testing.T, r *roster.Roster) *roster.Roster {
	var saved bytes.Buffer
	loaded := new(roster.Roster)
	if err := errors.Join(image.Capture("", r.Visit)(&saved), image.Load(&saved, "", loaded.Visit)); err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestChainsOfMergesMakeOneOwnerKnownByItsLowestEnrollment(t *testing.T) {
	const n = 40
	random, r := rand.New(rand.NewPCG(1, 1)), new(roster.Roster)
	owners := make(enrollments, n+1)
	for e := range owners {
		owners[e] = ident.Enrollment(e)
	}
	for range 30 {
		a, b := ident.Enrollment(1+random.IntN(n)), ident.Enrollment(1+random.IntN(n))
		low, high := min(owners[a], owners[b]), max(owners[a], owners[b])
		members := map[ident.Enrollment]enrollments{}
		for e := range owners {
			if owners[e] == high {
				owners[e] = low
			}
			members[owners[e]] = append(members[owners[e]], ident.Enrollment(e))
		}
		if union := r.Union(roster.Merge{a, b, a}); !slices.Equal(union, members[low]) {
			t.Fatalf("a merge of %d and %d would give %v, and not %v", a, b, union, members[low])
		}
		r.Merge(roster.Merge{a, b, a})
		r = reload(t, r)
		for e, owner := range owners {
			if e := ident.Enrollment(e); r.Owner(e) != owner || !slices.Equal(r.Members(e), members[owner]) {
				t.Fatalf("enrollment %d has the owner %d with %v, and not %d", e, r.Owner(e), r.Members(e), owner)
			}
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add([]byte{1, 2, 1, 7})
	f.Add([]byte{1, 0})
	f.Add([]byte{1, 1, 0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, data []byte) {
		r := new(roster.Roster)
		if image.Load(bytes.NewReader(data), "", r.Visit) == nil && !reflect.DeepEqual(r.Merges(), reload(t, r).Merges()) {
			t.Fatal("the merges change when the roster is saved and loaded")
		}
	})
}
