package submit

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/matter"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A membership is how a batch stands to the matters that have names.
type membership struct {
	// members has the jobs of the request's matter, and foreign those of all others, with their names.
	members []ident.Job
	foreign map[ident.Job]string
	// named has those that the customer named as of its matter.
	named []ident.Job
	// joined has the jobs of its matter once it is submitted, which may be more.
	joined []ident.Job
	// disowned are those that the matter's earlier batches said to be of another.
	disowned []ident.Job
	// hasRow tells of each document whether a job of joined that still exists has its row.
	hasRow []bool
	// replaces counts the documents that the matter has with another text.
	replaces int
	// latest is the last run of any of the members, or nil.
	latest *api.JobStatus
	// records are those of all jobs.
	records []matter.Record
}

// MatterPrefix marks a matter's name where a job's could be meant.
const MatterPrefix = "matter:"

// IsDecimal reports whether a name is a number, as many firms' matters are. It may also be the start of a job's ID.
func IsDecimal(name string) bool { return strings.Trim(name, "0123456789") == "" }

// checkNames keeps a matter's name from meaning a job too.
func (s *submission) checkNames(ctx context.Context) error {
	const leastPrefix = 4
	name := s.Matter
	switch err := words.CheckName(name); {
	case name == "":
		return nil
	case err != nil:
		return api.Errorf(api.Invalid, "for a matter, %v", err)
	case s.Options.FreshBudget:
		return api.Errorf(api.Invalid, "a matter's batch takes no fresh budget")
	case strings.HasPrefix(name, MatterPrefix), len(name) >= leastPrefix && !IsDecimal(name) && strings.Trim(strings.ToLower(name), "0123456789abcdef") == "":
		return api.Errorf(api.Invalid, "a matter cannot be named %q, which reads as the start of a job's ID or as %sNAME: add a word", name, MatterPrefix)
	case name == s.Options.Name:
		return errNameOfBoth(name)
	}
	jobs, err := s.engine.caller.Jobs(ctx)
	if len(s.standing.members) == 0 && slices.ContainsFunc(jobs, func(j api.JobStatus) bool { return j.Name == name }) {
		return errNameOfBoth(name)
	}
	for _, j := range jobs { // They are oldest first.
		if slices.Contains(s.standing.members, j.ID) || j.Rerun != nil && slices.Contains(s.standing.members, j.Rerun.Input) {
			s.standing.latest = &j
		}
	}
	return err
}

// noteChanges tells of a batch that replaces rows, or whose rows will not be like those of the matter's latest run. Only that run's folder has its parameters.
func (s *submission) noteChanges() {
	if s.standing.replaces > 0 {
		s.emit(Replaces(s.standing.replaces))
	}
	latest := s.standing.latest
	if latest == nil {
		return
	}
	own, other := s.Options.Function, latest.Terms.Function
	local, _ := s.folderOf(latest.ID)
	if own.Module != other.Module || own.Data != other.Data || own.Cost != other.Cost || local != nil && !bytes.Equal(local.Record().Params, s.Options.Params) {
		s.emit(OtherFunction{latest.ID})
	}
}

func errNameOfBoth(name string) error {
	return api.Errorf(api.Invalid, "%q would name both a job and a matter: give one of them another name. The operator sees a job's, and never a matter's", name)
}

// findMembership answers for the customer wherever a name does.
func (s *submission) findMembership(records []matter.Record) error {
	st := s.standing
	st.foreign, st.records = map[ident.Job]string{}, records
	for name, all := range matter.Named(records) {
		if name == s.Options.Name {
			return errNameOfBoth(name)
		} else if name != s.Matter {
			for _, job := range matter.Jobs(all) {
				st.foreign[job] = name
			}
			continue
		}
		st.members = matter.Jobs(all)
		for _, r := range all {
			st.disowned = append(st.disowned, r.Other...)
		}
	}
	for _, job := range st.said.Same {
		if name := st.foreign[job]; name != "" {
			return &Refusal{OfNamedMatter{name, job, s.Matter}}
		}
	}
	st.named, st.said.Same = st.said.Same, slices.Concat(st.said.Same, st.members)
	st.said.Other = slices.DeleteFunc(slices.Concat(st.said.Other, st.disowned), func(job ident.Job) bool { return slices.Contains(st.members, job) })
	if s.Matter != "" || s.Options.FreshBudget {
		for job := range st.foreign {
			st.said.Other = append(st.said.Other, job)
		}
	}
	return nil
}

// noteLinks takes the batch once it is linked. One with no name that looks like a named matter's is refused, if it needs a job.
func (s *submission) noteLinks(batch *matter.Batch) (err error) {
	st := s.standing
	if s.Matter == "" {
		for _, r := range st.links.Matter {
			if name := st.foreign[r.Job]; name != "" {
				st.stray = OfNamedMatter{Name: name, Job: r.Job}
			}
		}
		for _, c := range st.links.Collisions {
			if name := st.foreign[c.Job]; name != "" && c.Matters {
				st.stray = OfNamedMatter{Name: name, Job: c.Job}
			}
		}
		return nil
	}
	st.joined = slices.Concat(st.said.Same, matter.Jobs(st.links.Matter))
	st.hasRow, err = batch.HaveRows(slices.DeleteFunc(slices.Clone(st.links.Matter), func(r matter.Record) bool { return s.book.IsGone(r.Job) }))
	return err
}

// markOutsiders sees to it that each of the batch's documents has a row in its own matter, and that the name gets on record.
func (s *submission) markOutsiders(h *History) {
	st := s.standing
	for _, l := range s.older {
		if !slices.Contains(st.said.Same, l.Job) && !s.hasMostOf(l) {
			continue
		}
		st.joined = append(st.joined, l.Job)
		for row := range st.hasRow {
			st.hasRow[row] = st.hasRow[row] || l.hasRow(uint32(row)) && !l.Gone
		}
	}
	for row, like := range h.Likeness {
		if like >= sent.Kept && !st.hasRow[row] {
			h.Likeness[row] = sent.Copy
		}
	}
	// Only a job puts a link on record, and a job needs a row of its own.
	linksMore := slices.ContainsFunc(st.joined, func(job ident.Job) bool { return !slices.Contains(st.members, job) })
	if linksMore && h.Count(sent.New)+h.Count(sent.Copy) == 0 {
		h.Likeness[0] = sent.Copy
	}
}

// isOutside reports whether a job cannot stand for a batch of the request's matter.
func (s *submission) isOutside(j *Earlier) bool {
	return s.Matter != "" && (j.Gone || !slices.Contains(s.standing.members, j.Job))
}

// takesSameJobs reports whether a batch that has opened meanwhile took into another matter a job that this one takes in.
func (s *submission) takesSameJobs(r matter.Record) bool {
	joined := slices.Concat(s.standing.joined, matter.Jobs(s.standing.links.Matter))
	return r.Name != "" && r.Name != s.Matter && slices.ContainsFunc(r.Same, func(job ident.Job) bool { return slices.Contains(joined, job) })
}

// checkRunNames keeps the names of a job's reruns from hiding a matter's, as findMembership does for an upload's.
func (e *Engine) checkRunNames(ctx context.Context, of *jobdir.Job, names ...string) error {
	if strings.Join(names, "") == "" {
		return nil
	}
	matters, err := e.reader().MatterNames(ctx, filepath.Dir(of.Dir()))
	if i := slices.IndexFunc(names, func(name string) bool { return slices.Contains(matters, name) }); i >= 0 {
		return errNameOfBoth(names[i])
	}
	return err
}
