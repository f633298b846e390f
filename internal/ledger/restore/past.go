package restore

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/life"
)

// A past is what the blob store has of the cluster's earlier incarnations.
type past struct {
	// facts yields the latest incarnation's first, and stops after an error.
	facts iter.Seq2[[]directory.Fact, error]
	// owners and machines are the highest numbers that may have been given.
	owners, machines uint32
	// reach has the last version of each life, and is never nil.
	reach []uint64
	// latest is the last incarnation's log, or nil if that stored none.
	latest *Log
	// witnessed tells that the witness shows this to be all.
	witnessed bool
}

// readPast fails if the store is known to lack a decision, unless the operator has waived that.
// It goes by the stored logs, or by the register if the cluster last ran a release that stored none.
func (k *Keeper) readPast(ctx context.Context, expected directory.Expected) (past, error) {
	own := Marks(k.Blobs, k.Vault).Name
	var seen Witnessed
	last, _, err := life.Of(k.Blobs, k.Vault).Load(ctx) // first, since a log is stored before this tells of it
	if err == nil && !expected.Waived {
		seen, err = AskWitness(ctx, k.Blobs, k.CurrentWitness(), k.Vault, own)
	}
	var logs Logs
	if err == nil {
		logs, err = ReadLogs(ctx, k.Blobs, k.Vault, own)
	}
	if err = cmp.Or(err, seen.Check(logs)); err != nil {
		return past{}, err
	}
	logs = logs.Opened()
	if len(logs) == 0 {
		return k.readRegister(ctx, expected)
	}
	if err := logs.check(max(expected.Version, last.Reached)); err != nil && !expected.Waived {
		return past{}, err
	}
	p := logs.past()
	p.latest, p.witnessed = &logs[0], seen.proves(logs[0])
	return p, nil
}

func (k *Keeper) readRegister(ctx context.Context, expected directory.Expected) (p past, err error) {
	p.facts = k.Register.Earlier(ctx, expected)
	if err := k.Register.Check(ctx, expected); err != nil {
		return p, err
	}
	p.owners, p.machines, err = k.Register.Reserved(ctx)
	if err != nil {
		return p, err
	}
	p.reach, err = k.Register.Reach(ctx)
	return p, err
}

func (logs Logs) past() (p past) {
	byLife := map[uint32]uint64{}
	for _, log := range logs {
		// One number is left vacant, which marks those after it as doubtful if this store turns out to be old.
		owners, machines := log.NumbersGiven()
		p.owners = max(p.owners, owners+1)
		p.machines = max(p.machines, machines+1)
		// A life's own log is deleted once the next has opened, which then speaks for it.
		for _, version := range append(slices.Clone(log.Inquest().Reach), log.Version()) {
			byLife[directory.LifeOf(version)] = max(byLife[directory.LifeOf(version)], version)
		}
	}
	p.reach = slices.Sorted(maps.Values(byLife))
	p.facts = func(yield func([]directory.Fact, error) bool) {
		for _, log := range logs {
			if !yield(log.facts(), nil) {
				return
			}
		}
	}
	return p
}

func (log Log) facts() []directory.Fact {
	facts := log.Facts(0)
	for i := range facts {
		if facts[i].Job != nil {
			facts[i].Written = log.Version()
		}
	}
	return append(facts, log.HistoryFact(0), directory.Fact{History: &directory.History{Epochs: log.Inquest().Epochs}})
}
