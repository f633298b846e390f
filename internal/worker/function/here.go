package function

import (
	"context"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// RunHere returns a group's records on the customer's machine. They need no room in a result, which guards the ledgers' memory.
func RunHere(ctx context.Context, program Program, docs [][]byte) ([]Record, error) {
	p, isModule := program.(moduleProgram)
	if !isModule || p.spec.Format == 0 {
		result, err := program.Run(ctx, docs)
		if err != nil {
			return nil, err
		}
		return program.Records(result)
	}
	if err := checkGroup(docs); err != nil {
		return nil, err
	}
	each := p.Each()
	// No owner has to agree, so an earlier release's job has its lines matched too, and any job's may be as long as it allows.
	p.spec.Format, p.spec.Large = spec.Matched, true
	if each && p.description.Each { // Only then may its documents be batched.
		p.spec.Format = spec.MatchedOneByOne
	}
	if !each {
		whole, err := p.runBy(ctx, sandbox.RunLongest, docs)
		switch {
		case err == nil:
			return p.read(whole.entries)
		case !isOwnFault(err):
			return nil, err
		case len(docs) == 1:
			return p.read([]entry{p.failed(err)})
		}
		ctx = sandbox.WithBudget(ctx, timeFor(p.spec, docs))
	}
	entries := make([]entry, len(docs))
	pieceOf, stop := p.piecesOf(ctx, docs)
	defer stop()
	for i := range docs {
		one, err := pieceOf(i)
		if err != nil {
			return nil, err
		}
		entries[i] = one.entry
	}
	records, err := p.read(entries)
	p.markApart(records)
	return records, err
}

// markApart takes the records of a group whose documents were run one by one.
func (p moduleProgram) markApart(records []Record) {
	if len(records) > 1 && SeesGroups(p) {
		for i := range records {
			records[i].Apart = records[i].Label != ""
		}
	}
}

// MarkIfApart marks the records that an earlier release made of a group on the customer's machine, if they show that it ran
// the documents one by one: some have failed, or no result has room for them all.
func MarkIfApart(program Program, records []Record) {
	hasFailed := func(r Record) bool { return r.Failure != exchange.NoFailure }
	if p, _ := program.(moduleProgram); SeesGroups(program) && (slices.ContainsFunc(records, hasFailed) || !HaveRoom(p, records)) {
		p.markApart(records)
	}
}

// HaveRoom is false for a group's records that no volunteer's result could hold.
func HaveRoom(program Program, records []Record) bool {
	p, isModule := program.(moduleProgram)
	if !isModule || p.spec.Format == 0 || p.spec.ResultBytes > 0 && len(records) <= RoomFor(p) {
		return true
	}
	var result moduleResult
	for _, record := range records {
		line, _ := p.lines().Store(string(record.Line())) // One that failed takes no room.
		result.entries = append(result.entries, entry{line, record.Failure})
	}
	return result.size() <= p.spec.ResultSize(len(records))
}
