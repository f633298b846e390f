package gate

import (
	"math"
	"testing"

	"capline/internal/proto/wire"
)

func TestABidWhoseNumbersWouldWrapIsRefused(t *testing.T) {
	r, request := newRig(t), firstAsk
	request.Seq = math.MaxUint64 - 1
	if verdict, _ := r.send(r.bid(1, request)); verdict.Status != wire.Refused {
		t.Errorf("the verdict is %+v", verdict)
	}
}
