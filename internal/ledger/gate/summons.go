package gate

import (
	"slices"

	"capline/internal/policy"
	"capline/internal/proto/wire"
)

// summon sends a shard's summonses to every placer. Only they know which has a machine, and each name costs three bytes.
func (g *Gate) summon(all wire.Summons) {
	if len(all.Now)+len(all.Soon) == 0 {
		return
	}
	g.metrics.calledOff.Add(float64(len(all.Now)))
	g.metrics.summoned.Add(float64(len(all.Soon)))
	var frames []byte
	for now := range slices.Chunk(all.Now, wire.MaxSummoned) {
		frames = (&wire.Summons{Shard: all.Shard, Now: now}).Append(frames)
	}
	for soon := range slices.Chunk(all.Soon, wire.MaxSummoned) {
		frames = (&wire.Summons{Shard: all.Shard, Soon: soon}).Append(frames)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for l := range g.links {
		l.out.Send(frames)
	}
}

// tellOfAbsence passes a placer's word on a machine to a policy.
func tellOfAbsence(p *policy.Policy, gone wire.Gone) {
	if gone.SilentFor > 0 {
		p.Missed(gone.Machine, gone.SilentFor)
		return
	}
	p.Gone(gone.Machine)
	p.Left(gone.Enrollment)
}
