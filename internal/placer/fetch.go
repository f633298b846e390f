package placer

import (
	"errors"
	"slices"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A listing is the groups that a shard last said a machine holds. It allows one Fetch.
type listing struct {
	shard ident.Shard
	parts []wire.VerdictPart
}

// keepListing copies the parts of a verdict with Again.
func (s *session) keepListing(shard ident.Shard, parts []wire.VerdictPart) {
	s.takeListing(shard)
	if len(parts) == 0 {
		return
	}
	parts = slices.Clone(parts)
	for i := range parts {
		parts[i].Groups = slices.Clone(parts[i].Groups)
	}
	s.listingsMu.Lock()
	defer s.listingsMu.Unlock()
	s.listings = append(s.listings, listing{shard, parts})
}

func (s *session) takeListing(shard ident.Shard) (parts []wire.VerdictPart) {
	s.listingsMu.Lock()
	defer s.listingsMu.Unlock()
	if i := slices.IndexFunc(s.listings, func(l listing) bool { return l.shard == shard }); i >= 0 {
		parts = s.listings[i].parts
		s.listings = slices.Delete(s.listings, i, i+1)
	}
	return parts
}

// fetch sends the records that a machine lacks, but only of groups that the ledger has said it holds.
func (s *session) fetch(body []byte) error {
	var fetch wire.Fetch
	if err := fetch.Decode(body); err != nil {
		return err
	}
	unlisted := len(fetch.Records)
	for _, part := range s.takeListing(fetch.Shard) {
		t := s.newTransfer(fetch.Shard, &part)
		t.offsets = map[uint32]uint32{}
		var groups []uint32
		for _, rest := range fetch.Records {
			if _, twice := t.offsets[rest.Group]; !twice && rest.Job == part.Job && slices.Contains(part.Groups, rest.Group) {
				groups, t.offsets[rest.Group] = append(groups, rest.Group), rest.Offset
			}
		}
		unlisted -= len(groups)
		if len(groups) > 0 {
			s.startTransfer(t.prepare(groups, bids.Offer{}))
		}
	}
	if unlisted > 0 {
		return errors.New("a machine asked for a record that it does not hold")
	}
	return nil
}

func (s *session) wantModule(body []byte) error {
	var want wire.WantModule
	if err := want.Decode(body); err != nil {
		return err
	}
	if !s.proven.Load() {
		return errors.New("a machine asked for a module before any work")
	}
	s.pacer.charge(moduleCost)
	s.startTransfer(func() {
		p := s.placer
		module, err := p.supply.Module(s.ctx, want.Job, want.Module)
		if err != nil {
			p.log.Debug("cannot read a module", "job", want.Job, "error", err)
			p.noteFailure(s.ctx, want.Job, err, func() error {
				_, err := p.supply.Module(p.ctx, want.Job, want.Module)
				return err
			})
		}
		s.sendItem(wire.Piece{Job: want.Job, Item: wire.ModuleItem, Offset: want.Offset}, module)
	})
	return nil
}
