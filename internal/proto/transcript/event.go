// Package transcript is the record of everything that decides who read what in one job.
//
// A transcript is a list of records, which are the leaves of its Merkle tree, and a record is a run of events.
// It holds no document, result or key, so a customer can show it to anyone.
package transcript

import (
	"encoding/binary"
	"fmt"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// Version is the number in a transcript's first event.
const Version = 3

// SearchVersion is that of an Open before a fresh card that took a search, which holds for that draw alone.
// So an earlier release's audit still reads every other job, and asks to be upgraded where it would see a forgery.
const SearchVersion = 4

// SliceVersion is the number in the first event of a slice's transcript, which is as Version but for its Ruling and Instalment events.
const SliceVersion = 5

// A Kind is a kind of event. The comments name the fields that each one uses.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	// Open is the first event. Number is the Version. It comes again where a job of one version goes on under the next.
	Open Kind = iota
	// Limit sets the most that an owner may be dealt to Number.
	Limit
	// Draw deals Task to Enrollment, and charges its owner for each group that is new to it.
	// Number is 0 for a fresh card, and 1 for one that goes by lot. Version 2 has the decks 1 to 3 in place of lots.
	Draw
	// Handover gives Task's keys again to a machine of Enrollment, whose owner has paid for them already.
	Handover
	// Report is Enrollment's result for Task. Reports with the same Number have the same bytes.
	// Number counts a task's distinct results from one, and has 64 added if the result says that a document failed.
	Report
	// Fail says that a machine of Enrollment gave no result for Task. Number is the exchange.Failure.
	// Since version 3 its owner then has no vote until a Handover.
	Fail
	// Lapse occurs only in version 1, where it stops waiting for Enrollment's attempt at Task.
	Lapse
	// Void discounts Enrollment's attempt at Task, which a merge showed not to be independent.
	Void
	// Accept makes the reports with Number the result of Task, for good.
	Accept
	// Dispute marks Task's result as contradicted, or impossible to confirm, after a merge.
	Dispute
	// GiveUp ends Task without a result. Number is the exchange.Failure.
	GiveUp
	// Combine makes Task, a combine over the groups in List, with no card yet.
	Combine
	// Split retires the combine Task, and frees its groups for other combines. Its readers stay charged for them.
	Split
	// AddCard occurs only before version 3. It gives Task a card, and Withdraw takes one away. Number is as for Draw.
	AddCard
	Withdraw
	// Merge makes the enrollments in List, and all merged with them before, one owner.
	Merge
	// Overrun notes that a merge left Enrollment's owner with Number groups, which is over the cap.
	// In a slice that is only its share of the cap, and holds nothing by itself.
	Overrun
	// Resume is the customer's choice to go on after a hold.
	Resume
	// Finish and Cancel end the job. Only merges, and what they bring about, can follow.
	Finish
	Cancel
	// Window sets to Number how many cards the deck of fresh groups is kept at.
	Window
	// Pack records that the next Number groups are in the blob store. List is the pack's hash, as HashList gives it.
	Pack
	// Inherit records that a rerun has all the charges of the runs before it, which the Prior events just before it list.
	// List is their digest and then the ID of the last of those runs, as InheritList gives them.
	Inherit
	// Prior lists in List the enrollments that read the group Task in earlier runs. Number is 1 if this run leaves it out.
	Prior
	// Card gives Task a further card, which only an owner named by lot can take. Number is the Cause.
	Card
	// Tickets sets to Number how many of the last owners to draw a fresh card hold a ticket for lots.
	Tickets
	// List replaces the enrollments among which a ListedLot is drawn, which the cluster says are reachable.
	List
	// Lot has the seed name Number holders of tickets for Task's further cards. List has the least room that each must have.
	Lot
	// ListedLot is a Lot among the enrollments of the last List.
	ListedLot
	// Tagged is the operator's word on Enrollment's owner, who has read some of the job. Number is 0 if it has lost
	// a tag that the job requires, and 1 if it has them all again. After a Merge it is said anew.
	Tagged
	// Forbidden notes that a merge left Enrollment's owner excluded or without a tag, and that this run had given it Number groups.
	Forbidden
	// Ruling lets a slice deal, which it does not from its Open and from each Merge until then. List has every owner who is barred
	// from the whole job under the merges so far, as RulingList gives them.
	Ruling

	// Kinds is the number of kinds.
	Kinds
)

// Instalment says that the groups which a slice settles from here on are in its job's instalment Number. They start in instalment 0.
// All 32 kinds are taken, so it has the number of one that no slice has.
const Instalment = AddCard

// A Cause is why a task was given a further card. Of several that apply, the first is recorded.
type Cause uint8

// The causes. Their numbers are stored.
const (
	// Lateness is the cluster's word that an attempt is overdue: those that are awaited could have settled the task.
	Lateness Cause = iota
	// NewCombine is one of a combine's first cards.
	NewCombine
	// Dependence is an attempt that a merge discounted.
	Dependence
	// Failure is an attempt that gave no result.
	Failure
	// Disagreement is results that differ, or that say that a document failed, which takes one more owner.
	Disagreement
	// Causes is the number of causes.
	Causes
)

// An Event is one step in a job's history.
type Event struct {
	Kind       Kind
	Enrollment ident.Enrollment
	Task       ident.Task
	Number     uint32
	List       []uint32
}

// HashList returns a hash as an event's List.
func HashList(hash ident.Hash) []uint32 { return wordsOf(hash[:]) }

// InheritList returns the List of an Inherit event.
func InheritList(charges ident.Hash, after ident.Job) []uint32 {
	return wordsOf(append(charges[:], after[:]...))
}

// Predecessor returns the run that an event names as the one before, if it is a whole Inherit event.
func Predecessor(event Event) (after ident.Job, found bool) {
	const hashWords = len(ident.Hash{}) / 4
	if event.Kind != Inherit || len(event.List) != hashWords+len(after)/4 {
		return after, false
	}
	for i, word := range event.List[hashWords:] {
		binary.BigEndian.PutUint32(after[4*i:], word)
	}
	return after, true
}

func wordsOf(b []byte) []uint32 {
	list := make([]uint32, len(b)/4)
	for i := range list {
		list[i] = binary.BigEndian.Uint32(b[4*i:])
	}
	return list
}

type fields uint8

const (
	hasEnrollment fields = 1 << iota
	hasTask
	hasNumber
	hasList
	// hasOptional is a Number that version 1 lacks, and so is marked when it is there and not when it is zero.
	hasOptional
)

var kinds = [Kinds]struct {
	name   string
	fields fields
}{
	Open:      {"open", hasNumber},
	Limit:     {"limit", hasNumber},
	Draw:      {"draw", hasEnrollment | hasTask | hasOptional},
	Handover:  {"handover", hasEnrollment | hasTask},
	Report:    {"report", hasEnrollment | hasTask | hasNumber},
	Fail:      {"fail", hasEnrollment | hasTask | hasNumber},
	Lapse:     {"lapse", hasEnrollment | hasTask},
	Void:      {"void", hasEnrollment | hasTask},
	Accept:    {"accept", hasTask | hasNumber},
	Dispute:   {"dispute", hasTask},
	GiveUp:    {"give up", hasTask | hasNumber},
	Combine:   {"combine", hasTask | hasList},
	Split:     {"split", hasTask},
	AddCard:   {"add card", hasTask | hasOptional},
	Withdraw:  {"withdraw", hasTask | hasOptional},
	Merge:     {"merge", hasList},
	Overrun:   {"overrun", hasEnrollment | hasNumber},
	Resume:    {"resume", 0},
	Finish:    {"finish", 0},
	Cancel:    {"cancel", 0},
	Window:    {"window", hasNumber},
	Pack:      {"pack", hasNumber | hasList},
	Inherit:   {"inherit", hasList},
	Prior:     {"prior", hasTask | hasNumber | hasList},
	Card:      {"card", hasTask | hasNumber},
	Tickets:   {"tickets", hasNumber},
	List:      {"list", hasList},
	Lot:       {"lot", hasTask | hasNumber | hasList},
	ListedLot: {"listed lot", hasTask | hasNumber | hasList},
	Tagged:    {"tagged", hasEnrollment | hasNumber},
	Forbidden: {"forbidden", hasEnrollment | hasNumber},
	Ruling:    {"ruling", hasList},
}

func (k Kind) String() string {
	if k >= Kinds {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kinds[k].name
}

// An event's first byte is its kind, and which fields it leaves out because they are zero or
// repeat the last of their sort in the record. That halves a transcript, which ledgers keep in memory.
const (
	kindMask       = 1<<5 - 1
	sameEnrollment = 1 << 5
	sameTask       = 1 << 6
	zeroNumber     = 1 << 7
	withOptional   = 1 << 7
)

// Read calls visit for each event of one record, until it returns an error. The event's List is reused.
func Read(record []byte, visit func(Event) error) error {
	var (
		r          = codec.NewReader(record)
		enrollment ident.Enrollment
		task       ident.Task
		list       []uint32
	)
	for r.More() {
		first := r.Take(1)[0]
		event := Event{Kind: Kind(first & kindMask)}
		if event.Kind >= Kinds {
			return fmt.Errorf("the transcript has an event of unknown %v", event.Kind)
		}
		has := kinds[event.Kind].fields
		if has&hasEnrollment != 0 {
			if first&sameEnrollment == 0 {
				enrollment = codec.Uint[ident.Enrollment](&r)
			}
			event.Enrollment = enrollment
		}
		if has&hasTask != 0 {
			if first&sameTask == 0 {
				task = codec.Uint[ident.Task](&r)
			}
			event.Task = task
		}
		if has&hasNumber != 0 && first&zeroNumber == 0 || has&hasOptional != 0 && first&withOptional != 0 {
			event.Number = codec.Uint[uint32](&r)
		}
		if has&hasList != 0 {
			list = codec.List(&r, list[:0], len(record))
			event.List = list
		}
		if err := r.Err(); err != nil {
			return fmt.Errorf("the transcript has a broken %v event: %w", event.Kind, err)
		}
		if err := visit(event); err != nil {
			return err
		}
	}
	return nil
}
