package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/cli/jobtext"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// A treatment is what to do with a family that alone is over the cap's share of the documents.
type treatment string

const (
	refuseLarge treatment = ""
	splitLarge  treatment = "split"
	keepLarge   treatment = "local"
	acceptLarge treatment = "accept"
)

func (t *treatment) String() string { return string(*t) }
func (*treatment) Type() string     { return "choice" }

func (t *treatment) Set(text string) error {
	if *t = treatment(text); !slices.Contains([]treatment{splitLarge, keepLarge, acceptLarge}, *t) {
		return errors.New("it must be split, local or accept")
	}
	return nil
}

// jobFlags say what a job is made of and how it is run. The commands plan and submit share them.
type jobFlags struct {
	input inputFlags
	terms termsFlags
	large treatment
	// sendCopiesOf has the IDs of kept documents whose texts are no secret.
	sendCopiesOf []string
	// groupSizeGiven reports whether the user chose the size of groups.
	groupSizeGiven func() bool
}

func (f *jobFlags) addTo(cmd *cobra.Command) {
	f.input.addTo(cmd)
	f.terms.addTo(cmd)
	cmd.Flags().Var(&f.large, "large-families", "for a family that alone is over the cap's share of the documents: split, local (run it on this machine) or accept")
	cmd.Flags().StringArrayVar(&f.sendCopiesOf, "send-copies-of", nil, "send the copies of the kept document with this `ID`, such as a placeholder; may be repeated")
	f.input.options.SplitOversized = true // arrange refuses such a family with the other large ones.
	f.groupSizeGiven = func() bool { return cmd.Flags().Changed("docs-per-group") }
}

// An arrangement is an input in the groups that the cluster gets, and those that run on this machine.
type arrangement struct {
	whole, sent, kept *intake.Input
	fates             []sent.Fate
	repeats           repeats
	// smallestCap is as in app, for this input and these flags.
	smallestCap func(terms client.Terms, plan client.Plan) jobtext.Cap
}

func (r *arrangement) isSent(row uint32) bool { return r.fates[row] == sent.Send }

// input is what the client submits.
func (r *arrangement) input(ctx context.Context) jobdir.Input {
	return jobdir.Input{
		Groups: r.sent.Groups, Index: r.sent, All: r.sent.All(ctx),
		Fingerprint: sha256.Sum256(slices.Concat(r.sent.Fingerprint[:], r.kept.Fingerprint[:])),
		Scanned:     &jobdir.Scanned{Sent: r.sent, Kept: r.kept, Fates: r.fates},
	}
}

func (r *arrangement) count(fate sent.Fate) (documents int) {
	for _, f := range r.fates {
		if f == fate {
			documents++
		}
	}
	return documents
}

// keepFamiliesWhole keeps on this machine every family that needs a row and has a document that may not be sent.
// It returns those of their documents that have rows already, which the function must still see. Of a family that no group can hold
// it sees only pieces, so the rest of one is sent if the customer has said that it may be.
func keepFamiliesWhole(in *intake.Input, fates []sent.Fate, large treatment) (beside map[uint32]bool) {
	beside = map[uint32]bool{}
	if !slices.ContainsFunc(fates, func(f sent.Fate) bool { return f != sent.Send }) {
		return beside
	}
	for _, family := range in.LargeFamilies(1, nil) {
		first := fates[family.Rows[0]]
		if !family.FitsAGroup && (large == splitLarge || large == acceptLarge) || !slices.ContainsFunc(family.Rows, func(row uint32) bool { return fates[row] != first }) {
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

// tryHere advises a command that takes this input.
func tryHere(in *intake.Input) string {
	command := "capline try PATH -o FILE"
	if slices.ContainsFunc(in.LargeFamilies(1, nil), func(f intake.Family) bool { return !f.FitsAGroup }) {
		command += " --large-families local"
	}
	return "`" + command + "` gives their rows, on this machine"
}

// arrange groups an input so that the cap, which counts groups, also means something in documents.
// It takes over fates, which has one for each row.
func (a *app) arrange(ctx context.Context, in *intake.Input, fates []sent.Fate, flags jobFlags, options jobdir.Options) (*arrangement, error) {
	r := &arrangement{whole: in, fates: fates}
	asked := slices.Clone(fates)
	r.smallestCap = func(terms client.Terms, plan client.Plan) jobtext.Cap {
		return a.smallestCap(ctx, in, asked, flags, options, terms, plan)
	}
	sending := r.count(sent.Send)
	beside := keepFamiliesWhole(in, fates, flags.large)
	if r.count(sent.Send) < sending {
		a.notef("Keeping on this machine %s in families that have a known text, so that the function sees each family whole.", words.Count(sending-r.count(sent.Send), "new document"))
	}
	room, err := options.MostDocuments()
	if err != nil {
		return nil, err
	}
	grouping := intake.Grouping{DocsPerGroup: flags.input.options.DocsPerGroup, Only: r.isSent}
	if room < grouping.DocsPerGroup && !flags.groupSizeGiven() {
		a.notef("A group's result has room for %s of this function, so groups are that small.", words.Count(room, "record"))
		grouping.DocsPerGroup = room
	}
	if err := a.treatLargeFamilies(ctx, in, r, &grouping, flags, options.Cap, room); err != nil {
		return nil, err
	}
	r.kept = in.Regroup(intake.Grouping{DocsPerGroup: grouping.DocsPerGroup, Only: func(row uint32) bool { return fates[row] == sent.Keep || beside[row] }})
	if grouping.Copies = grouping.DocsPerGroup; !flags.groupSizeGiven() { // As with a family, one group has at most the cap's share of the documents.
		grouping.Copies = max(grouping.Copies, min(mostCopies(options.Function), int(options.Cap.Fraction()*float64(r.count(sent.Send)))))
	}
	if r.sent = in.Regroup(grouping); r.sent.Documents == 0 {
		return nil, exitErrorf(exitHeld, "that leaves no document to send: %s", tryHere(in))
	}
	if terms, err := options.Terms(r.sent.Groups); err == nil && terms.Refusal() != "" && !flags.groupSizeGiven() && grouping.DocsPerGroup > 1 {
		// Groups shrink until the usual limit, half the cap, allows an owner one.
		for err == nil && terms.FirstLimit() == 0 && grouping.DocsPerGroup > 1 {
			grouping.DocsPerGroup--
			grouping.Copies = min(grouping.Copies, grouping.DocsPerGroup)
			r.sent = in.Regroup(grouping)
			terms, err = options.Terms(r.sent.Groups)
		}
		a.notef("That is too few groups for the cap, so each has one family or at most %s.", words.Count(grouping.DocsPerGroup, "document"))
	}
	if r.sent.Groups != in.Groups || r.sent.Documents != in.Documents {
		a.notef("The job has %s in %s.", words.Count(r.sent.Documents, "document"), words.Count(r.sent.Groups, "group"))
	}
	if r.repeats.Texts, r.repeats.MostGroups = r.sent.Repeats(); r.repeats.Texts > 0 {
		a.notef("Repeated: %s, in up to %s each. Every such group has readers of its own, and counts toward the cap by itself.",
			words.Count(r.repeats.Texts, "text"), words.Count(r.repeats.MostGroups, "group"))
	}
	return r, nil
}

// repeats counts the texts that are in several groups, as copies in different families are.
type repeats struct {
	Texts      int `json:"texts"`
	MostGroups int `json:"most_groups"`
}

// mostCopies leaves room in a group's result for every copy. They are few whatever the function, since a rerun
// has the same groups, and its module gets more time for only so many.
func mostCopies(f client.Function) (most int) {
	if !f.IsBuiltIn() && f.ResultBytes == 0 { // It declares no sizes, and a group has a fixed room.
		return intake.DefaultDocsPerGroup
	}
	for most < function.MostCopies && f.ResultSize(most+1) < spec.MaxResult {
		most++
	}
	return most
}

func (a *app) quiet() *app {
	quiet := *a
	quiet.stderr = io.Discard
	return &quiet
}

// treatLargeFamilies deals with those that are over the cap's share, or have more documents than a result has room for.
func (a *app) treatLargeFamilies(ctx context.Context, in *intake.Input, r *arrangement, grouping *intake.Grouping, flags jobFlags, limit jobdir.Share, room int) error {
	chosen := flags.large
	for {
		documents := r.count(sent.Send)
		// A family no larger than any other group exposes no more, and in a small sample every family is over the share.
		allowed := max(int(limit.Fraction()*float64(documents)), intake.DefaultDocsPerGroup, grouping.DocsPerGroup)
		lacksRoom := room < min(allowed, spec.MaxGroupDocs)
		if lacksRoom {
			allowed = room
		}
		large := in.LargeFamilies(allowed, r.isSent)
		if chosen == acceptLarge {
			large = slices.DeleteFunc(large, func(f intake.Family) bool { return f.FitsAGroup })
		}
		if len(large) == 0 {
			return nil
		}
		list, err := listFamilies(in, large, documents)
		switch {
		case err != nil:
			return err
		case chosen == splitLarge:
			a.notef("Splitting among several groups:\n%s", list)
			grouping.SplitOver = allowed
			return nil
		case chosen != keepLarge:
			return refusalOf(large, list, limit, lacksRoom)
		}
		// The cap's share of what is left is smaller, so another family may now be over it.
		a.notef("Keeping on this machine:\n%s", list)
		var rows []uint32
		for _, family := range large {
			rows = append(rows, family.Rows...)
		}
		texts, err := secretTexts(ctx, in, flags.sendCopiesOf)
		if err != nil {
			return err
		}
		a.keepWithCopies(in, texts, r.fates, rows)
	}
}

func listFamilies(in *intake.Input, large []intake.Family, documents int) (string, error) {
	const shown = 10
	var lines []string
	for _, f := range large[:min(len(large), shown)] {
		id, name, err := in.Names(f.Rows[0])
		if err != nil {
			return "", err
		}
		lines = append(lines, fmt.Sprintf("  family %q, from document %q: %s (%s of the job), %s",
			name, id, words.Count(len(f.Rows), "document"), words.Percent(len(f.Rows), documents), humanize.Bytes(uint64(f.Bytes))))
	}
	if len(large) > shown {
		lines = append(lines, "  and "+words.Number(len(large)-shown)+" more")
	}
	return strings.Join(lines, "\n"), nil
}

func refusalOf(large []intake.Family, list string, limit jobdir.Share, lacksRoom bool) error {
	problem := fmt.Sprintf("whoever draws one of these families reads more than the cap of %s of the documents", limit)
	accept := "\n  --large-families accept  sends each whole, and accepts that exposure"
	if slices.ContainsFunc(large, func(f intake.Family) bool { return !f.FitsAGroup }) {
		problem, accept = "these families are too large to send whole", ""
	} else if lacksRoom {
		problem = "a result has no room for the records that the function declares for one of these families"
		accept = "\n  --large-families accept  sends each whole, if they are a small part of the job, and leaves what does not fit to `capline finish`"
	}
	return exitErrorf(exitHeld, `the job is refused: %s:
%s
Check that the family column is the right one, or choose:
  --large-families split   spreads their documents over ordinary groups
  --large-families local   runs them on this machine, and adds their rows to the results%s`, problem, list, accept)
}
