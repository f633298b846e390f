package capacity

import (
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

func TestJobsThatAreNeverSubmittedStoreBoundedData(t *testing.T) {
	r, bound := &Room{ticketed: map[uint32]map[ident.Job]bool{1: {}, 2: {}}}, ident.Job{}
	allows := func(customer uint32, job, file byte) bool {
		id := ident.Job{byte(customer), job}
		r.ticketed[customer][id] = true
		return r.allowData(func(id ident.Job) bool { return id == bound }, id, Data{string(file), spec.MaxDataBytes}) == nil
	}
	for i := range byte(33) {
		if allows(1, i, i) != (i < 31) {
			t.Fatalf("file %d is misjudged", i)
		}
	}
	if !allows(1, 40, 3) || !allows(2, 0, 99) {
		t.Error("the same file again was refused, or another customer's")
	}
	if bound = (ident.Job{1, 0}); !allows(1, 31, 31) {
		t.Error("a job that was admitted still counts")
	}
}
