package control

import (
	"context"

	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// readCharges shows visit, in order, who had been given each group by the end of a run. It returns how many groups there are.
func (c *caller) readCharges(ctx context.Context, run *directory.Job, visit func(group uint32, readers []ident.Enrollment)) (groups uint32, _ error) {
	var read archive.ChargeReader
	under, err := c.Archives.KeepCharges(ctx, c.directory, run.Order.Input(), run.Order.ID)
	if err == nil {
		_, err = c.Archives.ReadCharges(ctx, archive.ChargesOf(run.Order.Input(), under), func(part []byte) error {
			read.Next(part, func(group uint32, readers []ident.Enrollment) bool {
				visit(group, readers)
				return false
			})
			return nil
		})
	}
	return read.Groups, c.unlessOvertaken(ctx, run, err)
}
