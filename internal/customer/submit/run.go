package submit

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/customer/deposit"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/matter"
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
	// Matter is the name of the one that the documents are a batch of, if it has one. It implies OnlyNew. The next three are only for such a batch.
	Matter string
	// HasChangedTexts lets over a quarter of it resemble texts that were sent, and lets it give any of the matter's IDs to other texts.
	HasChangedTexts bool
	// RunHereFor is how long it may run on this machine before Confirm is asked. With no Confirm the answer is no.
	RunHereFor time.Duration
	Confirm    func(WorkHere) bool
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

// manyDocuments is the size of input from which memory is worth time.
const manyDocuments = 1_000_000

// A submission is one call of Run.
type submission struct {
	Request
	engine  *Engine
	emit    func(Event)
	scanned *intake.Input
	// hasHuge tells that one of its documents is huge.
	hasHuge bool
	book    *sent.Book
	index   *sent.Index
	// compared has the jobs whose lists the survey has been through.
	compared []ident.Job
	// sendKept has those that the request's SendKept has chosen.
	sendKept []ident.Job
	// doubt says why the families that an earlier job kept are not known. It stops only a new job, since a repeat may be what mends the folder.
	doubt    error
	standing *standing
	// older are the lists that have no record of their rows, and may have to do with the input.
	older []olderList
	// mayBeMembers has those of each job's sent.Named.
	mayBeMembers map[ident.Job]map[string][]uint32
	// isLike has the jobs with any of the texts, and lettered is as noteLettered leaves it.
	isLike   map[ident.Job]bool
	lettered []bool

	arranged *Arrangement
	outcome  Outcome
}

// Run finds the job that has a scanned input, or makes one, and uploads what that lacks. It is safe to repeat.
// Of two that run at once with the same documents, the cluster opens one. emit is never called concurrently.
func (e *Engine) Run(ctx context.Context, scanned *intake.Input, request Request, emit func(Event)) (Outcome, error) {
	// The heap is large buffers without pointers, so collecting early costs little and saves a third of the memory.
	defer debug.SetGCPercent(debug.SetGCPercent(40))
	// The index doubles a large input's heap, and its list then takes its place. So until the job opens, little garbage may wait beside them.
	// Next to none may wait beside a huge document, of which there are several copies at once.
	hasHuge := scanned.HasHuge()
	if hasHuge {
		debug.SetGCPercent(3)
		debug.FreeOSMemory()
	} else if scanned.Documents >= manyDocuments {
		debug.SetGCPercent(20) // At 3 the collector stopped all cores many times a second. See journal/ten-million.md.
		debug.FreeOSMemory()
	}
	// The job's opening would refuse it too, but only after the kept documents had been run.
	if _, err := e.DepositKey(ctx, request.Root); errors.Is(err, deposit.ErrReplaced) {
		return Outcome{}, err
	}
	request.OnlyNew = request.OnlyNew || request.Matter != ""
	s := &submission{Request: request, engine: e, emit: emit, scanned: scanned, hasHuge: hasHuge}
	if err := s.prepare(ctx); err != nil || s.outcome.Existing {
		return s.outcome, err
	}
	s.index, s.lettered, s.standing.hasRow = nil, nil, nil // Their memory is needed for the upload.
	debug.FreeOSMemory()
	local := s.outcome.Job
	err := s.spareWorkHere(ctx, local, s.arranged)
	if err == nil {
		emit(Saved{local, s.willDeposit(local)})
		err = s.upload(ctx, local)
	}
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
	s.book, err = s.engine.OpenBook(ctx, s.Root)
	if err != nil {
		return err
	}
	spool := &matter.Spool{Dir: s.Root}
	defer spool.Close()
	h, err := s.surveyMatter(ctx, w, spool)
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
		s.outcome.Unsent = d.Count(sent.New)
		return s.carryOn(ctx, d.Job)
	}
	return s.sendNothing(ctx, d)
}

func (s *submission) carryOn(ctx context.Context, j *Earlier) error {
	s.outcome.Job = j.Folder.job
	s.emit(CarryingOn{s.outcome.Job})
	in := s.arranged.input(ctx)
	if err := s.adopt(ctx, in); err != nil {
		return err
	}
	if err := s.furnish(ctx, s.outcome.Job, in); err != nil {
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
	}
	if s.doubt != nil {
		return s.doubt
	} else if s.standing.stray != nil {
		return &Refusal{s.standing.stray}
	}
	s.noteChanges()
	secret, err := s.withhold(ctx, d.withheld, fates, s.emit)
	if err != nil {
		return err
	}
	s.arranged, err = s.Arrange(ctx, s.scanned, fates, s.emit)
	if err != nil {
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
	if err := s.checkFamiliesAreWhole(ctx, d.History, fates); err != nil {
		return err
	}
	in := s.arranged.input(ctx)
	if err := s.adopt(ctx, in); err != nil {
		return err
	}
	if again := s.arranged.kept.Documents - count(fates, sent.Keep); again > 0 && s.scanned.FamiliesMatter() {
		s.emit(RunsAgain(again))
	}
	secret = append(secret, s.arranged.secret...)
	return s.furnishAndList(ctx, in, sent.Contents{
		Request: w.Request, Kinship: w.Kinship, KeptOnlyKnown: len(secret) == 0 && d.keepsOnlyKnown(fates), Fates: fates, Secret: secret,
	})
}

// furnishAndList does both at once for an input of many documents, since furnishing takes one core for seconds.
func (s *submission) furnishAndList(ctx context.Context, in jobdir.Input, contents sent.Contents) error {
	local := s.outcome.Job
	if err := local.Listing().DropUnofferedList(); err != nil {
		return err
	}
	both, ctx := errgroup.WithContext(ctx)
	if s.scanned.Documents < manyDocuments || s.hasHuge {
		both.SetLimit(1)
	}
	both.Go(func() error {
		err := s.furnish(ctx, local, in)
		local.Shuffle()
		return err
	})
	both.Go(func() (err error) {
		contents.Matter, err = s.record().Section()
		if err == nil {
			err = s.list(ctx, local, contents)
		}
		return err
	})
	return both.Wait()
}

// list refuses a folder that another command left, if its list may have gone out under another matter's name, or none.
func (s *submission) list(ctx context.Context, local *jobdir.Job, contents sent.Contents) error {
	l, isOpen, _ := s.book.Find(local.ID())
	wasListed := local.HasList()
	own, err := local.Listing().List(ctx, s.book, s.index, contents)
	if err != nil || !isOpen && !wasListed {
		return err
	} else if !isOpen {
		l = own
	}
	if r, _, unread := matter.OfList(l); unread == nil && r.Name != s.Matter {
		return api.Errorf(api.Refused, "nothing was sent: %s was begun with these documents, but not for this matter: first repeat the command that began it", local)
	}
	return nil
}

// adopt stops a job that would be refused before a secret is made for it. It then finds or makes the folder, unless the outcome has one.
func (s *submission) adopt(ctx context.Context, in jobdir.Input) error {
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
	o := &s.outcome
	if o.Job == nil {
		o.Job, err = s.findOrMakeJob(ctx, in)
		if err != nil {
			return err
		}
	}
	o.Sent, o.Kept, o.Left = s.arranged.Sent.Documents, count(s.arranged.fates, sent.Keep), count(s.arranged.fates, sent.Leave)
	return nil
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
	if err := local.Packer().Furnish(ctx, in, s.Options); err != nil {
		return err
	}
	return errors.Join(local.Reading().NoteReading(s.scanned), local.Contents().SaveOrigin(s.scanned))
}

// runKept labels the documents that are not sent.
func (s *submission) runKept(ctx context.Context, local *jobdir.Job, arranged *Arrangement) error {
	if awaits, err := results.AwaitsRun(local); err != nil || !awaits {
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
	lacking, err := results.TallyKept(local)
	if lacking.Failed > 0 {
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
		if !s.hasHuge {
			debug.SetGCPercent(40)
		}
		s.scanned.Settle()
	})
	seen := &surveyed{clear: s.compared, unread: s.book.PassedOver(), readers: s.book.Readers(), alsoCheck: s.checkLaterLists}
	s.outcome.Status, err = s.engine.submitAfter(ctx, seen, local, s.arranged.input(ctx), func(p jobdir.Progress) {
		opened()
		s.emit(p)
	})
	return err
}
