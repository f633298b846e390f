package submit

import (
	"bytes"
	"encoding/binary"
	"iter"
	"regexp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
)

// A list has digests of some facts about its input's families. By those any profile can tell that a later batch
// has new members of a family, and not all of its earlier ones.
type fact byte

const (
	// hasID is of each document in an input with families.
	hasID fact = iota
	hasName
	// hasText is only of the families that are secret.
	hasText
)

// of takes how many texts the family had, or anySize.
func (f fact) of(subject uint64, texts int) uint64 {
	return xxh3.Hash(binary.AppendVarint(binary.BigEndian.AppendUint64([]byte{byte(f)}, subject), int64(texts)))
}

const anySize = -1

// textsOf returns the different ones, so that copies of one member stand in for no other.
func textsOf(in *intake.Input, rows []uint32) (texts []uint64) {
	for _, row := range rows {
		if text := in.Digest(row).Text; text != 0 {
			texts = append(texts, text)
		}
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// factsOf returns a list's Contents.Families.
func factsOf(in *intake.Input, secret []uint32) (iter.Seq[uint64], error) {
	facts, isSecret := digestsOf(in, in.LargeFamilies(1, nil)), setOfRows(secret)
	if !in.HasFamilyColumn {
		return slices.Values(facts), nil
	}
	facts = slices.Grow(facts, 2*len(facts))
	namesParents := in.NamesParents()
	err := in.NamedFamilies(func(name []byte, rows []uint32) error {
		awaitsParent := namesParents && !isBareNumber(name) && in.Digest(rows[0]).ID != intake.DigestOfID(name)
		if len(rows) == 1 && !isLasting(name) && !awaitsParent {
			return nil
		}
		if len(rows) == 1 { // Those above are only of larger families.
			facts = append(facts, digestsOf(in, []intake.Family{{Rows: rows}})...)
		}
		texts := textsOf(in, rows)
		add := func(f fact, subject uint64) { facts = append(facts, f.of(subject, anySize), f.of(subject, len(texts))) }
		add(hasName, intake.KinName(string(name)))
		if slices.ContainsFunc(rows, func(row uint32) bool { return isSecret[row] }) {
			for _, text := range texts {
				add(hasText, text)
			}
		}
		return nil
	})
	return func(yield func(uint64) bool) { // Those of the IDs are too many to hold.
		for row := range in.Rows() {
			if !yield(hasID.of(in.Digest(row).ID, anySize)) {
				return
			}
		}
		slices.Values(facts)(yield)
	}, err
}

// randomName matches a UUID and a hash.
var randomName = regexp.MustCompile(`(?i)[\da-f]{4}-[\da-f]{4}-[\da-f]{12}|[\da-f]{32}`)

// isUnique takes those and a mail's ID, which mean one family in any export.
func isUnique(name []byte) bool {
	const shortestRandom = 32
	return bytes.ContainsRune(name, '@') || len(name) >= shortestRandom && randomName.Match(name)
}

// isLasting also takes words. Other names may come from a counter, which each export starts afresh.
func isLasting(name []byte) bool {
	const shortestWord = 4
	return len(name) >= shortestWord && !bytes.ContainsAny(name, "0123456789") || isUnique(name)
}

func isBareNumber(name []byte) bool { return len(bytes.Trim(name, "0123456789.")) == 0 }

// A batchFamily is one of the input at hand, of which the function is to label some new member.
type batchFamily struct {
	name, head uint64
	// known has the texts of the members that some list has.
	known []uint64
	// keepsName tells that an earlier family of this name is this one. isLasting tells so unless the input gives out IDs afresh.
	keepsName, isLasting bool
	// lacksHead tells that the name may be that of a document which is not here.
	lacksHead bool
	// namesDocument tells that it surely is a document's, so that members may have come before that one. A bare number may count another matter's families.
	namesDocument bool
}

func (s *submission) batchFamilyOf(name []byte, rows []uint32, namesParents bool) batchFamily {
	f := batchFamily{name: intake.KinName(string(name)), head: intake.DigestOfID(name)}
	f.known = textsOf(s.scanned, slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return !s.isListed[row] }))
	head := slices.IndexFunc(rows, func(row uint32) bool { return s.scanned.Digest(row).ID == f.head })
	f.namesDocument = !s.scanned.NamesByKey() && !isBareNumber(name) && (namesParents || head >= 0)
	if head >= 0 {
		f.keepsName = s.hasRow[rows[head]] // Another matter, or a renumbered export, has its own document under that ID.
	} else {
		f.keepsName, f.isLasting = isUnique(name), isLasting(name)
		f.lacksHead = !s.scanned.NamesByKey() && (namesParents || !isBareNumber(name))
	}
	return f
}

// isPartOf reports whether a job's facts show that the family had further members. isNamed tells that the job kept one
// of this name, and isCopied that this has many of the texts that it kept.
func (f batchFamily) isPartOf(had func(uint64) bool, reusesIDs func() bool, isNamed, isCopied bool) bool {
	isAllHere := func(by fact, subject uint64) bool {
		for texts := len(f.known); texts >= 0; texts-- {
			if had(by.of(subject, texts)) {
				return true
			}
		}
		return false
	}
	if isNamed || isCopied {
		// Most of a few texts decide, since a logo may be in a larger or a smaller family too.
		const mostAsked = 9
		asked, whole := 0, 0
		for _, text := range f.known {
			if asked < mostAsked && had(hasText.of(text, anySize)) {
				if asked++; isAllHere(hasText, text) {
					whole++
				}
			}
		}
		if asked > 0 {
			return 2*whole < asked
		}
	}
	isOrphan := f.lacksHead && had(hasID.of(f.head, anySize)) && (f.keepsName || !reusesIDs())
	wasHeadless := f.namesDocument && !had(hasID.of(f.head, anySize))
	if had(hasName.of(f.name, anySize)) && (isNamed || isOrphan || f.keepsName || (f.isLasting || wasHeadless) && !reusesIDs()) {
		return !isAllHere(hasName, f.name)
	}
	return isOrphan && len(f.known) == 0
}

// reusesIDs reports whether the input mostly has new texts under a job's IDs, as another matter does, or a batch that counts afresh.
func (s *submission) reusesIDs(had func(uint64) bool) bool {
	lead := 0
	for row := range s.scanned.Rows() {
		switch {
		case !had(hasID.of(s.scanned.Digest(row).ID, anySize)):
		case s.hasRow[row]:
			lead--
		case !s.isListed[row]:
			lead++
		}
	}
	return lead > 0
}

// noteListed takes each match of the survey.
func (s *submission) noteListed(m *sent.Match) {
	if s.isListed == nil {
		s.isListed, s.hasRow = make([]bool, len(m.Likeness)), make([]bool, len(m.Likeness))
	}
	for row, like := range m.Likeness {
		s.isListed[row], s.hasRow[row] = s.isListed[row] || like != sent.New, s.hasRow[row] || like >= sent.Kept
	}
	if m.Families > 0 && !slices.Contains(s.Options.OtherMatters, m.Job) {
		s.withFamilies = append(s.withFamilies, m.List)
	}
}

// A loner is a new document in no family, which may be the parent of an earlier job's attachments.
type loner struct {
	name uint64
	row  uint32
}

func (s *submission) loners() (all []loner, _ error) {
	if s.scanned.NamesByKey() {
		return nil, nil
	}
	err := s.scanned.LoneIDs(func(row uint32) bool { return !s.hasRow[row] }, func(id []byte, row uint32) {
		if !isBareNumber(id) {
			all = append(all, loner{intake.KinName(string(id)), row})
		}
	})
	return all, err
}

// partedFrom returns the first row of each family that has a new member, and lacks some that a job's list shows.
// A known text is new too if it is yet to get a row. It passes over those that isJudged takes.
func (s *submission) partedFrom(list sent.List, k keeping, isJudged map[uint32]bool, loners []loner) (parted []uint32, _ error) {
	had, err := list.FamilyFacts()
	if err != nil {
		return nil, err
	}
	isMember, isCopy, namesParents := setOfRows(k.members), setOfRows(k.copies), s.scanned.NamesParents()
	reusesIDs := sync.OnceValue(func() bool { return s.reusesIDs(had) })
	for _, l := range loners {
		if had(hasName.of(l.name, anySize)) && !had(hasID.of(s.scanned.Digest(l.row).ID, anySize)) && !reusesIDs() {
			parted = append(parted, l.row)
		}
	}
	err = s.scanned.NamedFamilies(func(name []byte, rows []uint32) error {
		copies, isNamed, hasNew := 0, false, false
		for _, row := range rows {
			if isNamed, hasNew = isNamed || isMember[row], hasNew || !s.hasRow[row]; isCopy[row] {
				copies++
			}
		}
		if hasNew && !isJudged[rows[0]] && s.batchFamilyOf(name, rows, namesParents).isPartOf(had, reusesIDs, isNamed, copies > intake.DefaultDocsPerGroup) &&
			!had(digestsOf(s.scanned, []intake.Family{{Rows: rows}})[0]) { // Otherwise its members are the same, with other texts.
			parted = append(parted, rows[0])
		}
		return nil
	})
	return parted, err
}
