package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/erase"
	"capline/internal/proto/ident"
)

func TestTheStacksOfCallsWithSecretsTakeUnderATenthOfMemoryAndLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory = 512 << 20
		room, admitted := newSecretShares(memory), map[byte]int64{}
		for customer := range byte(30) {
			for range 100 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				if _, err := room.take(ctx, ident.Hash{customer}, 1); err == nil {
					admitted[customer]++
				}
				cancel()
			}
		}
		var stacks int64
		for _, calls := range admitted {
			stacks += calls * erase.StackBytes
		}
		if stacks > memory/10 || len(admitted) < 2 {
			t.Errorf("%v calls were let in, with %d MiB of stacks", admitted, stacks>>20)
		}
	})
}
