package clock

import (
	"context"
	"fmt"
	"time"

	"capline/internal/base/sleep"
)

const agreePause = 5 * time.Millisecond

// Agreed waits for a time that does not rest on this ledger's clock alone, which takes a moment after it starts.
func (c *Clock) Agreed(ctx context.Context) (Span, error) {
	for {
		if now, agreed := c.Now(); agreed {
			return now, nil
		} else if !sleep.For(ctx, agreePause) {
			return now, fmt.Errorf("this ledger has yet to compare its clock with another's: %w", ctx.Err())
		}
	}
}
