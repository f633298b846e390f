package gate

import (
	"slices"
	"testing"

	"capline/internal/proto/wire"
)

func TestAJobAtTheEndOfALongListOfRefusedOnesIsNotDealtAndIsSaidToRun(t *testing.T) {
	r := newRig(t)
	var refused wire.Unserved
	for i := range 1000 {
		refused = append(refused, [16]byte{byte(i >> 8), byte(i)})
	}
	r.out.Send(append(refused, secret.ID()).Append(nil))
	if verdict, _ := r.send(r.forward(1, firstAsk)); verdict.Status != wire.Answered || verdict.Grants > 0 || r.reads() != 0 {
		t.Fatalf("the verdict is %+v", verdict)
	}
	if running := <-r.running; !slices.Equal(running, wire.Unserved{secret.ID()}) {
		t.Errorf("%v are said to run", running)
	}
}
