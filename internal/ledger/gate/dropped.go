package gate

import (
	"fmt"
	"log/slog"
	"strings"

	"capline/internal/kernel"
	"capline/internal/proto/ident"
)

// maxNamed bounds the line that is logged for one entry.
const maxNamed = 256

// droppedGrants are those of an entry whose replies were never sealed, since a job ended first and took its secret with it.
// Their charges stand, so the log says why an owner is charged for more than it was sent.
type droppedGrants struct {
	count int
	named []string
}

func (d *droppedGrants) add(reply *kernel.Reply) {
	for i := range reply.Grants {
		grant := &reply.Grants[i]
		if grant.From() == kernel.Again {
			continue
		}
		d.count++
		if len(d.named) < maxNamed {
			d.named = append(d.named, fmt.Sprintf("%d:%v/%v", reply.Enrollment, grant.Order().ID, grant.Held().Task))
		}
	}
}

func (d *droppedGrants) log(logger *slog.Logger, shard ident.Shard) {
	if d.count > 0 {
		logger.Info("charged for keys that were not sent, since a job's secret had gone", "shard", shard, "count", d.count, "unsent", strings.Join(d.named, ","))
	}
}
