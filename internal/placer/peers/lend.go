package peers

import (
	"context"
	"net"

	"capline/internal/placer/supply"
	"capline/internal/proto/wire"
)

// maxFrame is the most that either side sends in one frame.
const maxFrame = supply.MaxLent + 4<<10

// Serve lends from a placer's cache to the peer on conn, until that or ctx ends.
func Serve(ctx context.Context, conn net.Conn, own *supply.Supply) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	out := wire.NewSender(conn)
	context.AfterFunc(ctx, out.Close)
	var records, frame []byte
	for in := wire.NewReader(conn, wire.LinkBuffer, maxFrame); ; {
		batch, err := in.Next()
		if err != nil {
			return
		}
		for kind, body := range batch.All() {
			var asked wire.Borrow
			if kind != wire.KindBorrow || asked.Decode(body) != nil {
				return
			}
			job, atHand := supply.Job{ID: asked.Job, Manifest: asked.Manifest}, false
			if records, atHand = own.TryLend(records[:0], job, asked.Groups); atHand {
				frame = (&wire.Loan{ID: asked.ID, Records: records}).Append(frame[:0])
				out.Send(frame)
				continue
			}
			go func() { // The supply bounds how many wait.
				out.Send((&wire.Loan{ID: asked.ID, Records: own.Lend(ctx, nil, job, asked.Groups)}).Append(nil))
			}()
		}
	}
}
