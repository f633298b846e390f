package submit

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A Request is what the command asks for, besides its documents.
type Request struct {
	Shape
	// Root is the folder of the profile's jobs.
	Root string
	// OnlyNew leaves out the documents that were sent before.
	OnlyNew bool
	// FormerModules has the modules that this very request stood for in earlier releases.
	FormerModules []string
	// SendKept chooses, among all jobs that have lists, those whose kept documents may be sent.
	SendKept func(jobs []ident.Job) ([]ident.Job, error)
	// OtherMatters likewise chooses those whose IDs and names of families mean other documents, and SameMatters those whose IDs mean these.
	OtherMatters, SameMatters func(jobs []ident.Job) ([]ident.Job, error)
}

// An Outcome is the job that has a submit's documents. Even a Refusal may come with one.
type Outcome struct {
	Status api.JobStatus
	// Job is nil if this machine lacks its folder.
	Job *jobdir.Job
	// Sent documents went to the cluster, Kept ones ran on this machine, and Left ones have their rows in other jobs.
	Sent, Kept, Left int
	// Unsent counts those that a job which is carried on leaves to another, which has since ended unread.
	Unsent int
	// Existing tells that this submit had nothing to do for the job.
	Existing bool
}

// A submission is one call of Run.
type submission struct {
	Request
	engine  *Engine
	emit    func(Event)
	scanned *intake.Input
	book    *sent.Book
	index   *sent.Index
	// compared has the jobs whose lists the survey has been through.
	compared []ident.Job
	// doubt says why the families that an earlier job kept are not known. It stops only a new job, since a repeat may be what mends the folder.
	doubt error
	// isListed tells of each row whether any of those lists has its text, and hasRow whether that is under its ID.
	isListed, hasRow []bool
	// withFamilies are the lists that may have had some of the input's.
	withFamilies []sent.List
	// mayBeMembers has those of each job's sent.Named.
	mayBeMembers map[ident.Job]map[string][]uint32

	arranged *Arrangement
	outcome  Outcome
}

// Run finds the job that has a scanned input, or makes one, and uploads what that lacks. It is safe to repeat.
// Of two that run at once with the same documents, the cluster opens one. emit is never called concurrently.
func (e *Engine) Run(ctx context.Context, scanned *intake.Input, request Request, emit func(Event)) (Outcome, error) {
	// The heap is large buffers without pointers, so collecting early costs little and saves a third of the memory.
	defer debug.SetGCPercent(debug.SetGCPercent(40))
	// The index doubles a large input's heap, and its list then takes its place. So until the job opens, little garbage may wait beside them.
	if scanned.Documents >= 1_000_000 {
		debug.SetGCPercent(3)
		debug.FreeOSMemory()
	}
	s := &submission{Request: request, engine: e, emit: emit, scanned: scanned}
	if err := s.prepare(ctx); err != nil || s.outcome.Existing {
		return s.outcome, err
	}
	s.index = nil // Its memory is needed for the upload.
	debug.FreeOSMemory()
	local := s.outcome.Job
	emit(Saved{local})
	err := s.upload(ctx, local)
	if code := api.CodeOf(err); ctx.Err() == nil && (code == api.Refused || code == api.Invalid) && !local.Offered() && !s.book.Has(local.ID()) {
		err = errors.Join(err, local.Discard())
	}
	return s.outcome, err
}

// prepare acts on the decision, as far as a folder that is ready for its upload.
func (s *submission) prepare(ctx context.Context) error {
	w, err := s.wish()
	if err != nil {
		return err
	}
	endTurn, err := s.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer endTurn()
	if s.book, err = s.engine.OpenBook(ctx, s.Root); err != nil {
		return err
	}
	s.index = sent.NewIndex(sent.SourceOf(s.scanned))
	h, err := s.survey(ctx, w)
	if err != nil {
		return err
	}
	d, err := s.underFormerModule(ctx, Decided{Decide(w, h), h})
	if err != nil {
		return err
	}
	switch d.Verdict {
	case Send, SendNew:
		s.emit(d)
		return s.begin(ctx, w, d)
	case CarryOn:
		s.outcome.Unsent = h.Count(sent.New)
		return s.carryOn(ctx, d.Job)
	}
	return s.sendNothing(ctx, d)
}

func (s *submission) carryOn(ctx context.Context, j *Earlier) error {
	s.outcome.Job = j.Folder.job
	s.emit(CarryingOn{s.outcome.Job})
	if err := s.adopt(ctx); err != nil {
		return err
	}
	return s.giveName()
}

// giveName lets the name that was asked for open a job that exists.
func (s *submission) giveName() error {
	if name := s.Options.Name; name != "" && name != s.outcome.Job.Name() {
		s.emit(Aliased(name))
		return s.outcome.Job.AddAlias(name)
	}
	return nil
}

// sendNothing names the job that has all of the documents, if the cluster has one.
func (s *submission) sendNothing(ctx context.Context, d Decided) error {
	if d.IsRepeat {
		if err := d.Job.Folder.job.Claim(); err != nil {
			return err
		}
	}
	if j := d.Job; j != nil && j.Status != nil && d.Verdict != MayBeRepeat && d.Verdict != Wider {
		s.outcome = Outcome{Status: *j.Status, Sent: j.Documents, Existing: true}
		if j.Folder != nil {
			s.outcome.Job = j.Folder.job
		}
	}
	if d.Verdict != Exists {
		return &Refusal{d}
	}
	s.emit(d)
	if err := s.giveName(); err != nil || s.outcome.Status.State.Ended() {
		return err
	}
	return s.engine.mend(ctx, s.outcome.Job)
}

// begin arranges a new job, and fixes what the record will say of it.
func (s *submission) begin(ctx context.Context, w Wish, d Decided) (err error) {
	fates := make([]sent.Fate, s.scanned.Documents)
	if d.Verdict == SendNew {
		fates = d.fatesOfNew()
		s.keepRestored(d.History, fates)
		if err := s.checkLeftFamilies(ctx, d.History, fates); err != nil {
			return err
		}
	}
	if s.doubt != nil {
		return s.doubt
	}
	secret, err := s.withhold(ctx, d.withheld, fates, s.emit)
	if err != nil {
		return err
	}
	if s.arranged, err = s.Arrange(ctx, s.scanned, fates, s.emit); err != nil {
		return err
	}
	if j, err := s.findUnlisted(ctx, w); err != nil {
		return err
	} else if j != nil {
		return s.completeUnlisted(ctx, j, d.History)
	}
	if err := s.checkUnreadColumns(fates); err != nil {
		return err
	}
	if err := s.checkFamiliesAreWhole(ctx, d.withheld, fates); err != nil {
		return err
	}
	if err := s.adopt(ctx); err != nil {
		return err
	}
	if err := s.noteEarlierRows(ctx, d.History); err != nil {
		return err
	}
	secret = append(secret, s.arranged.secret...)
	families, err := factsOf(s.scanned, secret)
	if err != nil {
		return err
	}
	_, err = s.outcome.Job.List(ctx, s.book, s.index, sent.Contents{
		Request: w.Request, Kinship: w.Kinship, KeptOnlyKnown: len(secret) == 0 && d.keepsOnlyKnown(fates), Fates: fates, Secret: secret, Families: families,
	})
	return err
}

// adopt stops a job that would be refused before a secret is made for it. It then finds or makes the folder, unless the outcome has one.
func (s *submission) adopt(ctx context.Context) error {
	terms, err := s.Options.Terms(s.arranged.Sent.Groups)
	if err != nil {
		return err
	}
	plan, err := api.Plan.Call(ctx, s.engine.caller, api.PlanRequest{Terms: terms, InputBytes: uint64(s.arranged.Bytes())})
	if err != nil {
		return err
	} else if plan.Refusal != "" {
		return &Refusal{Planned{s.arranged, terms, plan}}
	}
	s.emit(Planned{s.arranged, terms, plan})
	in, o := s.arranged.input(ctx), &s.outcome
	if o.Job == nil {
		if o.Job, err = s.findOrMakeJob(ctx, in); err != nil {
			return err
		}
	}
	o.Sent, o.Kept, o.Left = s.arranged.Sent.Documents, count(s.arranged.fates, sent.Keep), count(s.arranged.fates, sent.Leave)
	return s.furnish(ctx, o.Job, in)
}

// findOrMakeJob passes over a folder whose job has ended unread, since its documents are to be sent again.
func (s *submission) findOrMakeJob(ctx context.Context, in jobdir.Input) (*jobdir.Job, error) {
	for {
		local, err := jobdir.FindUnsubmitted(s.Root, in, s.Options)
		if err != nil {
			return nil, err
		} else if local == nil {
			return jobdir.NewJob(s.Root, in, s.Options)
		}
		isUnread, err := s.book.IsUnread(ctx, local.ID())
		if isUnread {
			err = local.Retire()
		} else if err == nil {
			s.emit(CarryingOn{local})
			return local, nil
		}
		if err != nil {
			return nil, err
		}
	}
}

// furnish must come before the input is settled. Its claim comes before any change to what showed the job to be unfinished.
func (s *submission) furnish(ctx context.Context, local *jobdir.Job, in jobdir.Input) error {
	if s.Options.FreshBudget {
		if err := local.Claim(); err != nil {
			return err
		}
	}
	if err := local.Furnish(ctx, in, s.Options); err != nil {
		return err
	}
	return errors.Join(local.NoteReading(s.scanned), local.SaveOrigin(s.scanned))
}

// runKept labels the documents that are not sent.
func (s *submission) runKept(ctx context.Context, local *jobdir.Job, arranged *Arrangement) error {
	lacking, err := results.TallyKept(local)
	if err != nil || lacking.Missing == 0 {
		return err
	}
	finder := arranged.kept.Finder()
	groups, err := results.NewReader(s.engine.caller, s.engine.tried).FinishKept(ctx, local, results.FinishOptions{
		Documents: func(_ uint32, ids []string) ([]intake.Document, error) { return finder.Find(ctx, ids) },
		Progress:  func(groups int) { s.emit(RunningHere(groups)) },
	})
	if err != nil {
		return fmt.Errorf("running on this machine: %w", err)
	}
	s.emit(RanHere(groups))
	if lacking, err = results.TallyKept(local); lacking.Failed > 0 {
		s.emit(FailedHere(lacking.Failed))
	}
	return err
}

// upload runs what is kept first, so that a job that is open has all of those rows.
func (s *submission) upload(ctx context.Context, local *jobdir.Job) (err error) {
	if err := s.runKept(ctx, local, s.arranged); err != nil {
		return err
	}
	opened := sync.OnceFunc(func() { // The documents' digests are needed no more.
		s.scanned.Settle()
		debug.SetGCPercent(40)
	})
	seen := &surveyed{s.compared, s.book.PassedOver(), s.book.Readers()}
	s.outcome.Status, err = s.engine.submitAfter(ctx, seen, local, s.arranged.input(ctx), func(p jobdir.Progress) {
		opened()
		s.emit(p)
	})
	return err
}
