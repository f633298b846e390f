package control

import (
	"context"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
)

const (
	// weightPerInherit keeps a command at about a megabyte, or two with the longest names. A hash weighs one.
	weightPerInherit = 2000
	weightOfJob      = 8
)

// inherit opens a restored directory, once it has all that earlier incarnations saved. The restore itself could not
// do that, because the old ledgers may go on deciding until they are stopped.
func (s *Server) inherit(ctx context.Context, d *localDirectory) error {
	var restored bool
	var expected directory.Expected
	if err := d.barrier(ctx, func(state *directory.State) { restored, expected = state.AwaitsRegister(), state.ExpectedRegister() }); err != nil || !restored {
		return err
	}
	var count int
	for facts, err := range s.register.Earlier(ctx, expected) {
		if err == nil {
			err = d.inheritFacts(ctx, facts)
		}
		if count += len(facts); err != nil {
			return err
		}
	}
	if err := s.inheritArchives(ctx, d); err != nil {
		return err
	}
	superseded, err := s.Vault.OtherIncarnations(ctx)
	if err == nil {
		_, err = d.commit(ctx, directory.Command{Inherit: &directory.Inherit{Last: true, Superseded: superseded}}, nil)
	}
	if err == nil {
		s.Logger.Info("the restored cluster has read the register", "facts", count)
	}
	return err
}

func (d *localDirectory) inheritFacts(ctx context.Context, facts []directory.Fact) error {
	for len(facts) > 0 {
		n := 0
		for weight := 0; n < len(facts) && weight < weightPerInherit; n++ {
			if weight += max(1, len(facts[n].Merge)); facts[n].Job != nil {
				weight += weightOfJob
			}
		}
		if _, err := d.commit(ctx, directory.Command{Inherit: &directory.Inherit{Facts: facts[:n]}}, nil); err != nil {
			return err
		}
		facts = facts[n:]
	}
	return nil
}

// inheritArchives finds the archives that the register lacks, because the ledgers stopped just after writing them.
func (s *Server) inheritArchives(ctx context.Context, d *localDirectory) error {
	var unsure []directory.Job
	var merges int
	d.inspect(func(state *directory.State) {
		unsure = slices.DeleteFunc(slices.Clone(state.Jobs()), func(j directory.Job) bool { return !j.MayHaveLaterArchive() })
		merges = len(state.Merges())
	})
	for _, j := range unsure {
		for info, err := range s.Blobs.List(ctx, archivePrefix(j.Order.ID)) {
			if err == nil && (j.Archive == nil || j.Archive.Key != info.Key) {
				err = s.inheritArchive(ctx, d, &directory.Archive{Job: j.Order.ID, Key: info.Key, Bytes: info.Size, Merges: merges})
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Server) inheritArchive(ctx context.Context, d *localDirectory, archive *directory.Archive) error {
	status, err := s.statusInArchive(ctx, archive)
	if api.CodeOf(err) == api.Damaged {
		s.Logger.Warn("the restored cluster passes over an archive that it cannot use", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	describe(archive, &status)
	fact := directory.JobFact{Place: directory.Archived, Archive: archive}
	fact.Order.ID = archive.Job
	return d.inheritFacts(ctx, []directory.Fact{{Job: &fact}})
}
