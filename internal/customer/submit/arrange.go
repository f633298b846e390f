package submit

import (
	"context"
	"crypto/sha256"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// A Treatment is what to do with a family that alone is over the cap's share of the documents.
type Treatment string

// The treatments. Lists keep a hash of their names.
const (
	RefuseLarge Treatment = ""
	SplitLarge  Treatment = "split"
	KeepLarge   Treatment = "local"
	AcceptLarge Treatment = "accept"
)

// A Shape says what a job is made of and how it is run.
type Shape struct {
	Options jobdir.Options
	// DocsPerGroup and NoFamilies are as the input was scanned. Groups may be made smaller, unless the customer HasChosenSize.
	DocsPerGroup              int
	NoFamilies, HasChosenSize bool
	Large                     Treatment
	// SendCopiesOf has the IDs of kept documents whose texts are no secret.
	SendCopiesOf []string

	// copiesByBytes groups as earlier releases did, which took texts for copies only if no more than their line ends differed.
	copiesByBytes bool
	// keepsNoMore takes the kept rows as they are given, as an earlier release chose them.
	keepsNoMore bool
	// numberCopies is how an earlier release told copies, or nil for today's way.
	numberCopies func(sent.Source, context.Context) ([]uint64, error)
}

// ReadFor fits the reading of an input to the function that will get the documents.
func ReadFor(program function.Program, o *intake.Options) {
	o.Each, o.TakesBytes, o.Extract = program.Each(), program.TakesBytes(), function.TakesExtracted(program)
	o.ExtractCollections = function.TakesEitherForm(program)
}

// An Arrangement is an input in the groups that the cluster gets, and those that run on this machine.
type Arrangement struct {
	Shape
	Whole, Sent *intake.Input
	Repeats     Repeats

	kept *intake.Input
	// asked are the fates from before any arranging.
	fates, asked []sent.Fate
	// beside has the rows that are left out, and run with their families all the same.
	beside map[uint32]bool
	// secret has the rows of the families that are kept because they are large.
	secret []uint32
}

// Under arranges the same rows again, on other options.
func (r *Arrangement) Under(ctx context.Context, options jobdir.Options) (*Arrangement, error) {
	shape := r.Shape
	shape.Options = options
	return shape.Arrange(ctx, r.Whole, slices.Clone(r.asked), Ignore)
}

// Bytes is the size of the documents to send.
func (r *Arrangement) Bytes() int64 { return jobdir.SizesOf(r.Sent).Whole().Bytes }

func (r *Arrangement) isSent(row uint32) bool { return r.fates[row] == sent.Send }

// input is what the client submits.
func (r *Arrangement) input(ctx context.Context) jobdir.Input {
	return jobdir.Input{
		Groups: r.Sent.Groups, Index: r.Sent, All: r.Sent.All(ctx),
		Fingerprint: sha256.Sum256(slices.Concat(r.Sent.Fingerprint[:], r.kept.Fingerprint[:])),
		Scanned:     &jobdir.Scanned{Sent: r.Sent, Kept: r.kept, Fates: r.fates},
	}
}

// keepFamiliesWhole keeps on this machine every family that needs a row and has a document that may not be sent.
// It returns those of their documents that have rows already, which the function must still see. Of a family that no group can hold
// it sees only pieces, so the rest of one is sent if the customer has said that it may be.
func keepFamiliesWhole(in *intake.Input, fates []sent.Fate, large Treatment) (beside map[uint32]bool) {
	beside = map[uint32]bool{}
	if !slices.ContainsFunc(fates, func(f sent.Fate) bool { return f != sent.Send }) {
		return beside
	}
	for _, family := range in.LargeFamilies(1, nil) {
		first := fates[family.Rows[0]]
		if !family.FitsAGroup && (large == SplitLarge || large == AcceptLarge) || !slices.ContainsFunc(family.Rows, func(row uint32) bool { return fates[row] != first }) {
			continue
		}
		for _, row := range family.Rows {
			if fates[row] == sent.Leave {
				beside[row] = family.FitsAGroup
			} else {
				fates[row] = sent.Keep
			}
		}
	}
	return beside
}

// Arrange groups an input so that the cap, which counts groups, also means something in documents.
// It takes over fates, which has one for each row.
func (s Shape) Arrange(ctx context.Context, in *intake.Input, fates []sent.Fate, emit func(Event)) (*Arrangement, error) {
	r := &Arrangement{Shape: s, Whole: in, fates: fates, asked: slices.Clone(fates)}
	sending := count(r.fates, sent.Send)
	r.beside = keepFamiliesWhole(in, fates, s.Large)
	if count(r.fates, sent.Send) < sending {
		emit(KeptWithFamily(sending - count(r.fates, sent.Send)))
	}
	room, err := s.Options.MostDocuments()
	if err != nil {
		return nil, err
	}
	grouping := intake.Grouping{DocsPerGroup: s.DocsPerGroup, Only: r.isSent}
	if room < grouping.DocsPerGroup && !s.HasChosenSize {
		emit(ShrunkForResults(room))
		grouping.DocsPerGroup = room
	}
	if err := r.treatLargeFamilies(ctx, &grouping, room, emit); err != nil {
		return nil, err
	}
	r.kept = in.Regroup(intake.Grouping{DocsPerGroup: grouping.DocsPerGroup, Only: func(row uint32) bool { return fates[row] == sent.Keep || r.beside[row] }})
	if !s.copiesByBytes {
		number := s.numberCopies
		if number == nil {
			number = sent.Source.EndorsedTexts
		}
		texts, err := number(sent.SourceOf(in), ctx)
		if err != nil {
			return nil, err
		}
		grouping.Texts = intake.TextsOf(texts)
	}
	grouping.Copies = grouping.DocsPerGroup
	if !s.HasChosenSize { // As with a family, one group has at most the cap's share of the documents.
		grouping.Copies = max(grouping.Copies, min(MostCopies(s.Options.Function), int(s.Options.Cap.Fraction()*float64(count(r.fates, sent.Send)))))
	}
	r.Sent = in.Regroup(grouping)
	if terms, err := s.Options.Terms(r.Sent.Groups); err == nil && terms.Refusal() != "" && !s.HasChosenSize && grouping.DocsPerGroup > 1 {
		// Groups shrink until the usual limit, half the cap, allows an owner one.
		for err == nil && terms.FirstLimit() == 0 && grouping.DocsPerGroup > 1 {
			grouping.DocsPerGroup--
			grouping.Copies = min(grouping.Copies, grouping.DocsPerGroup)
			r.Sent = in.Regroup(grouping)
			terms, err = s.Options.Terms(r.Sent.Groups)
		}
		emit(ShrunkForCap(grouping.DocsPerGroup))
	}
	r.Repeats.Texts, r.Repeats.MostGroups = r.Sent.Repeats(grouping.Texts)
	emit(Arranged{r})
	return r, nil
}

// Kept tells which rows a first submit would keep on this machine, for a function whose results have room for so many documents.
// Of the Options it takes only the cap.
func (s Shape) Kept(ctx context.Context, in *intake.Input, room int) (isKept func(row uint32) bool, _ error) {
	if s.Large != KeepLarge {
		return func(uint32) bool { return false }, nil
	}
	r := &Arrangement{Shape: s, Whole: in, fates: make([]sent.Fate, in.Rows())}
	err := r.treatLargeFamilies(ctx, &intake.Grouping{DocsPerGroup: s.DocsPerGroup}, room, Ignore)
	return func(row uint32) bool { return !r.isSent(row) }, err
}

// Repeats counts the texts that are in several groups, as copies in different families are.
type Repeats struct {
	Texts      int `json:"texts"`
	MostGroups int `json:"most_groups"`
}

// MostCopies leaves room in a group's result for every copy. They are few whatever the function, since a rerun
// has the same groups, and its module gets more time for only so many.
func MostCopies(f spec.Spec) (most int) {
	if !f.IsBuiltIn() && f.ResultBytes == 0 { // It declares no sizes, and a group has a fixed room.
		return intake.DefaultDocsPerGroup
	}
	for most < function.MostCopies && f.ResultSize(most+1) < f.MaxResult() {
		most++
	}
	return most
}

// treatLargeFamilies deals with those that are over the cap's share, or have more documents than a result has room for.
func (r *Arrangement) treatLargeFamilies(ctx context.Context, grouping *intake.Grouping, room int, emit func(Event)) error {
	if r.keepsNoMore && r.Large == KeepLarge {
		return nil
	}
	in, limit := r.Whole, r.Options.Cap
	// A family no larger than any other group exposes no more, and in a small sample every family is over the share.
	share := func(documents int) int {
		return max(int(limit.Fraction()*float64(documents)), intake.DefaultDocsPerGroup, grouping.DocsPerGroup)
	}
	// A family that stays here for some other reason is as secret as if it had been about to go.
	var staying []intake.Family
	if r.Large == KeepLarge {
		staying = slices.DeleteFunc(in.LargeFamilies(min(room, share(0)), nil), func(f intake.Family) bool {
			return !slices.ContainsFunc(f.Rows, func(row uint32) bool { return r.fates[row] == sent.Keep })
		})
	}
	for {
		documents := count(r.fates, sent.Send)
		allowed := share(documents)
		lacksRoom := room < min(allowed, spec.MaxGroupDocs)
		if lacksRoom {
			allowed = room
		}
		large := in.LargeFamilies(allowed, r.isSent)
		staying = slices.DeleteFunc(staying, func(f intake.Family) bool {
			isLarge := !f.FitsAGroup || len(f.Rows) > min(room, share(documents+len(f.Rows)))
			if isLarge {
				large = append(large, f)
			}
			return isLarge
		})
		if r.Large == AcceptLarge {
			large = slices.DeleteFunc(large, func(f intake.Family) bool { return f.FitsAGroup })
		}
		if len(large) == 0 {
			return nil
		}
		for _, family := range large {
			if !slices.ContainsFunc(family.Rows, r.isSent) {
				documents += len(family.Rows)
			}
		}
		found := LargeFamilies{large, documents, limit, lacksRoom, r.Large}
		switch {
		case r.Large == SplitLarge:
			emit(found)
			grouping.SplitOver = allowed
			return nil
		case r.Large != KeepLarge:
			return &Refusal{found}
		}
		// The cap's share of what is left is smaller, so another family may now be over it.
		emit(found)
		var rows []uint32
		for _, family := range large {
			rows = append(rows, family.Rows...)
		}
		texts, err := secretTexts(ctx, in, r.SendCopiesOf)
		if err != nil {
			return err
		}
		r.secret = append(r.secret, rows...)
		if err := keepWithCopies(ctx, in, texts, r.fates, rows, emit); err != nil {
			return err
		}
	}
}
