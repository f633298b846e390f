package placer

import (
	"testing"

	"capline/internal/proto/wire"
)

func TestAMachinesWordEndsOnlyATransferOfWhichItHasSeenSome(t *testing.T) {
	var c credit
	piece := wire.Piece{Item: 7}
	c.decline(wire.Unwanted{Group: 7, Received: 100})
	if !c.isDeclined(&piece, 99) || c.isDeclined(&piece, 100) || c.isDeclined(&wire.Piece{Item: 8}, 0) {
		t.Error("it ends another, or one that a later deal began")
	}
}
