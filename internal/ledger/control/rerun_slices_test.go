package control

import (
	"testing"

	"capline/internal/proto/api"
)

func TestEachSliceOfARerunGetsRoomForItsOwnDocuments(t *testing.T) {
	if got := declaredFor(&api.SubmitRequest{SliceDocuments: []uint64{3, 41}}, 1, 2); got != 41 {
		t.Errorf("the slice with the large group is taken to run %d documents", got)
	}
	if got := declaredFor(&api.SubmitRequest{RunDocuments: 44}, 1, 2); got != 0 {
		t.Errorf("the whole job's documents give a slice %d, and not the most that it could have", got)
	}
}
